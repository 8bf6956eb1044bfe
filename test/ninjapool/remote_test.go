//go:build linux

package ninjapool_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestRemoteEdges(t *testing.T) {
	runOnCluster(t, map[string]func(*testing.T, *harness.Cluster){
		"compilation": testCompilation, "failure on the pool only": testFailureOnThePoolOnly, "failure": testRemoteFailure,
		"many failures": testManyFailures,
		"targets only":  testTargetsOnly, "shared files": testSharedFiles, "shared file that is open": testSharedFileThatIsOpen,
		"side effects": testSideEffects, "labels": testLabels, "summary": testSummary, "interrupt": testInterrupt, "kill": testKill,
	})
}

// These edges must start before the client's change, so they cannot wait for the slots of other tests.
func TestChangesDuringRemoteEdges(t *testing.T) {
	runOnCluster(t, map[string]func(*testing.T, *harness.Cluster){
		"file created meanwhile": testFileCreatedMeanwhile, "source edited meanwhile": testSourceEditedMeanwhile,
	})
}

const compilationManifest = `rule cc
  command = cc -I../include -I. -MD -MF $out.d -c $in -o $out
  depfile = $out.d
  deps = gcc
  description = CC $out
rule link
  command = cc @$out.rsp -o $out
  rspfile = $out.rsp
  rspfile_content = $in
build generated.h: run ../generated.txt
  script = cp ../generated.txt generated.h
build obj/main.o: cc ../main.c || generated.h
build obj/other.o: cc ../other.c || generated.h
build app: link obj/main.o obj/other.o
build result: run app
  script = ./app > result
build all: phony app result
`

// newCompilationProject has sources that no other test has, so that the cache lacks their results.
func newCompilationProject(t *testing.T, cluster *harness.Cluster) *project {
	marker := fmt.Sprintf("static const char marker[] __attribute__((used)) = %q;\n", t.Name())
	return newProject(t, cluster, compilationManifest, map[string]string{
		"main.c":        marker + "#include <stdio.h>\n#include <a.h>\nint other(void);\nint main(void) { printf(\"%d\", A + other()); }\n",
		"other.c":       marker + "#include <generated.h>\n#warning careful\nint other(void) { return B; }\n",
		"include/a.h":   "#define A 1\n",
		"generated.txt": "#define B 10\n",
	})
}

func testCompilation(t *testing.T, cluster *harness.Cluster) {
	p := newCompilationProject(t, cluster)
	p.requireRuns(map[string]string{"generated.h": "client", "obj/main.o": "node", "obj/other.o": "node", "app": "node", "result": "client"})
	require.Equal(t, "11", p.readFile("out/result"))
	var previous time.Time
	for _, name := range []string{"generated.h", "obj/other.o", "app", "result"} {
		info, err := os.Stat(p.getPath("out/" + name))
		require.NoError(t, err)
		require.False(t, info.ModTime().Before(previous), name)
		previous = info.ModTime()
	}
	for _, name := range []string{"obj/main.o.d", "app.rsp", ".allstop/staging"} {
		require.NoFileExists(t, p.getPath("out/"+name))
	}
	p.requireNoWork()

	require.NoError(t, os.RemoveAll(p.getPath("out/obj")))
	require.NoError(t, os.Remove(p.getPath("out/app")))
	p.requireRuns(map[string]string{"obj/main.o": "cache", "obj/other.o": "cache", "app": "cache", "result": "client"})
	require.NoError(t, os.Remove(p.getPath("out/obj/other.o")))
	require.Contains(t, p.runNinja("obj/other.o").RequireSuccess(t), "../other.c:3:2: warning")
	require.NoError(t, os.Remove(p.getPath("out/obj/other.o")))
	require.Contains(t, p.requireRuns(map[string]string{"obj/other.o": "node"}, "--no-cache", "obj/other.o"), "--no-cache is set")

	p.writeFile("include/a.h", "#define A 2\n")
	require.Contains(t, p.requireRuns(map[string]string{"obj/main.o": "client", "app": "client", "result": "client"}), "a small rebuild")
	require.Equal(t, "12", p.readFile("out/result"))
	p.requireNoWork()

	// Without the script of result, a small rebuild needs no pool, so it does not read the client configuration.
	p.writeFile("include/a.h", "#define A 3\n")
	p.writeFile("invalid.json", "{")
	p.runNinja("app", "--config", p.getPath("invalid.json")).RequireSuccess(t)
	p.requireRuns(map[string]string{"result": "client"})
	require.Equal(t, "13", p.readFile("out/result"))
}

func testFailureOnThePoolOnly(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build a: run\n  script = ../a.tool\nbuild b: run a\n  script = ../b.tool\n", map[string]string{
		"a.tool": `[ "$IS_CLIENT" ] || { echo broken node; echo partial >side; exit 1; }; echo a >a`, "b.tool": "cat a a >b",
	})
	require.NotContains(t, p.requireRuns(map[string]string{"a": "client", "b": "node"}), "broken node")
	require.Equal(t, "a\na\n", p.readFile("out/b"))
	require.NoFileExists(t, p.getPath("out/side"))
	p.requireNoWork()
}

func testRemoteFailure(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build a: run\n  script = ../a.tool\nbuild b: run a\n  script = touch b\n", map[string]string{
		"a.tool": "echo see the log; echo details >>log; exit 1",
	})
	result := p.runNinja()
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	require.Equal(t, 1, strings.Count(result.Stdout+result.Stderr, "see the log"), result.Stdout+result.Stderr)
	require.Equal(t, "details\n", p.readFile("out/log"))
	require.NoFileExists(t, p.getPath("out/b"))
}

func testManyFailures(t *testing.T, cluster *harness.Cluster) {
	const edgeCount = 12
	manifest := ""
	for index := range edgeCount {
		manifest += fmt.Sprintf("build %d: run\n  script = ../a.tool %[1]d\n", index)
	}
	p := newProject(t, cluster, manifest, map[string]string{"a.tool": `[ "$IS_CLIENT" ] && echo $1 >>runs; exit 1`})
	command := p.newNinjaCommand()
	// With an empty jobserver, one command runs on the client at a time.
	require.NoError(t, syscall.Mkfifo(p.getPath("jobserver"), 0o600))
	require.NoError(t, os.Symlink(p.getPath("jobserver"), p.getPath("../jobserver")))
	command.Env = append(command.Env, "MAKEFLAGS=--jobserver-auth=fifo:"+p.getPath("../jobserver"))
	result := harness.RunCommand(t, command)
	require.Equal(t, 1, strings.Count(result.Stdout, "FAILED"), result.Stdout+result.Stderr)
	require.Len(t, strings.Fields(p.readFile("out/runs")), 1)

	require.Equal(t, edgeCount, strings.Count(p.runNinja("-k", "0").Stdout, "FAILED"))
}

// runWithEdit makes the client run edit while the tool of the edge a, which is script, waits on a node in `sleep $delay`.
func runWithEdit(t *testing.T, cluster *harness.Cluster, source, script, edit, expectedLocation string) *project {
	delay, releasePath := fmt.Sprintf("%d.%d", 700+len(t.Name()), os.Getpid()), filepath.Join(t.TempDir(), "released")
	p := newProject(t, cluster, fmt.Sprintf("build a: run ../source\n  script = ../a.tool\nbuild trigger: run\n  script = until test -e '%s'; do sleep 0.02; done; %s; touch trigger\n", releasePath, edit),
		map[string]string{"source": source, "a.tool": "delay=" + delay + "; " + script})
	running := p.startNinja()
	pid := e2e.WaitForProcess(t, "sleep", delay)
	e2e.CreateFile(t, releasePath)
	harness.WaitUntil(t, "the edit has ended", func() bool { _, err := os.Stat(p.getPath("out/trigger")); return err == nil })
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	p.requireLocations(map[string]string{"a": expectedLocation, "trigger": "client"}, running.requireExit(0))
	return p
}

func testFileCreatedMeanwhile(t *testing.T, cluster *harness.Cluster) {
	p := runWithEdit(t, cluster, "", `echo appended >>side; [ "$IS_CLIENT" ] || sleep $delay; touch a`, "echo user >side", "client")
	require.Equal(t, "user\nappended\n", p.readFile("out/side"))
}

func testSourceEditedMeanwhile(t *testing.T, cluster *harness.Cluster) {
	p := runWithEdit(t, cluster, "old\n", "cat ../source >a; grep -q new a || sleep $delay || true", "echo new >../source", "node")
	// As under Ninja, the edit is not hidden by an output that was written after it.
	p.runNinja().RequireSuccess(t)
	require.Equal(t, "new\n", p.readFile("out/a"))
	p.requireNoWork()
}

func testTargetsOnly(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, `rule copy
  command = ../targets.tool $in >$out
build a: copy ../source
build b: copy a
build c: copy b
build d: copy ../source
build e: copy d
build local: run e
  script = cat d e >local
build all: phony c local
build broken: run c
  script = false
`, map[string]string{"targets.tool": "cat $1; echo 1", "source": ""})
	p.requireRuns(map[string]string{"a": "node", "b": "node", "c": "node", "d": "node", "e": "node", "local": "client"}, "--targets-only", "all")
	require.Equal(t, "1\n1\n1\n", p.readFile("out/c"))
	require.Equal(t, "1\n1\n1\n", p.readFile("out/local"))
	require.NoFileExists(t, p.getPath("out/a"))
	require.NoFileExists(t, p.getPath("out/b"))

	require.Equal(t, 1, p.runNinja("--targets-only", "broken").ExitCode)
	require.Equal(t, "1\n1\n", p.readFile("out/b"))
	require.Contains(t, p.runNinja("all").Stdout, "no work to do")
}

func testSharedFiles(t *testing.T, cluster *harness.Cluster) {
	const edgeCount = 10
	// The second edge starts before the first is installed, and replaces one of its files.
	manifest := "build first: run\n  script = ../last.tool first\nbuild second: run first\n  script = ../last.tool second\n"
	var expected []string
	for index := range edgeCount {
		manifest, expected = manifest+fmt.Sprintf("build %d: run\n  script = ../log.tool %[1]d\n", index), append(expected, fmt.Sprint(index))
	}
	p := newProject(t, cluster, manifest, map[string]string{
		"log.tool": "echo $1 >>log; head -c $((9 - $1))M /dev/urandom >$1", "last.tool": "echo $1 >last; head -c 20M /dev/urandom >$1",
	})
	result := p.runNinja()
	result.RequireSuccess(t)
	require.ElementsMatch(t, expected, strings.Fields(p.readFile("out/log")), result.Stderr)
	require.Equal(t, "second\n", p.readFile("out/last"))
	require.NotContains(t, result.Stderr, "second: it runs on this machine")
}

func testSharedFileThatIsOpen(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, `build local: run
  script = exec 3>>log; touch opened; until test -e remote; do sleep 0.01; done; echo local >&3; touch local
build barrier: run
  script = until test -e opened; do sleep 0.01; done; touch barrier
build remote: run barrier
  script = ../log.tool
`, map[string]string{"log.tool": "echo remote >>log; touch remote"})
	result := p.runNinja()
	result.RequireSuccess(t)
	require.Equal(t, "remote\nlocal\n", p.readFile("out/log"), result.Stderr)
	require.Contains(t, result.Stderr, "which a command on this machine may have open")
}

func testSideEffects(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build a: run\n  script = ../a.tool\nbuild b: run a\n  script = ../b.tool\n", map[string]string{
		"a.tool":            "rm -r old replaced; echo >replaced; mkdir -p new/inner; echo x >new/inner/x; chmod 600 new/inner/x; ln -s new/inner/x a; echo y >../generated",
		"b.tool":            "test ! -e old && cat a ../generated >b",
		"out/old/file":      "",
		"out/replaced/file": "",
	})
	p.requireRuns(map[string]string{"a": "node", "b": "node"})
	require.Equal(t, "x\ny\n", p.readFile("out/b"))
	require.NoDirExists(t, p.getPath("out/old"))
	info, err := os.Stat(p.getPath("out/a"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	p.requireNoWork()
}

func testLabels(t *testing.T, cluster *harness.Cluster) {
	manifest := ""
	for index := range 6 {
		manifest += fmt.Sprintf("build %d: run\n  script = ../label.tool %[1]d\n", index)
	}
	p := newProject(t, cluster, manifest, map[string]string{"label.tool": "echo >$1"})
	result := p.runNinja("--label", "os=plan9")
	require.Equal(t, 2, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, `no node has the labels {"os": "plan9"}`)
	result = p.runNinja("--label", "os=windows")
	require.Equal(t, 6, strings.Count(result.Stderr, "it ran on node-2,"), result.Stderr)
}

func testSummary(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build a: run\n  script = ../generate a\n", map[string]string{"generate": "#!/bin/sh\nsleep 1; echo >$1"})
	log := p.requireRuns(map[string]string{"a": "client"})
	require.Regexp(t, `(?s)generate.*\.allstopremote.*\n\s*generate\n`, log)
	require.NoError(t, os.Remove(p.getPath("out/a")))
	require.NotContains(t, p.requireRuns(map[string]string{"a": "node"}, "--remote", "generate"), ".allstopremote")
}

// The child of the shell creates b, because a signal that arrives just before the fork would reach only the shell, which defers its trap.
const hangingManifest = "build a: run\n  script = ../hang.tool\nbuild b: run\n  script = trap 'touch trapped; exit 1' INT; sh -c ': >b; exec sleep 600'\n"

func startHangingBuild(t *testing.T, cluster *harness.Cluster) (p *project, running *runningBuild, build string) {
	p = newProject(t, cluster, hangingManifest, map[string]string{"hang.tool": "sleep 600"})
	running = p.startNinja()
	build = running.waitForLine(`(b-\d+): started`)[0]
	harness.WaitUntil(t, "the local command runs", func() bool { _, err := os.Stat(p.getPath("out/b")); return err == nil })
	return p, running, build
}

func testInterrupt(t *testing.T, cluster *harness.Cluster) {
	p, running, build := startHangingBuild(t, cluster)
	require.NoError(t, running.command.Process.Signal(os.Interrupt))
	require.Contains(t, running.requireExit(130), "interrupted by user")
	require.FileExists(t, p.getPath("out/trapped"))
	require.NoFileExists(t, p.getPath("out/b"))
	require.Equal(t, "cancelled", p.cluster.WaitForBuild(build).State)

	p, running, build = startHangingBuild(t, cluster)
	p.cluster.RunAllstop("pause", build).RequireSuccess(t)
	require.NoError(t, running.command.Process.Signal(os.Interrupt))
	running.requireExit(130)
	require.Equal(t, "cancelled", p.cluster.WaitForBuild(build).State)
}

func testKill(t *testing.T, cluster *harness.Cluster) {
	p, running, build := startHangingBuild(t, cluster)
	p.cluster.RunAllstop("kill", build).RequireSuccess(t)
	require.Contains(t, running.requireExit(1), build+": cancelled")
	require.NoFileExists(t, p.getPath("out/b"))
}

func TestLinkOfLargeInputsRunsOnTheClientUnlessCached(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), "build large.a: run ../data\n  script = rm -f large.a && ar qcD large.a ../data\n", map[string]string{"data": t.TempDir()})
	require.NoError(t, os.Truncate(p.getPath("data"), 64<<20))
	for _, step := range []struct{ expected, flag string }{{"client", "-k1"}, {"node", "--label=os=linux"}, {"cache", "-k1"}} {
		p.requireRuns(map[string]string{"large.a": step.expected}, step.flag)
		require.NoError(t, os.Remove(p.getPath("out/large.a")))
	}
}

func TestArchiveOfNewObjectsRunsOnTheClientUnlessALabelIsGiven(t *testing.T) {
	t.Parallel()
	const manifest = "build a.o: run ../a.c\n  script = cc -c ../a.c\nbuild a.a: run a.o\n  script = rm -f a.a && ar qcD a.a a.o && ranlib -D a.a\n"
	cluster := harness.BorrowCluster(t)
	for flag, expected := range map[string]string{"-k1": "client", "--label=os=linux": "node"} {
		p := newProject(t, cluster, manifest, map[string]string{"a.c": "int a;\n"})
		p.requireRuns(map[string]string{"a.o": "node", "a.a": expected}, "--no-cache", flag)
		require.Contains(t, p.readFile("out/a.a"), p.readFile("out/a.o"))
	}
}
