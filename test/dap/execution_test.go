package dap_test

import (
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestEveryKindOfBreakpoint(t *testing.T) {
	cluster, e := borrowCluster(t), startEditor(t, "")
	program := writeProgram(t, `
COUNT = get_param("count", 0) # top

def finish(total):
    breakpoint() # builtin
    return total

def main():
    total = 0 # entry
    for index in range(COUNT):
        # blank
        total += index # condition
        total += 0 # count
        total *= 1 # log
    return finish(total)
`)
	e.sendRequest("launch", object{"program": program.path, "config": cluster.ConfigPath, "params": object{"count": "10"}, "stopOnEntry": true})
	replies := callAdapter[dap.SetBreakpointsResponseBody](e, "setBreakpoints", object{"source": object{"path": program.path}, "breakpoints": []dap.SourceBreakpoint{
		{Line: program.findLine("blank"), Condition: "index == COUNT - 7"},
		{Line: program.findLine("count"), HitCondition: "6"},
		{Line: program.findLine("log"), LogMessage: "total is {total}", Condition: "index == 9"},
		{Line: program.findLine("top")},
		{Line: program.findLine("entry"), Condition: "1 +"},
		{Line: program.findLine("entry"), HitCondition: "often"},
	}}).Breakpoints
	require.Equal(t, dap.Breakpoint{Id: 1, Verified: true, Line: program.findLine("condition")}, replies[0])
	for index, expectedMessage := range []string{"top-level", "invalid condition", "often"} {
		require.False(t, replies[3+index].Verified)
		require.Contains(t, replies[3+index].Message, expectedMessage)
		require.Positive(t, replies[3+index].Line)
	}
	replies = callAdapter[dap.SetBreakpointsResponseBody](e, "setFunctionBreakpoints", object{"breakpoints": []object{{"name": "finish"}, {"name": "absent"}}}).Breakpoints
	require.True(t, replies[0].Verified)
	require.False(t, replies[1].Verified)
	e.sendRequest("configurationDone", nil)

	stopped := e.waitForStop()
	require.Equal(t, "entry", stopped.Reason)
	e.expectLine(stopped, program, "entry")

	stopped = e.runToStop("continue", stopped)
	require.Equal(t, []int{1}, stopped.HitBreakpointIds)
	require.Equal(t, 3, e.evaluateInteger(1, "index"))
	require.Positive(t, stopped.Timing.FirstHitUnixNs)

	stopped = e.runToStop("continue", stopped)
	require.Equal(t, []int{2}, stopped.HitBreakpointIds)
	require.Equal(t, 5, e.evaluateInteger(1, "index"))

	stopped = e.runToStop("continue", stopped)
	require.Equal(t, "function breakpoint", stopped.Reason)

	stopped = e.runToStop("continue", stopped)
	require.Equal(t, "breakpoint", stopped.Reason)
	e.expectLine(stopped, program, "builtin")
	e.expectResult("45")
	require.Contains(t, joinOutput(e.finish(), "console"), "total is 45\n")
}

func TestStepsFollowCallsSpawnsAndWaits(t *testing.T) {
	e, program := launchProgram(t, borrowCluster(t), `
def double(value):
    doubled = 2 * value # callee
    return doubled

def work(value):
    sleep_ms(20) # child
    return value # last

def main():
    value = double(4) # call
    child = spawn_thread(work, value, labels = {"os": "macos"}) # spawn
    return join_thread(child)
`, "call\n")
	stopped := e.waitForStop()
	for _, step := range []struct{ command, marker string }{
		{"stepIn", "callee"}, {"stepOut", "call\n"}, {"next", "spawn"}, {"stepIn", "child"}, {"next", "last"},
	} {
		staleFrame := e.getStack(stopped.ThreadId)[0].Id
		stopped = e.runToStop(step.command, stopped)
		require.Equal(t, "step", stopped.Reason)
		e.expectLine(stopped, program, step.marker)
		e.expectRefusal("scopes", object{"frameId": staleFrame}, "earlier stop")
	}
	require.Contains(t, e.getScope(stopped.ThreadId, "Build")["thread"].Value, "on node-3, spawned in main at build.star:12")

	stopped = e.runToStop("next", stopped)
	require.Equal(t, 1, stopped.ThreadId)
	require.Contains(t, stopped.Description, "ended")
	e.expectResult("8")
}

func TestFailureStopsWithLocalsAndTakesItsCourse(t *testing.T) {
	e, program := launchProgram(t, borrowCluster(t), `
def look_up(table, key):
    return table[key] # failure

def main():
    return join_thread(spawn_thread(look_up, {"a": 1}, "b"))
`)
	stopped := e.waitForStop()
	require.Equal(t, "exception", stopped.Reason)
	e.expectLine(stopped, program, "failure")
	require.Equal(t, `"b"`, e.getScope(stopped.ThreadId, "Locals")["key"].Value)
	information := callAdapter[dap.ExceptionInfoResponseBody](e, "exceptionInfo", object{"threadId": stopped.ThreadId})
	require.Contains(t, information.Description, `key "b" not in dict`)
	require.Contains(t, information.Details.StackTrace, "look_up at build.star:3")
	e.expectRefusal("exceptionInfo", object{"threadId": 1}, "not stopped at a failure")

	e.sendRequest("setExceptionBreakpoints", object{"filters": []string{}})
	e.sendRequest("continue", nil)
	require.Equal(t, "failed", e.waitForEnd().State)
	require.JSONEq(t, `{"exitCode": 1}`, string(e.waitForEvent("exited").Body))
	require.Contains(t, joinOutput(e.finish(), "stderr"), `key "b" not in dict`)
}

func TestFailedThreadRestartsFromCheckpoint(t *testing.T) {
	cluster := borrowCluster(t)
	// The command fails until its counter file has three lines.
	source := `
def count(path):
    run_command(["sh", "-c", "echo before >> " + path + ".before"])
    save_checkpoint()
    run_command(["sh", "-c", "echo >> " + path + "; test $(wc -l < " + path + ") -ge 3"])
    return run_command(["cat", path + ".before"]).stdout

def main():
    return join_thread(spawn_thread(count, "` + t.TempDir() + `/counter"))
`
	e, _ := launchProgram(t, cluster, source)
	stopped := e.waitForStop()
	e.sendRequest("restartFrame", object{"frameId": e.getStack(stopped.ThreadId)[0].Id})

	stopped = e.waitForStop()
	require.Equal(t, "restart", stopped.Reason)
	require.Equal(t, 5, e.getStack(stopped.ThreadId)[0].Line)
	e.sendRequest("continue", object{"threadId": stopped.ThreadId})

	stopped = e.waitForStop()
	require.Equal(t, "exception", stopped.Reason)
	require.Equal(t, 2, e.getSnapshot().Threads[1].Attempt)
	require.Contains(t, e.evaluateInThread(stopped.ThreadId, ":restart"), "when the build continues")
	e.expectResult(`"before\n"`)
}

func TestRestartFrameStopsAWaitingThreadAtItsEntry(t *testing.T) {
	cluster := borrowCluster(t)
	for name, statement := range map[string]string{"receive": "receive_message()", "command": `run_command(["sleep", "600"])`} {
		t.Run(name, func(t *testing.T) {
			e, _ := launchProgram(t, cluster, `
def wait_forever(parent):
    send_message(parent, "started")
    `+statement+`

def main():
    child = spawn_thread(wait_forever, get_current_thread())
    receive_message()
    sleep_ms(200)
    breakpoint()
    cancel_thread(child)
    return receive_message(timeout_ms = 0)
`)
			e.waitForStop()
			child := harness.WaitForCompleteSnapshot(t, e.Client).Threads[1].ID
			e.sendRequest("restartFrame", object{"frameId": e.getStack(child)[0].Id})
			stopped := e.waitForStop()
			require.Equal(t, "restart", stopped.Reason)
			require.Equal(t, child, stopped.ThreadId)
			require.Equal(t, 3, e.getStack(child)[0].Line)
			require.Equal(t, 10, e.getStack(1)[0].Line, "main has not run")

			e.sendRequest("next", object{"threadId": child})
			require.Equal(t, "step", e.waitForStop().Reason)
			e.expectResult("null")
		})
	}
}

func TestLogLinesPrecedeTheirStop(t *testing.T) {
	e, _ := launchProgram(t, borrowCluster(t), `
def chatter():
    while True:
        print("noise")
        sleep_ms(1)

def main():
    noise = spawn_thread(chatter)
    for index in range(10):
        print("line \x1b%d." % index)
        index += 1 # stop
    cancel_thread(noise)
    join_thread(noise, check = False)
`, "stop")
	stopped := e.waitForStop()
	for range 9 {
		stopped = e.runToStop("continue", stopped)
	}
	e.expectResult("null")
	messages, stopCount := e.finish(), 0
	for index, message := range messages {
		if message.Event == "stopped" {
			require.Contains(t, joinOutput(messages[:index], "stdout"), `[main] line \x1b`+string(rune('0'+stopCount))+".\n")
			stopCount++
		}
	}
	require.Equal(t, 10, stopCount)
}
