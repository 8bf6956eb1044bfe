//go:build linux

package userfiles_test

import (
	"fmt"
	"strings"
	"testing"

	"allstop/test/harness"

	"github.com/stretchr/testify/require"
)

// expandParent replaces PARENT in script with the directory that has the source and build directories, and PARTIAL with that less its last letter.
func (p *project) expandParent(script string) string {
	return strings.NewReplacer("PARENT", p.directory, "PARTIAL", p.directory[:len(p.directory)-1]).Replace(script)
}

func TestMapOfTheParentDirectoryHitsOnlyForEqualOutputs(t *testing.T) {
	t.Parallel()
	for _, compiler := range []string{"gcc", "clang"} {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			harness.SkipWithoutPrograms(t, compiler)
			cluster := startCluster(t)
			first, second, renamed := newProject(t, cluster, "ci", sharedFiles), newProject(t, cluster, "a-longer-name", sharedFiles), newProject(t, cluster, "carol", sharedFiles)
			renamed.buildName = "out"
			for _, p := range []*project{first, second, renamed} {
				generated := fmt.Sprintf("#line 1 %q\nint f(void) { return 1; }\n", second.getPath("parser.y"))
				p.writeFiles(files{
					"src/generated.c": generated, "src/bom.c": "\uFEFF" + generated, "src/comment.c": "/* Generated.\n */ " + generated,
					"src/continued.c": strings.Replace(generated, "#line 1", "#line 1 \\\n", 1),
				})
			}
			for arguments, expectsHit := range map[string]bool{
				"-g -ffile-prefix-map=PARENT=. -c SRC/literal.c":                          true,
				"-g -ffile-prefix-map=PARENT/= -c SRC/length.c":                           true,
				"-g -fdebug-prefix-map=PARENT=/work -ISRC/include -c SRC/plain.c":         true,
				"-g '-fdebug-prefix-map=PARENT=.' -c ../src/literal.c":                    true,
				"-g -fdebug-prefix-map=PARENT=. -c SRC/length.c":                          false,
				"-g -fmacro-prefix-map=PARENT=. -c SRC/literal.c":                         false,
				"-g -ffile-prefix-map=PARTIAL=. -c SRC/literal.c":                         false,
				"-g -ffile-prefix-map=/=x -c SRC/literal.c":                               false,
				"-g -ffile-prefix-map=PARENT=. -c SRC/outside.c":                          false,
				"-g -ffile-prefix-map=PARENT=. -c SRC/generated.c":                        false,
				"-g -ffile-prefix-map=PARENT=. -c SRC/bom.c":                              false,
				"-g -ffile-prefix-map=PARENT=. -c SRC/comment.c":                          false,
				"-g -ffile-prefix-map=PARENT=. -c SRC/continued.c":                        false,
				"-g -ffile-prefix-map=PARENT=. -frecord-gcc-switches -c ../src/literal.c": compiler == "gcc",
			} {
				script := compiler + " " + arguments
				require.False(t, first.requireLocalResult(first.expandParent(script)).isCached, script)
				o := second.requireLocalResult(second.expandParent(script))
				require.Equal(t, expectsHit, o.isCached, "%s: %s", script, o.reason)
				require.False(t, renamed.requireLocalResult(renamed.expandParent(script)).isCached, script)
				require.True(t, first.runScript(first.expandParent(script)).isCached, script)
			}
		})
	}
}

func TestMapThatMatchesMoreForOneUserMisses(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	cluster := startCluster(t)
	first, second := newProject(t, cluster, "ci", sharedFiles), newProject(t, cluster, "bob", sharedFiles)

	// GCC applies the last map, which for the first user also matches the build directory.
	first.buildName = "src-build"
	for _, p := range []*project{first, second} {
		script := fmt.Sprintf("gcc -g -ffile-prefix-map=%s=build -ffile-prefix-map=SRC=. -c SRC/unused.c", p.getPath(p.buildName))
		require.False(t, p.requireLocalResult(script).isCached)
	}

	// GCC resolves the link in the path of a system header, which only the second user's map then matches.
	first.buildName = "build"
	first.startBuild()
	second.writeFiles(files{"n.h": "static int n;\n"})
	header := second.getPath("n.h")
	var o outcome
	for _, p := range []*project{first, second} {
		p.writeFiles(files{"src/system-headers/n.h": "-> " + header, "src/main.c": "#include <n.h>\nint f(void) { return n; }\n"})
		o = p.requireLocalResult(p.expandParent("gcc -g -ffile-prefix-map=PARENT=. -isystem SRC/system-headers -c SRC/main.c"))
		require.False(t, o.isCached)
		o = p.requireLocalResult(p.expandParent("gcc -g -ffile-prefix-map=PARENT=. -ISRC/system-headers -c SRC/main.c"))
	}
	require.Equal(t, fmt.Sprintf("a prefix map also matches %q, which is outside the project", header), o.reason)
}
