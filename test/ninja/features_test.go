//go:build linux

package ninja_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestFeatures(t *testing.T) {
	t.Parallel()
	runOnCluster(t, map[string]func(*testing.T, *harness.Cluster){
		"compilation": testCompilation, "restat": testRestat, "dyndep": testDyndep, "pools": testPools, "regeneration": testRegeneration,
		"failures": testFailures, "undeclared files": testUndeclaredFiles, "omitted files": testOmittedFiles, "detach": testDetach,
		"volatile edges": testVolatileEdges, "critical path": testCriticalPath, "linked directory": testLinkedDirectory,
	})
}

const compilationManifest = `rule cc
  command = cc -I../first -I../include -I. -MD -MF $out.d -c $in -o $out
  depfile = $out.d
  deps = gcc
  description = CC $out
rule link
  command = cc -o $out @$out.rsp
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
	require.Contains(t, p.requireEdges([]string{"generated.h", "obj/main.o", "obj/other.o", "app", "result"}), "../other.c:2:2: warning")
	p.requireFile("out/result", "11")
	require.NoFileExists(t, p.getPath("out/obj/main.o.d"))
	require.NoFileExists(t, p.getPath("out/app.rsp"))

	unchanged := harness.RunAllstop(t, "ninja", "-C", p.getPath("out"), "--json")
	require.JSONEq(t, `{"build": null, "state": "succeeded", "result": {"edges": 0, "cached": 0}, "error": null}`, unchanged.RequireSuccess(t))
	require.Equal(t, "ninja: no work to do.\n", unchanged.Stderr)

	requireNinjaPlan := func(expected string) {
		if _, err := exec.LookPath("ninja"); err == nil && strings.HasPrefix(harness.RunCommand(t, exec.Command("ninja", "--version")).Stdout, "1.11") {
			require.Contains(t, harness.RunCommand(t, exec.Command("ninja", "-n", "-C", p.getPath("out"))).RequireSuccess(t), expected)
		}
	}
	requireNinjaPlan("no work to do")

	p.writeFile("generated.txt", "#define B 20\n")
	requireNinjaPlan("[2/4] CC obj/other.o")
	p.requireEdges([]string{"generated.h", "obj/other.o", "app", "result"})
	p.writeFile("first/a.h", "#define A 2\n")
	require.Contains(t, p.requireEdges([]string{"obj/main.o", "app", "result"}, "-v"), "-c ../main.c")
	p.requireFile("out/result", "22")

	require.NoError(t, os.Remove(p.getPath("out/obj/main.o")))
	require.Contains(t, p.requireEdges([]string{"obj/main.o"}, "../main.c^"), "obj/main.o does not exist; cache hit")
	p.writeFile("out/obj/main.o", "damaged")
	require.Contains(t, p.requireEdges([]string{"obj/main.o"}, "--no-cache", "obj/main.o"), "ran: --no-cache is set")
	require.NotContains(t, p.requireEdges([]string{"app", "result"}), "ran:")

	p.writeFile("out/.allstop/state", "damaged")
	p.requireEdges([]string{"generated.h", "obj/main.o", "obj/other.o", "app", "result"})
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
	p.requireFailure(1, "modules.dd:2: expected ':'")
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
	p.requireFailure(2, "--detach is not supported here, because answer must run on this machine", "--detach")
	command := p.cluster.NewCommand("ninja", "-C", p.getPath("out"))
	command.Stdin = strings.NewReader("typed")
	harness.RunCommand(t, command).RequireSuccess(t)
	p.requireFile("out/copy", "4\ntyped")
	p.requireEdges(nil)
}

func testRegeneration(t *testing.T, cluster *harness.Cluster) {
	const manifest = "build build.ninja: run ../template\n  script = cp ../template build.ninja\n  generator = 1\nbuild a: run\n  script = echo %d > a\n"
	p := newProject(t, cluster, fmt.Sprintf(manifest, 1), map[string]string{"template": "rule run\n  command = $script\n" + fmt.Sprintf(manifest, 2)})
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
	require.NotContains(t, p.requireFailure(1, "first problem\n      at a (build.ninja:3)\n      at d (build.ninja:9)", "-j1").Stderr, "second problem")
	result := p.requireFailure(1, "second problem", "-j1", "-k0", "--json")
	require.Equal(t, "failed", harness.DecodeJSON[dapclient.Build](t, result.Stdout).State)
	require.NoFileExists(t, p.getPath("out/d"))
	p.requireEdges(nil, "c")
	p.requireFailure(1, "exited with code 4", "b")
}

func testUndeclaredFiles(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, `build stamp: run ../generate.sh
  script = sh ../generate.sh
build copy: run || stamp
  script = cat link > copy
`, map[string]string{"generate.sh": "rm -rf tree; mkdir -p tree/empty; cat ../data/* > tree/all; ln -sf tree/all link; touch stamp", "data/1": "1", "out/tree/old": ""})
	p.requireEdges([]string{"stamp", "copy"})
	require.NoFileExists(t, p.getPath("out/tree/old"))
	require.DirExists(t, p.getPath("out/tree/empty"))
	p.requireEdges(nil)
	p.writeFile("data/2", "2")
	p.requireEdges([]string{"stamp", "copy"})
	p.requireFile("out/copy", "12")
	p.requireEdges(nil)
}

func testOmittedFiles(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, `build version: run ../version.sh
  script = sh ../version.sh > version
build copy: run version
  script = cp version copy
`, map[string]string{"version.sh": "cat ../.git/HEAD || echo unknown", ".git/HEAD": "abc"})
	result := p.runNinja()
	result.RequireSuccess(t)
	require.Contains(t, result.Stderr, ".git, which is not uploaded")
	p.requireFile("out/copy", "abc")
	p.requireEdges(nil)
}

func testLinkedDirectory(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "", map[string]string{"data": "1"})
	link := harness.CreateSearchableDirectory(t) + "/link"
	require.NoError(t, os.Symlink(p.directory, link))
	p.writeFile("out/build.ninja", fmt.Sprintf("rule cp\n  command = cp $in $out\nbuild %s/out/a: cp %[1]s/data\n  restat = 1\nbuild b: cp %[1]s/out/a\n", link))
	for _, content := range []string{"1", "2"} {
		p.writeFile("data", content)
		p.requireEdges([]string{link + "/out/a", "b"})
		p.requireFile("out/b", content)
		p.requireEdges(nil)
	}
}

func testDetach(t *testing.T, cluster *harness.Cluster) {
	p := newCompilationProject(t, cluster)
	build := harness.DecodeJSON[dapclient.Build](t, p.runNinja("--detach").RequireSuccess(t))
	require.Equal(t, "succeeded", p.cluster.WaitForBuild(build.Build).State)
	output, err := exec.Command(p.getPath("out/app")).Output()
	require.NoError(t, err)
	require.Equal(t, "11", string(output))
	p.requireEdges(nil)

	p = newProject(t, cluster, "build format: run\n  script = sed -i s/a/b/ ../text\n", map[string]string{"text": "a"})
	build = harness.DecodeJSON[dapclient.Build](t, p.runNinja("--detach").RequireSuccess(t))
	p.writeFile("text", "edited")
	require.Contains(t, p.cluster.RunAllstop("wait", build.Build).Stderr, "text, which keeps your version")
	p.requireFile("text", "edited")
}

func testVolatileEdges(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build always: phony\nbuild time: run | always\n  script = date +%N > time\nbuild utility: run\n  script = echo $$NAME\n", nil)
	for range 2 {
		log := p.requireEdges([]string{"time", "utility"}, "--env", "NAME=from the flag")
		require.Contains(t, log, "from the flag")
		require.NotContains(t, log, "cache hit")
	}
}

func testCriticalPath(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "rule touch\n  command = touch $out\nbuild short: touch\nbuild first: touch\nbuild second: touch first\nbuild third: touch second\n", nil)
	require.Regexp(t, `(?s)touch first.*touch second.*touch short`, p.runNinja("-j1", "-v").Stderr)
}

// Every third edge is slow. Round robin queues those on one node, from which they move.
func TestMovedEdgeStillConsultsCache(t *testing.T) {
	var manifest string
	for index := range 9 {
		manifest += fmt.Sprintf("build %d: run\n  script = sleep 0.%d; touch %[1]d\n", index, index%3/2*3)
	}
	result := newProject(t, harness.StartCluster(t, 3, "--slots", "1"), manifest, nil).runNinja("--explain")
	require.Equal(t, 9, strings.Count(result.Stderr, "the cache has no run"), result.Stderr)
}

func TestInvalidBuildNeedsNoCluster(t *testing.T) {
	for manifest, expected := range map[string]string{
		"\nbuild a: nothing\n":                     `build.ninja:2: unknown build rule "nothing"`,
		"build a: phony b\nbuild b: phony a\n":     "build.ninja:1: dependency cycle: a -> b -> a",
		"build a: phony missing.c\n":               "build.ninja:1: missing.c, needed by a, is missing",
		"rule r\n  command = x\nbuild /tmp/a: r\n": "build.ninja:3: /tmp/a is in a system or shared directory",
	} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(directory+"/build.ninja", []byte(manifest), 0o644))
		result := harness.RunAllstop(t, "ninja", "-C", directory)
		require.Equal(t, 2, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, expected)
		require.NotContains(t, result.Stderr, "cluster")
	}
}
