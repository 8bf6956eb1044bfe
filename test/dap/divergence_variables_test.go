package dap_test

import (
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestDivergenceAtReturnHasVariables(t *testing.T) {
	harness.SkipUnlessLong(t)
	e, _ := launchProgram(t, borrowCluster(t), `
def run_task(parent):
    values = [1, 2]
    if run_command(["mkdir", "`+t.TempDir()+`/marker"], check = False).exit_code == 0:
        send_message(parent, "first")
        fail("the first attempt fails")

def main():
    join_thread(spawn_thread(run_task, get_current_thread(), retries = 1), check = False)
`)
	e.sendRequest("continue", object{"threadId": e.waitForStop().ThreadId})
	stopped := e.waitForStop()
	require.Contains(t, stopped.Text, "diverged")
	var response dap.EvaluateResponseBody
	err := e.CallAdapter(e.ctx, "evaluate", object{"frameId": e.getStack(stopped.ThreadId)[0].Id, "expression": "values"}, &response)
	actual := response.Result
	if err != nil {
		actual = err.Error()
	}
	require.Equal(t, "[1, 2]", actual)
}
