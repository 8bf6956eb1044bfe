//go:build linux

package ninja_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestFeatures(t *testing.T) {
	t.Parallel()
	runWithAndWithoutPool(t, map[string]func(*testing.T, *harness.Cluster){
		"compilation": testCompilation, "restat": testRestat, "dyndep": testDyndep, "pools": testPools, "regeneration": testRegeneration,
		"failures": testFailures, "volatile edges": testVolatileEdges, "linked directory": testLinkedDirectory, "depfile": testDepfileOnDisk,
		"msvc": testShowIncludes, "rewritten source": testRewrittenSource, "hidden patch": testHiddenPatch, "user's output": testOutputOfTheUser,
	})
}

const compilationManifest = `rule cc
  command = cc -I../first -I../include -I. -MD -MF $out.d -c $in -o $out
  depfile = $out.d
  deps = gcc
  description = $out
rule link
  command = cc -o $out @$out.rsp
  description = $out
  rspfile = $out.rsp
  rspfile_content = $in
build generated.h: run ../generated.txt
  script = cp ../generated.txt generated.h
build obj/main.o: cc ../main.c || generated.h
build obj/other.o: cc ../other.c || generated.h
build app: link obj/main.o obj/other.o |@ result
build result: run app
  script = ./app > result
build all: phony app
default all
`

// main.c looks for a header below the path of the executable, which must not make it depend on that.
func newCompilationProject(t *testing.T, cluster *harness.Cluster) *project {
	return newProject(t, cluster, compilationManifest, map[string]string{
		"main.c":        "#if __has_include(<app/absent.h>)\n#endif\n#include <stdio.h>\n#include <a.h>\nint other(void);\nint main(void) { printf(\"%d\", A + other()); }\n",
		"other.c":       "#include <generated.h>\n#warning careful\nint other(void) { return B; }\n",
		"first/b.h":     "",
		"include/a.h":   "#define A 1\n",
		"generated.txt": "#define B 10\n",
	})
}

func testCompilation(t *testing.T, cluster *harness.Cluster) {
	p := newCompilationProject(t, cluster)
	require.Contains(t, p.requireEdges([]string{"generated.h", "obj/main.o", "obj/other.o", "app", "result"}).Stdout, "../other.c:2:2: warning")
	p.requireFile("out/result", "11")
	require.NoFileExists(t, p.getPath("out/obj/main.o.d"))
	require.NoFileExists(t, p.getPath("out/app.rsp"))

	unchanged := p.runNinja("--json")
	require.JSONEq(t, `{"build": null, "state": "succeeded", "result": {"edges": 0, "cached": 0}, "error": null}`, unchanged.RequireSuccess(t))
	require.Contains(t, unchanged.Stderr, "ninja: no work to do.\n")

	p.writeFile("generated.txt", "#define B 20\n")
	p.requireEdges([]string{"generated.h", "obj/other.o", "app", "result"}, "-n")
	p.requireEdges([]string{"generated.h", "obj/other.o", "app", "result"})
	p.writeFile("first/unused.h", "")
	p.requireEdges(nil)
	p.writeFile("first/a.h", "#define A 2\n")
	require.Contains(t, p.requireEdges([]string{"obj/main.o", "app", "result"}, "--explain").Stderr, "first/a.h was added")
	p.requireFile("out/result", "22")

	require.NoError(t, os.Remove(p.getPath("out/obj/main.o")))
	p.requireEdges([]string{"obj/main.o"}, "../first/a.h^", "-d", "keepdepfile")
	require.FileExists(t, p.getPath("out/obj/main.o.d"))
	p.requireEdges([]string{"app", "result"}, "-d", "keeprsp")
	p.requireFile("out/app.rsp", "obj/main.o obj/other.o")

	p.writeFile("out/.allstop/state", "damaged")
	p.writeFile("out/.allstop/snapshot", "damaged")
	p.requireEdges(nil)
}

func testRestat(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, `build first: run ../lines
  script = head -n 1 ../lines | cmp -s - first || head -n 1 ../lines > first
  restat = 1
build alias: phony first
build copy: run | alias
  script = cp first copy
`, map[string]string{"lines": "a\nb\n"})
	p.requireEdges([]string{"first", "copy"})
	p.writeFile("lines", "a\nc\n")
	p.requireEdges([]string{"first"})
	p.requireEdges(nil)
	p.writeFile("lines", "d\nc\n")
	p.requireEdges([]string{"first", "copy"})
	p.requireFile("out/copy", "d\n")
}

func testDyndep(t *testing.T, cluster *harness.Cluster) {
	const header = "ninja_dyndep_version = 1\n"
	p := newProject(t, cluster, `rule module
  command = sh $in > $out
  description = $out
  dyndep = modules.dd
build modules.dd: run ../modules
  script = cp ../modules modules.dd
build a: module ../a.sh || modules.dd
build b: module ../b.sh || modules.dd
build extra: run
  script = echo extra > extra
default a b
`, map[string]string{"modules": header + "build a: dyndep | b.mod\nbuild b | b.mod: dyndep\n", "a.sh": "cat b.mod", "b.sh": "echo 1 > b.mod"})
	p.requireEdges([]string{"modules.dd", "a", "b"})
	p.requireEdges(nil)
	p.writeFile("b.sh", "echo 2 > b.mod")
	p.requireEdges([]string{"a", "b"})
	p.requireFile("out/a", "2\n")

	p.writeFile("modules", header+"build a | a.mod: dyndep | extra\nbuild b: dyndep | a.mod\n")
	p.writeFile("a.sh", "cp extra a.mod")
	p.writeFile("b.sh", "cat a.mod")
	p.requireEdges([]string{"modules.dd", "extra", "a", "b"})
	p.requireFile("out/b", "extra\n")

	p.writeFile("modules", header+"build a dyndep\n")
	p.requireFailure(2, "modules.dd:2: expected ':'")
}

func testPools(t *testing.T, cluster *harness.Cluster) {
	manifest := `pool single
  depth = 1
rule timed
  command = date +%s%N > $out; sleep 0.05; date +%s%N >> $out
  pool = single
subninja edges.ninja
build order: run 0 1 2 3
  script = grep . 0 1 2 3 | sort -t: -k2 | cut -c1 | uniq | wc -l > order
build answer: run order
  script = cat order - > answer
  pool = console
build copy: run answer
  script = cp answer copy
`
	p := newProject(t, cluster, manifest, map[string]string{"out/edges.ninja": "build 0: timed\nbuild 1: timed\nbuild 2: timed\nbuild 3: timed\n"})
	command := p.newCommand()
	command.Stdin = strings.NewReader("typed")
	harness.RunCommand(t, command).RequireSuccess(t)
	p.requireFile("out/copy", "4\ntyped")
	p.requireEdges(nil)
}

func testRegeneration(t *testing.T, cluster *harness.Cluster) {
	const manifest = "build build.ninja: run ../template\n  script = cp ../template build.ninja\n  generator = 1\nbuild a: run\n  script = echo %d > a\n"
	p := newProject(t, cluster, fmt.Sprintf(manifest, 1), map[string]string{"template": runRule + fmt.Sprintf(manifest, 2)})
	require.NoError(t, os.Chtimes(p.getPath("template"), time.Time{}, time.Unix(2000, 0)))
	p.requireEdges([]string{"a"})
	require.NoError(t, os.Chtimes(p.getPath("out/build.ninja"), time.Time{}, time.Unix(1000, 0)))
	p.requireEdges([]string{"build.ninja", "a"})
	p.requireFile("out/a", "2\n")
	p.requireEdges(nil)
}

func testFailures(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, `build a: run
  script = echo first problem; exit 3
build b: run
  script = echo second problem >&2; touch b; exit 4
build c: run
  script = touch c
build d: run a b c
  script = touch d
`, nil)
	output := p.requireFailure(1, "ninja: build stopped: subcommand failed.\n", "-j1", "a", "b")
	require.Equal(t, 1, strings.Count(output, "FAILED: "), output)
	output = p.requireFailure(1, "cannot make progress due to previous errors", "-k0", "--json")
	require.Equal(t, 2, strings.Count(output, "FAILED: "), output)
	require.Contains(t, output, `"failed"`)
	require.NoFileExists(t, p.getPath("out/d"))
	p.requireEdges(nil, "c")
	p.requireFailure(1, "\nsecond problem\n", "b")
}

func testDepfileOnDisk(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build o: run\n  script = echo 'o: ../a\\ b' > deps/o.d; touch o\n  depfile = deps/o.d\n", map[string]string{"a b": "1"})
	p.requireEdges([]string{"o"})
	p.requireEdges(nil)
	p.writeFile("a b", "2")
	p.requireEdges([]string{"o"})
	require.NoError(t, os.Remove(p.getPath("out/deps/o.d")))
	p.requireEdges([]string{"o"})
	p.writeFile("out/deps/o.d", "o other: ../a")
	p.requireFailure(2, "depfile mentions 'other' as an output")
}

func testShowIncludes(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build o: run\n  script = cat ../output; touch o\n  deps = msvc\n  msvc_deps_prefix = Uses:\n",
		map[string]string{"output": "main.c\r\nUses:  ../a.h\r\nwarning\r\n", "a.h": "1"})
	require.Contains(t, p.requireEdges([]string{"o"}).Stdout, "] o\nwarning\n")
	p.requireEdges(nil)
	p.writeFile("a.h", "2")
	p.requireEdges([]string{"o"})
}

// requireConvergence allows one build beyond the first, which tells a change by an edge from one by the user.
func (p *project) requireConvergence() {
	p.t.Helper()
	p.runNinja().RequireSuccess(p.t)
	p.runNinja().RequireSuccess(p.t)
	p.requireEdges(nil)
}

func testRewrittenSource(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build copy: run\n  script = cat ../text > copy\nbuild format: run copy\n  script = sed -i s/a/b/ ../text; touch format\n  pool = console\n",
		map[string]string{"text": "a"})
	p.requireConvergence()
	p.requireFile("text", "b")
}

func testHiddenPatch(t *testing.T, cluster *harness.Cluster) {
	for _, inputs := range []string{"data\n  restat = 1", "|| data"} {
		p := newProject(t, cluster, "build data: run\n  script = echo 1 > data\nbuild patch: run "+inputs+"\n  script = sh ../script\n",
			map[string]string{"script": "echo 2 >> data; touch patch"})
		p.requireConvergence()
		p.requireFile("out/data", "1\n2\n")
	}
}

func testOutputOfTheUser(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build ../config: run\n  script = echo default > ../config\nbuild notes: run\n  script = echo default > notes\n",
		map[string]string{"out/notes": "old"})
	p.requireEdges([]string{"../config", "notes"})
	p.writeFile("config", "edited")
	p.writeFile("out/notes", "edited")
	p.requireEdges(nil)
}

func testLinkedDirectory(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "", map[string]string{"data": "1"})
	link := harness.CreateSearchableDirectory(t) + "/link"
	require.NoError(t, os.Symlink(p.directory, link))
	p.writeFile("out/build.ninja", fmt.Sprintf("rule cp\n  command = cp $in $out\n  description = $out\nbuild %s/out/a: cp %[1]s/data\n  restat = 1\nbuild b: cp %[1]s/out/a\n", link))
	for _, content := range []string{"1", "2"} {
		p.writeFile("data", content)
		p.requireEdges([]string{link + "/out/a", "b"})
		p.requireFile("out/b", content)
		p.requireEdges(nil)
	}
}

func testVolatileEdges(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build always: phony\nbuild time: run | always\n  script = date +%N > time\nbuild utility: run\n  script = echo $$NAME\n", nil)
	for range 2 {
		require.Contains(t, p.requireEdges([]string{"time", "utility"}, "--env", "NAME=from the flag").Stdout, "from the flag")
	}
}

func TestInvalidBuildNeedsNoCluster(t *testing.T) {
	for manifest, expected := range map[string]string{
		"\nbuild a: nothing\n":                 `build.ninja:2: unknown build rule "nothing"`,
		"build a: phony b\nbuild b: phony a\n": "build.ninja:1: dependency cycle: a -> b -> a",
		"build a: phony missing.c\n":           "build.ninja:1: 'missing.c', needed by 'a', missing and no known rule to make it",
	} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(directory+"/build.ninja", []byte(manifest), 0o644))
		result := harness.RunAllstop(t, "ninja", "-C", directory)
		require.Equal(t, 2, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, expected)
		require.NotContains(t, result.Stderr, "cluster")
	}
}

func TestLocalRunKeepsWatchingWhatThePoolHasObserved(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.StartCluster(t, 3), "build o: run\n  script = cat ../undeclared > o\n", map[string]string{"undeclared": "1"})
	p.requireEdges([]string{"o"})
	p.cluster = nil
	p.writeFile(".allstopremote", "cat")
	for _, content := range []string{"2", "3"} {
		p.writeFile("undeclared", content)
		p.requireEdges([]string{"o"})
		p.requireFile("out/o", content)
		p.requireEdges(nil)
	}
}
