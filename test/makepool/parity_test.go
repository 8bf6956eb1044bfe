//go:build linux

package makepool_test

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// readTree returns the mode and content of each file of the project, and removes those that sources lacks.
func (p *project) readTree(sources map[string]string) map[string]string {
	tree := map[string]string{}
	require.NoError(p.t, filepath.WalkDir(p.directory, func(name string, entry fs.DirEntry, err error) error {
		relativePath := strings.TrimPrefix(name, p.directory+"/")
		if err != nil || entry.IsDir() || strings.HasPrefix(relativePath, ".allstop/") || sources[relativePath] != "" {
			return err
		}
		info, err := entry.Info()
		require.NoError(p.t, err)
		tree[relativePath] = fmt.Sprint(info.Mode(), harness.ReadFile(p.t, name))
		return os.Remove(name)
	}))
	return tree
}

func TestFilesAndOutputEqualThoseOfMake(t *testing.T) {
	t.Parallel()
	sources := map[string]string{
		"Makefile": `
all: app piped.o private.o listing
>./app
app: main.o library/library.o
>$(CC) $^ -o $@
main.o: main.c size.h
>$(CC) -g -Wall -MD -MF main.d '-DGREETING="it'\''s $$HOME"' -c $< -o $@
size.h:
>echo '#define SIZE 21' >$@
library/library.o:
>$(MAKE) -C library
piped.o:
>echo 'int piped;' | $(CC) -x c -c - -o $@
private.o: library/library.c
>umask 077 && $(CC) -c $< -o $@
listing: main.o
>$(CC) -c -MM library/library.c >$@
`,
		"main.c":            "#include <stdio.h>\n#include \"size.h\"\nint scale(int);\nint main(void) { int unused; printf(\"%s %d\\n\", GREETING, scale(SIZE)); }\n",
		"library/Makefile":  "library.o:\n>$(CC) -g -c library.c\n",
		"library/library.c": "int scale(int size) { return 2 * size; }\n",
	}
	p := newProject(t, harness.StartCluster(t, 3), sources)
	plain := exec.Command("make", "-s")
	plain.Dir, plain.Env = p.directory, append(os.Environ(), "PWD="+p.directory, "MAKEFLAGS=")
	expected := harness.RunCommand(t, plain)
	require.Contains(t, expected.RequireSuccess(t), "it's $HOME 42\n")
	expectedTree := p.readTree(sources)

	for _, location := range []string{"node", "cache"} {
		result := p.runMake("-s")
		require.Equal(t, expected.Stdout, result.RequireSuccess(t))
		require.Contains(t, result.Stderr, "unused variable")
		require.Equal(t, map[string]string{
			"main.o": location, "library/library.o": location, "app": location, "library.o": location, "piped.o": "client", "private.o": "client",
		}, listLocations(result.Stderr), result.Stderr)
		require.NoError(t, exec.Command("make", "-C", p.directory, "-q", "app").Run(), "Make finds the outputs up to date")
		require.Equal(t, expectedTree, p.readTree(sources))
	}
}

func TestFailureHasTheMessagesAndExitCodeOfMake(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{"Makefile": "probe:\n>! $(CC) -c bad.c 2>/dev/null\nall: bad.o\n", "bad.c": "int bad = ;\n"})
	require.Contains(t, p.runMake("probe").Stderr, ": succeeded")
	result := p.runMake("all")
	require.Equal(t, 2, result.ExitCode)
	require.Equal(t, 1, strings.Count(result.Stderr, "expected expression"), result.Stderr)
	harness.RequireInOrder(t, result.Stderr, "bad.o] Error 1", ": failed")
}

func TestLauncherAndRecordedPathWorkOutsideABuild(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{"Makefile": "all: unit.o\n>command -v cc >compiler\n", "unit.c": "int unit;\n"})
	compiler, err := exec.LookPath("cc")
	require.NoError(t, err)
	result := p.runMake("CC=" + harness.GetBinary() + " compile -- " + compiler)
	require.Equal(t, map[string]string{"unit.o": "node"}, listLocations(result.Stderr), result.Stderr)

	recorded := exec.Command(strings.TrimSpace(harness.ReadFile(t, p.getPath("compiler"))), "-c", "unit.c", "-o", "again.o")
	recorded.Dir = p.directory
	harness.RunCommand(t, recorded).RequireSuccess(t)
	require.Equal(t, harness.ReadFile(t, p.getPath("unit.o")), harness.ReadFile(t, p.getPath("again.o")))
	require.Equal(t, 127, harness.RunAllstop(t, "compile", "--", "no-such-compiler").ExitCode)
}

func TestBuildWithoutAPoolOrWithExclusionsIsLocal(t *testing.T) {
	t.Parallel()
	for reason, prepare := range map[string]func(*project, *exec.Cmd){
		"ALLSTOP_CONFIG is not set": func(_ *project, command *exec.Cmd) { command.Env = append(command.Env, "ALLSTOP_CONFIG=") },
		"an .allstopignore applies": func(p *project, _ *exec.Cmd) { p.writeFile("keys/.allstopignore", "*.key\n") },
	} {
		p := newProject(t, harness.BorrowCluster(t), map[string]string{"Makefile": "all: first.o second.o\n", "first.c": "int first;\n", "second.c": "int second;\n"})
		command := p.newMakeCommand()
		prepare(p, command)
		result := harness.RunCommand(t, command)
		result.RequireSuccess(t)
		require.Equal(t, 1, strings.Count(result.Stderr, "\n"), result.Stderr)
		require.Contains(t, result.Stderr, reason)
		require.FileExists(t, p.getPath("second.o"))
	}
}
