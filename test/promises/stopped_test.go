package promises

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

var (
	stopCount     = flag.Int("stops", 40, "number of stops in TestRequestsRightAfterStopped")
	failoverCount = flag.Int("failovers", 4, "number of failovers in TestFailoverRightAfterStopped")
)

// The idle threads make the snapshot large, which widens the time between the stopped event and its arrival.
// Each round adds a thread, so that an answer from another stop differs.
const (
	breakpointLine  = 11
	idleThreadCount = 3000
	roundsProgram   = `
def idle(parent):
    send_message(parent, None)
    receive_message()
def main():
    threads = [spawn_thread(idle, get_current_thread()) for _ in range(%d)]
    [receive_message() for _ in threads]
    for round in range(1000000):
        spawn_thread(idle, get_current_thread(), name = "round-%%d" %% round)
        receive_message()
        value = round
        value = None
`
)

func launchRounds(t *testing.T, cluster *harness.Cluster) debugger {
	return launchProgram(t, cluster, fmt.Sprintf(roundsProgram, idleThreadCount), dap.SourceBreakpoint{Line: breakpointLine})
}

// TestRequestsRightAfterStopped sends each kind of request as the first after a stopped event.
func TestRequestsRightAfterStopped(t *testing.T) {
	d := launchRounds(t, harness.StartCluster(t, 4))
	for round := range *stopCount {
		stopped, err := d.WaitForStop(d.ctx)
		require.NoError(t, err)
		require.Equal(t, []any{"breakpoint", 1}, []any{stopped.Reason, stopped.HitCount})
		switch round % 5 {
		case 0:
			require.Empty(t, d.sendPipelinedRequests(stopped, round, "threads", "stackTrace", "allstop/snapshot", "continue"))
			continue
		case 1:
			d.requireLocal(stopped.ThreadId, breakpointLine, "round", fmt.Sprint(round))
		case 2:
			d.sendRequest("next", object{"threadId": stopped.ThreadId})
			d.requireStop("step", breakpointLine+1)
			d.requireLocal(stopped.ThreadId, breakpointLine+1, "value", fmt.Sprint(round))
		case 3:
			require.Empty(t, d.sendPipelinedRequests(stopped, round, "allstop/snapshot"))
		}
		require.NoError(t, d.ContinueBuild(d.ctx, stopped.ThreadId))
	}
}

// TestFailoverRightAfterStopped kills the coordinator as soon as stopped arrives. Each answer must be from
// that stop, and continue and next must take effect exactly if they succeed.
func TestFailoverRightAfterStopped(t *testing.T) {
	pool := harness.StartPool(t, nil, make([][]string, 4))
	d := launchRounds(t, pool.Client)
	build := d.readEvent("allstop/build")["build"].(string)
	coordinator, round := pool.GetCoordinator(build), 0
	for failoverIndex := range *failoverCount {
		stopped, err := d.WaitForStop(d.ctx)
		// The promise is for complete stops. A node that has missed the deadline may have run, so its stop has no equal.
		for ; err == nil && !stopped.Complete; round++ {
			require.NoError(t, d.ContinueBuild(d.ctx, stopped.ThreadId))
			stopped, err = d.WaitForStop(d.ctx)
		}
		require.NoError(t, err)
		coordinator.KillProcess()
		command := []string{"continue", "next"}[failoverIndex%2]
		refusals := d.sendPipelinedRequests(stopped, round, "threads", "stackTrace", "allstop/snapshot", command)
		assert.Empty(t, refusals)
		coordinator.StartProcess()
		pool.WaitUntilHealthy()
		harness.WaitUntil(t, "the build is stopped", func() bool { return pool.Client.RunAllstop("inspect", build).ExitCode == 0 })
		coordinator = pool.GetCoordinator(build)
		epoch, line := pool.Client.InspectBuild(build).Epoch, breakpointLine
		t.Logf("epoch %d became %d, with the refusals %v", stopped.Epoch, epoch, refusals)
		for stopped.Epoch != epoch {
			stopped, err = d.WaitForStop(d.ctx)
			require.NoError(t, err)
		}
		if refusals[command] == nil && command == "continue" {
			round++
		} else if refusals[command] == nil {
			line++
		}
		d.requireLocal(stopped.ThreadId, line, "round", fmt.Sprint(round))
		require.NoError(t, d.ContinueBuild(d.ctx, stopped.ThreadId))
		round++
	}
}

// sendPipelinedRequests sends all commands before it reads an answer. It checks the answers against the
// breakpoint of round, and returns the errors by command.
func (d debugger) sendPipelinedRequests(stopped dapclient.Stopped, round int, commands ...string) map[string]error {
	var requests []dapclient.Pending
	for _, command := range commands {
		requests = append(requests, d.SendRequest(command, object{"threadId": stopped.ThreadId}))
	}
	refusals, threadCount := map[string]error{}, 1+idleThreadCount+round+1
	for index, command := range commands {
		var threads dap.ThreadsResponseBody
		var stack dap.StackTraceResponseBody
		var snapshot dapclient.Snapshot
		bodies := map[string]any{"threads": &threads, "stackTrace": &stack, "allstop/snapshot": &snapshot}
		switch err := requests[index].WaitForResponse(d.ctx, bodies[command]); {
		case err != nil:
			refusals[command] = err
		case command == "threads":
			require.Equal(d.t, threadCount, len(threads.Threads))
		case command == "stackTrace":
			require.Equal(d.t, breakpointLine, stack.StackFrames[0].Line)
		case command == "allstop/snapshot":
			require.Equal(d.t, []any{threadCount, true}, []any{len(snapshot.Threads), findThread(snapshot, "main").Hit})
		}
	}
	return refusals
}

// requireLocal checks the line and one variable of the innermost frame of a thread.
func (d debugger) requireLocal(threadID, line int, name, expected string) {
	d.t.Helper()
	frames, err := d.GetStack(d.ctx, threadID)
	require.NoError(d.t, err)
	variables, err := d.GetScope(d.ctx, frames[0].Id, "Locals")
	require.NoError(d.t, err)
	index := slices.IndexFunc(variables, func(variable dap.Variable) bool { return variable.Name == name })
	require.GreaterOrEqual(d.t, index, 0, "%s is not in %v", name, variables)
	require.Equal(d.t, []any{line, expected}, []any{frames[0].Line, variables[index].Value})
}
