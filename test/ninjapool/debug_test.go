//go:build linux

package ninjapool_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestDebugger(t *testing.T) {
	runOnCluster(t, map[string]func(*testing.T, *harness.Cluster){
		"terminal": testTerminal, "failure": testFailureStop, "editor": testEditor, "restart": testRestart,
		"restart of main": testRestartOfMain, "restart on a node": testRestartOnANode, "edit at a breakpoint": testEditAtBreakpoint, "console edge": testConsoleEdge,
		"restart of a local crash": testRestartOfLocalCrash, "local core file": testLocalCoreFile,
	})
}

func (p *project) runDebugger(script string, targets ...string) harness.Result {
	command := p.newCommand(append([]string{"debug", p.getPath("out/build.ninja")}, targets...)...)
	command.Stdin = strings.NewReader(script)
	return harness.RunCommand(p.t, command)
}

func testTerminal(t *testing.T, cluster *harness.Cluster) {
	p := newCompilationProject(t, cluster)
	output := p.runDebugger(`break cc if "../other.c" in inputs
break result
break build.ninja:9
run
backtrace
stacks
print command
up
info locals
continue
print inputs
continue
continue
`, "all").RequireSuccess(t)
	require.Regexp(t, `(?s)obj/other.o at build.ninja:15.*app at build.ninja:16.*all at build.ninja:19.*rule cc at build.ninja:3.*-c ../other.c -o obj/other.o`+
		`.*outputs = \["app"\].*\["obj/main.o", "obj/other.o"\].*17\tbuild result: run app`, output)
	require.Equal(t, "11", p.readFile("out/result"))
	p.requireNoWork()
}

func testFailureStop(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build a: run\n  script = ../a.tool\n", map[string]string{"a.tool": "echo partial > a; exit 7"})
	result := p.runDebugger("run\nprint outputs\nbacktrace full\ninfo globals\ncontinue\ncontinue\n")
	require.Equal(t, 1, result.ExitCode, result.Stdout+result.Stderr)
	require.Regexp(t, `(?s)exited with code 7.*3\tbuild a: run.*\["a"\]`, result.Stdout)
	require.Regexp(t, `(?s)rule = "run".*reason = .*result = `, result.Stdout)
	require.NotRegexp(t, `Spawned|SETTINGS|\s(index|start|serial|step) = `, result.Stdout)

	build := harness.DecodeJSON[dapclient.Build](t, p.runNinja("--json").Stdout).Build
	require.Contains(t, p.cluster.RunAllstop("inspect", build).RequireSuccess(t), "rule run at build.ninja:1")
	require.Equal(t, "partial\n", p.cluster.RunAllstop("shell", build, "2", "--", "cat", "a").RequireSuccess(t))
}

func testRestart(t *testing.T, cluster *harness.Cluster) {
	p := newCompilationProject(t, cluster)
	source := p.readFile("main.c")
	p.writeFile("main.c", source+"syntax error")
	ctx, adapter := harness.NewContext(t), p.cluster.StartAdapter()
	require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": p.getPath("out/build.ninja"), "config": cluster.ConfigPath}, nil))
	stop, err := adapter.WaitForStop(ctx)
	require.NoError(t, err)
	require.Equal(t, "exception", stop.Reason)
	snapshot, err := adapter.GetSnapshot(ctx)
	require.NoError(t, err)
	p.writeFile("main.c", strings.Replace(source, "A + other()", "A - other()", 1))
	p.cluster.RunAllstop("restart", snapshot.Build, fmt.Sprint(stop.ThreadId)).RequireSuccess(t)
	require.NoError(t, adapter.ContinueBuild(ctx, stop.ThreadId))
	build, err := adapter.WaitForEnd(ctx)
	require.NoError(t, err)
	require.Equal(t, "succeeded", build.State)
	require.Equal(t, "-9", p.readFile("out/result"))
	p.requireNoWork()
}

func testRestartOnANode(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build a: run\n  script = ../a.tool\n", map[string]string{"a.tool": "exec sleep 600"})
	running := p.startNinja()
	build := running.waitForLine(`(b-\d+): started`)[0]
	harness.WaitUntil(t, "the command hangs", func() bool {
		p.cluster.RunAllstop("resume", build)
		p.cluster.RunAllstop("pause", build).RequireSuccess(t)
		return strings.Contains(p.cluster.RunAllstop("inspect", build, "processes").Stdout, "sleep 600")
	})
	p.writeFile("a.tool", "#!/bin/sh\necho repaired >a")
	p.cluster.RunAllstop("restart", build, "2").RequireSuccess(t)
	p.cluster.RunAllstop("resume", build).RequireSuccess(t)
	require.Contains(t, running.requireExit(0), "its thread was restarted")
	require.Equal(t, "repaired\n", p.readFile("out/a"))
}

// newCrashProject has the local edge "result", which logs whether it is traced and then crashes in a subdirectory.
func newCrashProject(t *testing.T, cluster *harness.Cluster) *project {
	return newProject(t, cluster, `build program: run
  script = cc -g ../test.c -o program
build result: run program
  script = grep -c 'TracerPid:.0$$' /proc/self/status >>untraced; mkdir -p nested; cd nested; ../program
`, map[string]string{"test.c": "int crash(void) { return *(volatile int *)0; }\nint main(void) { return crash(); }\n"})
}

// runWithCoreLimit runs command after `ulimit -c limit`.
func runWithCoreLimit(t *testing.T, command *exec.Cmd, limit string) harness.Result {
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", "ulimit -S -c " + limit + ` && exec "$@"`, "sh"}, command.Args...)
	return harness.RunCommand(t, command)
}

func testRestartOfLocalCrash(t *testing.T, cluster *harness.Cluster) {
	p := newCrashProject(t, cluster)
	command := p.newCommand("debug", p.getPath("out/build.ninja"))
	command.Stdin = strings.NewReader("run\nbacktrace\nrestart 3\ncontinue\nbacktrace\n")
	output := runWithCoreLimit(t, command, "0").Stdout
	harness.RequireInOrder(t, output, "crash at ", "test.c:1", "main at ", "result at build.ninja:5", "crash at ", "test.c:1", "main at ")
	require.Equal(t, "1\n1\n", p.readFile("out/untraced"))
	require.NoFileExists(t, p.getPath("out/nested/core"))
}

func testLocalCoreFile(t *testing.T, cluster *harness.Cluster) {
	pattern, err := os.ReadFile("/proc/sys/kernel/core_pattern")
	if _, gdbErr := exec.LookPath("gdb"); err != nil || gdbErr != nil || strings.ContainsAny(string(pattern), "|@/") {
		t.Skipf("the test needs gdb, and a kernel.core_pattern that is a file name; it is %q", pattern)
	}
	p := newCrashProject(t, cluster)
	result := runWithCoreLimit(t, p.newNinjaCommand("--json"), "unlimited")
	build := harness.DecodeJSON[dapclient.Build](t, result.Stdout).Build
	require.Equal(t, "1\n", p.readFile("out/untraced"), result.Stderr)
	require.NoError(t, os.RemoveAll(p.getPath("out/nested")))

	command := p.newCommand("debug", "--attach", build)
	command.Stdin = strings.NewReader("backtrace\n")
	harness.RequireInOrder(t, harness.RunCommand(t, command).Stdout, "crash at ", "test.c:1", "main at ", "result at build.ninja:5")
	require.Contains(t, harness.RunCommand(t, p.newCommand("gdb", build, "3", "--", "-batch")).RequireSuccess(t), "1\tint crash(void)")
}

// The chain is longer than the batches between two checkpoints of main.
func testRestartOfMain(t *testing.T, cluster *harness.Cluster) {
	const edgeCount = 50
	manifest := "build 0: run\n  script = touch 0\n"
	for index := 1; index < edgeCount; index++ {
		manifest += fmt.Sprintf("build %d: run %d\n  script = echo %[1]d >>log; touch %[1]d\n", index, index-1)
	}
	p := newProject(t, cluster, manifest, nil)
	output := p.runDebugger("break run if outputs == ['40']\nrun\nrestart 1\ncontinue\n").RequireSuccess(t)
	require.Contains(t, output, "succeeded")
	require.Len(t, strings.Fields(p.readFile("out/log")), edgeCount-1)
}

func testEditAtBreakpoint(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build a: run ../source\n  script = ../copy.tool\n", map[string]string{"copy.tool": "cat ../source >a", "source": "old"})
	ctx, adapter, manifest := harness.NewContext(t), p.cluster.StartAdapter(), p.getPath("out/build.ninja")
	require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": manifest, "config": cluster.ConfigPath}, func() error {
		return adapter.SetBreakpoints(ctx, manifest, dap.SourceBreakpoint{Line: 3})
	}))
	stop, err := adapter.WaitForStop(ctx)
	require.NoError(t, err)
	p.writeFile("source", "new")
	require.NoError(t, adapter.ContinueBuild(ctx, stop.ThreadId))
	_, err = adapter.WaitForEnd(ctx)
	require.NoError(t, err)
	require.Equal(t, "new", p.readFile("out/a"))
}

func testConsoleEdge(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build program: run\n  script = cc -g ../test.c -o program\nbuild test: run program\n  script = ./program\n  pool = console\n",
		map[string]string{"test.c": "#include <stdio.h>\n#include <unistd.h>\nvoid hang_forever(void) { fopen(\"started\", \"w\"); pause(); }\nint main(void) { hang_forever(); }\n"})
	ctx, adapter := harness.NewContext(t), harness.StartAdapter(t)
	// Without a configuration, a temporary cluster only gives the edges their threads.
	require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": p.getPath("out/build.ninja"), "targets": []string{"test"}, "nodes": 3}, nil))
	harness.WaitUntil(t, "the test hangs", func() bool { _, err := os.Stat(p.getPath("out/started")); return err == nil })
	require.NoError(t, adapter.CallAdapter(ctx, "pause", nil, nil))
	_, err := adapter.WaitForStop(ctx)
	require.NoError(t, err)
	snapshot := harness.WaitForCompleteSnapshot(t, adapter)
	thread := snapshot.Threads[len(snapshot.Threads)-1]
	require.Equal(t, []string{"test", "command"}, []string{thread.Name, thread.Activity})
	frames, err := adapter.GetStack(ctx, thread.ID)
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(frames), "hang_forever")
}

func testEditor(t *testing.T, cluster *harness.Cluster) {
	p := newCompilationProject(t, cluster)
	ctx, adapter, manifest := harness.NewContext(t), p.cluster.StartAdapter(), p.getPath("out/build.ninja")
	require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": manifest, "config": cluster.ConfigPath}, func() error {
		require.ErrorContains(t, adapter.SetBreakpoints(ctx, manifest, dap.SourceBreakpoint{Line: 19}), "no command of this build")
		return adapter.SetBreakpoints(ctx, manifest, dap.SourceBreakpoint{Line: 14})
	}))
	stop, err := adapter.WaitForStop(ctx)
	require.NoError(t, err)
	frames, err := adapter.GetStack(ctx, stop.ThreadId)
	require.NoError(t, err)
	var locations []string
	for _, frame := range frames {
		require.Equal(t, manifest, frame.Source.Path)
		locations = append(locations, fmt.Sprint(frame.Name, ":", frame.Line))
	}
	require.Equal(t, []string{"obj/main.o:14", "app:16", "all:19"}, locations)
	inputs, err := adapter.EvaluateExpression(ctx, frames[0].Id, "inputs + order_only_inputs")
	require.NoError(t, err)
	require.Equal(t, `["../main.c", "generated.h"]`, inputs)
	require.NoFileExists(t, p.getPath("out/obj/main.o"))
	require.NoError(t, adapter.ContinueBuild(ctx, stop.ThreadId))
	_, err = adapter.WaitForEnd(ctx)
	require.NoError(t, err)
	require.Equal(t, "11", p.readFile("out/result"))
}

// The outputs are random, so an edge that ran twice must not leave one version in its file and another in its dependents.
func TestAttachedBuildSurvivesLossOfMainNode(t *testing.T) {
	t.Parallel()
	const edgeCount = 40
	manifest := "rule link\n  command = ../link.tool $in >$out\nbuild 0: link ../seed\n"
	for index := 1; index < edgeCount; index++ {
		manifest += fmt.Sprintf("build %d: link %d\n", index, index-1)
	}
	cluster := harness.StartCluster(t, 4)
	p := newProject(t, cluster, manifest, map[string]string{"seed": "", "link.tool": "cat $1; date +%N"})
	ctx, launcher, observer := harness.NewContext(t), cluster.StartAdapter(), cluster.StartAdapter()
	manifestPath := p.getPath("out/build.ninja")
	require.NoError(t, launcher.BeginSession(ctx, "launch", dapclient.Object{"program": manifestPath, "config": cluster.ConfigPath}, func() error {
		return launcher.SetBreakpoints(ctx, manifestPath, dap.SourceBreakpoint{Line: 5 + 20})
	}))
	stop, err := launcher.WaitForStop(ctx)
	require.NoError(t, err)
	snapshot, err := launcher.GetSnapshot(ctx)
	require.NoError(t, err)
	require.NoError(t, observer.BeginSession(ctx, "attach", dapclient.Object{"build": snapshot.Build, "config": cluster.ConfigPath}, func() error {
		return observer.SetBreakpoints(ctx, manifestPath, dap.SourceBreakpoint{Line: 5 + 30})
	}))
	_, err = observer.WaitForStop(ctx)
	require.NoError(t, err)
	require.NoError(t, observer.ContinueBuild(ctx, stop.ThreadId))
	cluster.KillMember(snapshot.Threads[0].Node)

	stop, err = observer.WaitForStop(ctx)
	require.NoError(t, err)
	frames, err := observer.GetStack(ctx, stop.ThreadId)
	require.NoError(t, err)
	require.Equal(t, []string{"30", manifestPath}, []string{frames[0].Name, frames[0].Source.Path})
	_, err = launcher.WaitForStop(ctx)
	require.NoError(t, err)
	require.NoError(t, observer.ContinueBuild(ctx, stop.ThreadId))
	build, err := launcher.WaitForEnd(ctx)
	require.NoError(t, err)
	require.Equal(t, "succeeded", build.State)
	last, err := os.ReadFile(p.getPath(fmt.Sprint("out/", edgeCount-1)))
	require.NoError(t, err)
	lines := strings.SplitAfter(string(last), "\n")
	for index := range edgeCount {
		require.Equal(t, strings.Join(lines[:index+1], ""), p.readFile(fmt.Sprint("out/", index)))
	}
	p.requireNoWork()
}
