package promises

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/promises/probe"
)

// debugger is a minimal client: it gives no clientID and no optional argument.
type debugger struct {
	*dapclient.Client
	t   *testing.T
	ctx context.Context
}

// requestBuild sends launch or attach, and returns when the adapter expects its configuration.
func requestBuild(t *testing.T, request string, arguments object) (debugger, dapclient.Pending) {
	d := debugger{harness.StartAdapter(t), t, harness.NewContext(t)}
	d.sendRequest("initialize", object{"adapterID": "allstop"})
	pending := d.SendRequest(request, arguments)
	d.readEvent("initialized")
	return d, pending
}

func startDebugger(t *testing.T, request string, arguments object, program string, breakpoints ...dap.SourceBreakpoint) debugger {
	d, pending := requestBuild(t, request, arguments)
	if len(breakpoints) > 0 {
		require.NoError(t, d.SetBreakpoints(d.ctx, program, breakpoints...))
	}
	d.sendRequest("configurationDone", object{})
	require.NoError(t, pending.WaitForResponse(d.ctx, nil))
	return d
}

func launchProgram(t *testing.T, cluster *harness.Cluster, source string, breakpoints ...dap.SourceBreakpoint) debugger {
	program := harness.WriteProgram(t, source)
	return startDebugger(t, "launch", object{"program": program, "config": cluster.ConfigPath}, program, breakpoints...)
}

func (d debugger) sendRequest(command string, arguments object) {
	d.t.Helper()
	require.NoError(d.t, d.CallAdapter(d.ctx, command, arguments, nil))
}

func (d debugger) readEvent(name string) object {
	d.t.Helper()
	event, err := d.WaitForEvent(d.ctx, name)
	require.NoError(d.t, err)
	if event.Body == nil {
		return nil
	}
	return harness.DecodeJSON[object](d.t, event.Body)
}

// requireStop returns the next stop and the stack of its thread, whose innermost frame must be at line.
func (d debugger) requireStop(reason string, line int) (dapclient.Stopped, []dap.StackFrame) {
	d.t.Helper()
	stopped, err := d.WaitForStop(d.ctx)
	require.NoError(d.t, err)
	frames, err := d.GetStack(d.ctx, stopped.ThreadId)
	require.NoError(d.t, err)
	require.NotEmpty(d.t, frames)
	require.Equal(d.t, []any{reason, line, stopped.Complete}, []any{stopped.Reason, frames[0].Line, stopped.AllThreadsStopped})
	return stopped, frames
}

func (d debugger) requireEnd(threadID, exitCode int) dapclient.Build {
	d.t.Helper()
	require.NoError(d.t, d.ContinueBuild(d.ctx, threadID))
	build, err := d.WaitForEnd(d.ctx)
	require.NoError(d.t, err)
	assert.EqualValues(d.t, exitCode, d.readEvent("exited")["exitCode"])
	d.readEvent("terminated")
	return build
}

func (d debugger) readSnapshot() dapclient.Snapshot {
	d.t.Helper()
	snapshot, err := d.GetSnapshot(d.ctx)
	require.NoError(d.t, err)
	assert.Empty(d.t, probe.FindSnapshotViolations(snapshot))
	return snapshot
}

// formatVariables returns "NAME=VALUE" lines for the variables under reference, down to depth levels.
func (d debugger) formatVariables(reference, depth int) (text string) {
	var body dap.VariablesResponseBody
	require.NoError(d.t, d.CallAdapter(d.ctx, "variables", object{"variablesReference": reference}, &body))
	for _, variable := range body.Variables {
		text += variable.Name + "=" + variable.Value + "\n"
		if variable.VariablesReference > 0 && depth > 1 {
			text += d.formatVariables(variable.VariablesReference, depth-1)
		}
	}
	return text
}

func (d debugger) formatScopes(frameID int) map[string]string {
	var body dap.ScopesResponseBody
	require.NoError(d.t, d.CallAdapter(d.ctx, "scopes", object{"frameId": frameID}, &body))
	scopes := map[string]string{}
	for _, scope := range body.Scopes {
		scopes[scope.Name] = d.formatVariables(scope.VariablesReference, 3)
	}
	return scopes
}

func checkInspection(t *testing.T, cluster *harness.Cluster) {
	program := harness.WriteProgram(t, `LIMIT = get_param("limit", 0)
def compile(): run_command(["sh", "-c", "echo PARTIAL | tr A-Z a-z; touch %s; sleep 1000" % get_param("path")])
def mutate(values): values.append(1)
def main():
    values, artifact, child = [1, {"key": "deep"}], write_artifact("abc"), spawn_thread(compile)
    send_message(child, ("to child", 1))
    run_command(["sh", "-c", "until test -e %s; do sleep 0.01; done; sleep 0.2" % get_param("path")])
    for index in range(5):
        values[0] = index
    cancel_thread(child)
    return values
`)
	params := object{"limit": "3", "path": filepath.Join(t.TempDir(), "started")}
	d := startDebugger(t, "launch", object{"program": program, "config": cluster.ConfigPath, "params": params, "stopOnEntry": true}, program)
	launched := d.readEvent("allstop/build")
	assertKeys(t, launched, "build", "state", "result", "error")
	stopped, _ := d.requireStop("entry", 5)
	var body dap.SetBreakpointsResponseBody
	require.NoError(t, d.CallAdapter(d.ctx, "setBreakpoints", object{"source": object{"path": program}, "breakpoints": []object{{"line": 1}, {"line": 9, "condition": "index == LIMIT"}}}, &body))
	assert.Equal(t, []bool{false, true, true}, []bool{body.Breakpoints[0].Verified, body.Breakpoints[0].Message != "", body.Breakpoints[1].Verified})
	require.NoError(t, d.ContinueBuild(d.ctx, stopped.ThreadId))

	stopped, _ = d.requireStop("breakpoint", 9)
	snapshot := d.readSnapshot()
	harness.WaitUntil(t, "the node of the child has confirmed the stop", func() bool {
		if !snapshot.Complete {
			cluster.RunAllstop("refresh", snapshot.Build).RequireSuccess(t)
			snapshot = d.readSnapshot()
			d.TakeEvents("stopped")
		}
		return snapshot.Complete
	})
	frames, err := d.GetStack(d.ctx, stopped.ThreadId)
	require.NoError(t, err)
	assert.Equal(t, []any{program, 1, 1, true, launched["build"]}, []any{frames[0].Source.Path, len(frames), stopped.HitCount, findThread(snapshot, "main").Hit, snapshot.Build})
	assert.Equal(t, snapshot, cluster.InspectBuild(snapshot.Build))
	scopes := d.formatScopes(frames[0].Id)
	assertKeys(t, scopes, "Locals", "Globals", "Messages", "Command", "Artifacts", "Build")
	assert.Regexp(t, `(?s)values=\[2, \{"key": "deep"\}\]\n.*="deep"\n`, scopes["Locals"])
	assert.Contains(t, scopes["Globals"], "LIMIT=3\n")
	assert.Contains(t, scopes["Messages"], `("to child", 1)`)
	assert.Contains(t, scopes["Artifacts"], "ba7816bf")
	assert.Contains(t, scopes["Build"], fmt.Sprintf("epoch=%d\n", stopped.Epoch))
	child := findThread(snapshot, "compile")
	childFrames, err := d.GetStack(d.ctx, child.ID)
	require.NoError(t, err)
	for _, text := range []string{"argv", child.Node, "partial"} {
		assert.Contains(t, d.formatScopes(childFrames[0].Id)["Command"], text, "%+v", child)
	}
	for _, expression := range []string{"values.append(1)", "mutate(values)", "values[1].clear()", "[values.pop() for _ in [1]]", "index = 1", "print(1)", "send_message(child, 1)", "get_time_ms()", "spawn_thread(compile)", "run_command(['true'])"} {
		_, err := d.EvaluateExpression(d.ctx, frames[0].Id, expression)
		assert.Error(t, err, expression)
	}
	value, err := d.EvaluateExpression(d.ctx, frames[0].Id, "[str(x * index) for x in range(LIMIT)]")
	assert.Equal(t, []any{`["0", "3", "6"]`, nil}, []any{value, err})
	assert.Equal(t, scopes, d.formatScopes(frames[0].Id))

	require.NoError(t, d.SetBreakpoints(d.ctx, program, dap.SourceBreakpoint{Line: 11, Condition: "values.pop()"}))
	require.NoError(t, d.ContinueBuild(d.ctx, stopped.ThreadId))
	d.requireStop("breakpoint", 11)
	requireResult(t, d.requireEnd(stopped.ThreadId, 0), `[4, {"key": "deep"}]`)
}

const steppingProgram = `
def double(value):
    doubled = value * 2
    return doubled

def main():
    result = double(21)
    thread = spawn_thread(double, result, labels = {"os": "windows"})
    result = join_thread(thread)
    breakpoint()
    return result
`

func checkStepping(t *testing.T, cluster *harness.Cluster) {
	d := launchProgram(t, cluster, steppingProgram, dap.SourceBreakpoint{Line: 7})
	stopped, _ := d.requireStop("breakpoint", 7)
	for _, step := range []struct {
		command string
		line    int
	}{{"stepIn", 3}, {"next", 4}, {"stepOut", 7}, {"next", 8}, {"next", 9}, {"next", 10}} {
		d.sendRequest(step.command, object{"threadId": stopped.ThreadId})
		next, _ := d.requireStop("step", step.line)
		assert.Equal(t, stopped.ThreadId, next.ThreadId)
		assert.Greater(t, next.Epoch, stopped.Epoch)
		stopped = next
	}
	require.NoError(t, d.ContinueBuild(d.ctx, stopped.ThreadId))
	d.requireStop("breakpoint", 10)
	requireResult(t, d.requireEnd(stopped.ThreadId, 0), "84")
}

func checkFailure(t *testing.T, cluster *harness.Cluster) {
	path := filepath.Join(t.TempDir(), "attempts")
	d := launchProgram(t, cluster, fmt.Sprintf(`
def work(parent):
    send_message(parent, "once")
    run_command(["sh", "-c", "echo >> %[1]s; test $(wc -l < %[1]s) = 2"])
    return 7
def main():
    print(join_thread(spawn_thread(work, get_current_thread())), receive_message(), receive_message(0))
    fail("the end")
`, path))
	stopped, _ := d.requireStop("exception", 4)
	snapshot := d.readSnapshot()
	assert.Equal(t, "failed", findThread(snapshot, "work").Activity)
	cluster.RunAllstop("restart", snapshot.Build, fmt.Sprint(stopped.ThreadId)).RequireSuccess(t)
	cluster.RunAllstop("resume", snapshot.Build).RequireSuccess(t)
	d.readEvent("continued")
	last, _ := d.requireStop("exception", 8)
	assert.Contains(t, encodeJSON(t, d.TakeEvents("output")), "7 once None")
	assert.Equal(t, 2, cluster.RunAllstop("restart", snapshot.Build, fmt.Sprint(stopped.ThreadId)).ExitCode)
	assert.Contains(t, d.requireEnd(last.ThreadId, 1).Error, "the end")
}

func checkAttach(t *testing.T, cluster *harness.Cluster) {
	program := harness.WriteProgram(t, `def main():
    print("started")
    previous = get_time_ms()
    while True:
        sleep_ms(10)
        previous = get_time_ms()
`)
	build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("run", program, "--detach").RequireSuccess(t))
	assert.Equal(t, "running", build.State)
	cluster.WaitForLog(build.Build, "started")
	arguments := object{"build": build.Build, "config": cluster.ConfigPath, "workspace": filepath.Dir(program)}
	first := startDebugger(t, "attach", arguments, program, dap.SourceBreakpoint{Line: 5})
	stopped, frames := first.requireStop("breakpoint", 5)
	second := startDebugger(t, "attach", arguments, program)
	shared, _ := second.requireStop("breakpoint", 5)
	assert.Equal(t, stopped.Epoch, shared.Epoch)

	// The build clock cannot have advanced by more than the wall time outside this hold.
	const holdDuration = time.Second
	before, err := first.EvaluateExpression(first.ctx, frames[0].Id, "previous")
	require.NoError(t, err)
	time.Sleep(holdDuration)
	start := time.Now()
	require.NoError(t, second.ContinueBuild(second.ctx, stopped.ThreadId))
	_, frames = first.requireStop("breakpoint", 5)
	after, err := first.EvaluateExpression(first.ctx, frames[0].Id, "previous")
	require.NoError(t, err)
	assert.Less(t, harness.DecodeJSON[int64](t, after)-harness.DecodeJSON[int64](t, before), (time.Since(start) + holdDuration/2).Milliseconds())

	first.sendRequest("disconnect", object{})
	second.sendRequest("disconnect", object{})
	harness.WaitUntil(t, "the build runs", func() bool { return cluster.RunAllstop("inspect", build.Build).ExitCode == 2 })
	cluster.RunAllstop("kill", build.Build).RequireSuccess(t)
}

func TestLaunchWithoutConfiguration(t *testing.T) {
	t.Parallel()
	program := harness.WriteProgram(t, "def work(): pass\ndef main():\n    join_thread(spawn_thread(work, labels = {'os': 'macos'}), check = False)\n")
	d := startDebugger(t, "launch", object{"program": program, "nodes": 3}, program)
	stopped, err := d.WaitForStop(d.ctx)
	require.NoError(t, err)
	_, err = d.GetStack(d.ctx, stopped.ThreadId)
	require.NoError(t, err)
	assert.Equal(t, []string{"exception", "failed"}, []string{stopped.Reason, findThread(d.readSnapshot(), "work").Activity})
	assert.Equal(t, "succeeded", d.requireEnd(stopped.ThreadId, 0).State)
}

// checkRequestOrders starts a session in each order that a client may wait for.
func checkRequestOrders(t *testing.T, cluster *harness.Cluster) {
	program := harness.WriteProgram(t, "def main():\n    while True:\n        sleep_ms(1)\n")
	for _, order := range [][]string{
		{"launch", "initialized", "setBreakpoints", "configurationDone"},
		{"initialized", "launch", "setBreakpoints", "configurationDone"},
		{"initialized", "setBreakpoints", "configurationDone", "launch"},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		d := debugger{harness.StartAdapter(t), t, ctx}
		d.sendRequest("initialize", object{"clientID": "unknown", "adapterID": "allstop"})
		for _, step := range order {
			if step == "initialized" {
				d.readEvent(step)
				continue
			}
			d.sendRequest(step, map[string]object{
				"launch":         {"program": program, "config": cluster.ConfigPath},
				"setBreakpoints": {"source": object{"path": program}, "breakpoints": []object{{"line": 2}}},
			}[step])
		}
		stopped, _ := d.requireStop("breakpoint", 2)
		build := d.readSnapshot().Build
		require.NoError(t, d.SetBreakpoints(ctx, program))
		require.NoError(t, d.ContinueBuild(ctx, stopped.ThreadId))
		d.sendRequest("pause", object{"threadId": stopped.ThreadId})
		paused := d.readEvent("stopped")
		assert.Equal(t, []any{"pause", 0.0, d.readSnapshot().Complete}, []any{paused["reason"], paused["hitCount"], paused["allThreadsStopped"]})
		harness.WaitForCompleteSnapshot(t, d.Client)
		d.sendRequest("disconnect", nil)
		assert.Equal(t, "cancelled", cluster.WaitForBuild(build).State)
		cancel()
	}
}
