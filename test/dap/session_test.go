package dap_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

const twoStopProgram = `
def main():
    value = 1 # first
    print("between")
    value += 1 # second
    return value
`

func TestLaunchWithoutConfigurationUsesTemporaryCluster(t *testing.T) {
	t.Parallel()
	e, program := startEditor(t, "dape"), writeProgram(t, twoStopProgram)
	e.expectRefusal("launch", object{"program": writeProgram(t, "def main(:\n").path}, "build.star:1")

	// This is the order of a client that launches last.
	e.waitForEvent("initialized")
	e.sendRequest("setBreakpoints", object{"source": object{"path": program.path}, "breakpoints": []object{{"line": program.findLine("second")}}})
	e.sendRequest("configurationDone", nil)
	e.sendRequest("launch", object{"program": program.path, "nodes": 3})
	require.Contains(t, string(e.waitForEvent("breakpoint").Body), `"verified":true`)
	e.expectLine(e.waitForStop(), program, "second")
	e.expectResult("2")
	e.sendRequest("disconnect", nil)

	var names []string
	for _, event := range listEvents(e.finish(), "allstop/build", "stopped", "exited", "terminated") {
		names = append(names, event.Event)
	}
	require.Equal(t, []string{"allstop/build", "stopped", "allstop/build", "exited", "terminated"}, names)
}

func TestEndOfSessionKillsOrReleasesBuild(t *testing.T) {
	cluster := borrowCluster(t)
	for _, testCase := range []struct {
		isLaunched    bool
		command       string
		arguments     object
		expectedState string
	}{
		{true, "disconnect", nil, "cancelled"},
		{true, "disconnect", object{"terminateDebuggee": false}, "succeeded"},
		{true, "disconnect", object{"suspendDebuggee": true}, "stopped"},
		{true, "terminate", nil, "cancelled"},
		{false, "disconnect", nil, "succeeded"},
		{false, "disconnect", object{"terminateDebuggee": true}, "cancelled"},
		{false, "terminate", nil, "cancelled"},
	} {
		e, _ := launchProgram(t, cluster, twoStopProgram, "first", "second")
		build := e.getBuildID()
		e.waitForStop()
		if !testCase.isLaunched {
			launcher := e
			e = attachEditor(t, cluster, "", build)
			launcher.sendRequest("disconnect", object{"terminateDebuggee": false})
			launcher.finish()
		}
		e.sendRequest(testCase.command, testCase.arguments)
		e.finish()
		if testCase.expectedState == "stopped" {
			require.True(t, cluster.InspectBuild(build).Threads[0].Hit)
		} else {
			require.Equal(t, testCase.expectedState, cluster.WaitForBuild(build).State, "%+v", testCase)
		}
	}
}

func TestSessionsShareEpochsAndOwnBreakpoints(t *testing.T) {
	cluster := borrowCluster(t)
	first, program := launchProgram(t, cluster, twoStopProgram, "first")
	build, stopped := first.getBuildID(), first.waitForStop()
	second := attachEditor(t, cluster, "", build)
	require.Equal(t, stopped.Epoch, second.waitForStop().Epoch)
	second.setBreakpoints(program, "second")

	require.Empty(t, first.runToStop("continue", stopped).HitBreakpointIds)
	require.Equal(t, []int{1}, second.waitForStop().HitBreakpointIds)
	require.Equal(t, cluster.InspectBuild(build), second.getSnapshot())
	second.expectResult("2")
	require.Equal(t, "succeeded", first.waitForEnd().State)
}

func TestSessionSurvivesCoordinatorFailover(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4, "--controllers", "3")
	e, program := launchProgram(t, cluster, twoStopProgram, "first", "second")
	stopped := e.waitForStop()
	before := e.getSnapshot()
	// This returns once Raft has the debug state, which includes the stop. A successor renumbers a stop that was not saved.
	e.setBreakpoints(program, "first", "second")

	listing := harness.DecodeJSON[struct {
		Builds []struct{ Coordinator string }
	}](t, cluster.RunAllstop("ps", "--json").RequireSuccess(t))
	cluster.KillMember(listing.Builds[0].Coordinator)
	e.waitForOutput("Reconnected")
	require.Equal(t, before, cluster.InspectBuild(before.Build))
	require.Equal(t, "3", e.evaluateInThread(1, "1 + 2"))

	e.expectLine(e.runToStop("continue", stopped), program, "second")
	e.expectResult("2")
	require.Len(t, listEvents(e.finish(), "stopped", "allstop/revision"), 2)
	require.Equal(t, "[main] between\n", joinOutput(e.finish(), "stdout"))
}

// stopWithRemoteThread stops in main, on a linux node, while thread "remote" waits on node-3.
func stopWithRemoteThread(t *testing.T, cluster *harness.Cluster) (e *editor, build string, remote dapclient.Thread) {
	e, _ = launchProgram(t, cluster, `
def answer(parent):
    send_message(parent, "ready")
    return receive_message()

def lead():
    remote = spawn_thread(answer, get_current_thread(), name = "remote", labels = {"os": "macos"})
    receive_message()
    value = 5 # first
    send_message(remote, value) # second
    return join_thread(remote)

def main():
    return join_thread(spawn_thread(lead, labels = {"os": "linux"}))
`, "first", "second")
	build = e.getBuildID()
	e.waitForStop()
	for _, thread := range harness.WaitForCompleteSnapshot(t, e.Client).Threads {
		if thread.Name == "remote" {
			remote = thread
		}
	}
	return e, build, remote
}

func TestPartialStopSuitsEachEditor(t *testing.T) {
	cluster := startCluster(t)
	launcher, build, remote := stopWithRemoteThread(t, cluster)
	vscode := attachEditor(t, cluster, "vscode", build)
	require.True(t, vscode.waitForStop().Complete)
	cluster.KillMember(remote.Node)
	require.False(t, vscode.waitForStop().Complete, "a revision repeats the stop for a known editor")
	launcher.waitForEvent("invalidated")
	for !strings.Contains(launcher.evaluateInThread(1, ":threads remote"), "lost") {
		launcher.waitForEvent("allstop/revision")
	}
	var notStopped []string
	for _, thread := range launcher.getSnapshot().Threads {
		if thread.State != "stopped" {
			notStopped = append(notStopped, fmt.Sprint("continued ", thread.ID))
		}
	}
	correction := "stopped all, stackTrace, " + strings.Join(notStopped, ", ")
	for clientID, expected := range map[string]string{
		"":       "stopped one, stackTrace",
		"hx":     "stopped one, stackTrace",
		"vscode": correction,
		"zed":    correction,
		"dape":   correction + ", stopped one",
		"neovim": "thread started, " + correction + ", stopped one",
	} {
		e := attachEditor(t, cluster, clientID, build)
		require.False(t, e.waitForStop().Complete)
		require.Contains(t, fmt.Sprint(e.listThreads()), "[lost] remote")
		stack := e.getStack(remote.ID)
		require.Len(t, stack, 1)
		require.Equal(t, "label", stack[0].PresentationHint)
		e.expectRefusal("next", object{"threadId": remote.ID}, "lost")
		require.Equal(t, expected, describeStopSequence(e.finish()), "clientID %q", clientID)
	}

	// A stackTrace request that precedes the thread list must not use up the correction.
	e := attachEditor(t, cluster, "vscode", build)
	e.waitForStop()
	e.getStack(remote.ID)
	e.listThreads()
	e.getStack(remote.ID)
	require.Equal(t, correction+strings.TrimPrefix(correction, "stopped all"), describeStopSequence(e.finish()))

	require.Empty(t, launcher.TakeEvents("stopped"), "a revision is no new stop for an unknown editor")

	// No other node has the labels of the lost thread.
	launcher.waitForOutput("The build is waiting")
}

func describeStopSequence(messages []message) string {
	var steps []string
	for _, message := range messages {
		switch {
		case message.Command == "stackTrace":
			steps = append(steps, "stackTrace")
		case message.Event == "thread":
			steps = append(steps, "thread "+message.Body.Reason)
		case message.Event == "continued":
			steps = append(steps, fmt.Sprint("continued ", message.Body.ThreadID))
		case message.Event == "stopped" && *message.Body.AllThreadsStopped:
			steps = append(steps, "stopped all")
		case message.Event == "stopped":
			steps = append(steps, "stopped one")
		}
	}
	return strings.Join(steps, ", ")
}

func TestRefreshAdmitsLateNode(t *testing.T) {
	cluster := startCluster(t)
	e, _, remote := stopWithRemoteThread(t, cluster)
	cluster.SendSignal(remote.Node, syscall.SIGSTOP)
	e.sendRequest("continue", nil)
	stopped := e.waitForStop()
	cluster.SendSignal(remote.Node, syscall.SIGCONT)
	require.False(t, stopped.Complete)
	require.False(t, stopped.AllThreadsStopped)
	require.Equal(t, 5, e.evaluateInteger(stopped.ThreadId, "value"))

	harness.WaitUntil(t, "the stop is complete", func() bool {
		e.evaluateInThread(stopped.ThreadId, ":refresh")
		return !strings.Contains(fmt.Sprint(e.listThreads()), "] remote")
	})
	require.Equal(t, "answer", e.getStack(remote.ID)[0].Name)
	e.expectResult("5")
}
