package dap_test

import (
	"strconv"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

const roundProgram = `
def main():
    for round in range(1000):
        value = round # first
        value = None # second
`

// inspectAndResume sends three inspections and resumeCommand before it reads an answer. The inspections
// must describe the line of marker in round.
func (e *editor) inspectAndResume(program program, marker string, round int, resumeCommand string) {
	e.t.Helper()
	thread := object{"threadId": 1}
	stackRequest, snapshotRequest := e.SendRequest("stackTrace", thread), e.SendRequest("allstop/snapshot", nil)
	valueRequest, resumeRequest := e.SendRequest("evaluate", object{"expression": "round"}), e.SendRequest(resumeCommand, thread)
	var stack dap.StackTraceResponseBody
	var snapshot dapclient.Snapshot
	var value dap.EvaluateResponseBody
	require.NoError(e.t, stackRequest.WaitForResponse(e.ctx, &stack))
	require.NoError(e.t, snapshotRequest.WaitForResponse(e.ctx, &snapshot))
	require.NoError(e.t, valueRequest.WaitForResponse(e.ctx, &value))
	require.NoError(e.t, resumeRequest.WaitForResponse(e.ctx, nil))
	require.Equal(e.t, program.findLine(marker), stack.StackFrames[0].Line)
	require.Equal(e.t, program.findLine(marker), snapshot.Threads[0].Frames[0].Line)
	require.Equal(e.t, strconv.Itoa(round), value.Result)
}

func TestResumeWaitsForEarlierInspections(t *testing.T) {
	e, program := launchProgram(t, borrowCluster(t), roundProgram, "first")
	for round := range 20 {
		e.waitForStop()
		e.inspectAndResume(program, "first", round, "next")
		e.waitForStop()
		e.inspectAndResume(program, "second", round, "continue")
	}
}

// The coordinator dies before Raft holds the stop, so its successor renumbers it.
func TestRequestsSurviveFailoverRightAfterStopped(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ marker, command, nextMarker, nextRound string }{
		{"first", "next", "second", "0"},
		{"second", "continue", "first", "1"},
	} {
		t.Run(testCase.command, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartPool(t, nil, make([][]string, 3))
			e, program := startEditor(t, ""), writeProgram(t, roundProgram)
			e.sendRequest("launch", object{"program": program.path, "config": cluster.Client.ConfigPath})
			e.setBreakpoints(program, "first")
			coordinator := cluster.GetCoordinator(e.getBuildID())
			e.sendRequest("configurationDone", nil)
			stopped, stopCount := e.waitForStop(), 2
			if testCase.marker == "second" {
				e.runToStop("next", stopped)
				stopCount++
			}
			coordinator.KillProcess()
			e.inspectAndResume(program, testCase.marker, 0, testCase.command)

			e.expectLine(e.waitForStop(), program, testCase.nextMarker)
			require.Equal(t, testCase.nextRound, e.evaluateInThread(1, "round"))
			require.Len(t, listEvents(e.finish(), "stopped"), stopCount)
		})
	}
}
