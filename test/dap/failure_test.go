package dap_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartFrameInThePastRestartsThread(t *testing.T) {
	e, program := launchProgram(t, borrowCluster(t), `
def main():
    value = 1 # first
    value += 1
    value += 1
    return value # last
`, "last")
	stopped := e.runToStop("stepBack", e.runToStop("stepBack", e.waitForStop()))
	e.sendRequest("restartFrame", object{"frameId": e.getStack(stopped.ThreadId)[0].Id})
	stopped = e.waitForStop()
	require.Equal(t, "restart", stopped.Reason)
	e.expectLine(stopped, program, "first")
}

func TestCommandScopeHasCommandThatHasJustFailed(t *testing.T) {
	e, _ := launchProgram(t, borrowCluster(t), `
def main():
    result = run_command(["sh", "-c", "exit 3"], check = False)
    run_command(["true"]) # failed
    return result.exit_code # succeeded
`, "failed", "succeeded")
	stopped := e.waitForStop()
	require.Contains(t, e.getScope(1, "Command")["argv"].Value, "exit 3")
	e.runToStop("continue", stopped)
	require.NotContains(t, e.getScope(1, "Command"), "argv")
}

func TestFailureAtReturnStopsBuild(t *testing.T) {
	e, _ := launchProgram(t, borrowCluster(t), `
def run_task(parent):
    if run_command(["mkdir", "`+t.TempDir()+`/marker"], check = False).exit_code == 0:
        send_message(parent, "first")
        fail("the first attempt fails")

def main():
    return join_thread(spawn_thread(run_task, get_current_thread(), retries = 1), check = False).error != None
`)
	stopped := e.waitForStop()
	e.sendRequest("continue", object{"threadId": stopped.ThreadId})
	stopped = e.waitForStop()
	require.Equal(t, "exception", stopped.Reason)
	require.Contains(t, stopped.Text, "diverged")
	require.Equal(t, "run_task", e.getStack(stopped.ThreadId)[0].Name)
	e.expectResult("true")
}
