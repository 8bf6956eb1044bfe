package stops_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// stepThread returns the stop that follows the request command.
func stepThread(t *testing.T, s e2e.Session, command string, threadID int) dapclient.Stopped {
	t.Helper()
	require.NoError(t, s.CallAdapter(s.Context, command, dapclient.Object{"threadId": threadID}, nil))
	return s.RequireStop()
}

func requireLine(t *testing.T, s e2e.Session, threadID, expectedLine int) {
	t.Helper()
	frames, err := s.GetStack(s.Context, threadID)
	require.NoError(t, err)
	require.Equal(t, expectedLine, frames[0].Line)
}

func launchLongTest(t *testing.T, source string) e2e.Session {
	harness.SkipUnlessLong(t)
	t.Parallel()
	return e2e.LaunchProgram(t, harness.BorrowCluster(t), source, nil)
}

func TestSteppingThreadSeesItsOwnEnvelopes(t *testing.T) {
	s := launchLongTest(t, `
def run_task():
    send_message(get_current_thread(), "own")  # break
    send_message(get_current_thread(), receive_message(timeout_ms = 0))
    if receive_message(timeout_ms = 0) == "own":
        cancel_thread(get_current_thread())
    return "not cancelled"
def main(): return join_thread(spawn_thread(run_task), check = False).value or "cancelled"
`)
	stopped := s.RequireStop()
	for stopped.ThreadId != 1 {
		stopped = stepThread(t, s, "next", stopped.ThreadId)
	}
	s.ResumeBuild(1)
	e2e.RequireResult(t, `"cancelled"`, s.RequireEnd())
}

func TestStepOverAPollingLoopEnds(t *testing.T) {
	const source = `
def poll_message():
    spawn_thread(send_answer, get_current_thread())
    while receive_message(timeout_ms = 0) == None: pass
def poll_clock():
    end_ms = get_time_ms() + 100
    while get_time_ms() < end_ms: pass
def send_answer(parent): send_message(parent, 1)
def main():
    poll_message()  # break
    poll_clock()
    return 1  # end
`
	s := launchLongTest(t, source)
	s.RequireStop()
	stepThread(t, s, "next", 1)
	stepThread(t, s, "next", 1)
	requireLine(t, s, 1, dapclient.FindLine(source, "# end"))
}

func TestStepIntoAChildThatNeverStartsEnds(t *testing.T) {
	s := launchLongTest(t, `
def run_child(): pass
def main():
    join_thread(spawn_thread(run_child, labels = {"os": "plan9"}), check = False)  # break
    receive_message()
`)
	s.RequireStop()
	require.NoError(t, s.CallAdapter(s.Context, "setExceptionBreakpoints", dapclient.Object{"filters": []string{}}, nil))
	require.Contains(t, stepThread(t, s, "stepIn", 1).Description, "ended")
}

func TestStepFollowsAThreadToALargerNode(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = `
def link_program():
    result = run_command(["true"], cpus = 4)
    return result.exit_code
def run_worker():
    exit_code = link_program()  # break
    return exit_code  # end
def main():
    while True: join_thread(spawn_thread(run_worker))
`
	pool := harness.StartPool(t, nil, make([][]string, 3))
	pool.Nodes[2].KillProcess()
	pool.Nodes[2].StartProcess("--slots", "4")
	pool.WaitUntilHealthy()
	s := e2e.LaunchProgram(t, pool.Client, source, nil)
	threadID := s.RequireStop().ThreadId
	for e2e.FindThread(t, s.RequireSnapshot(), "run_worker").Node == pool.Nodes[2].Name {
		s.ResumeBuild(threadID)
		threadID = s.RequireStop().ThreadId
	}
	stopped := stepThread(t, s, "next", threadID)
	require.Equal(t, "step", stopped.Reason, stopped.Text)
	requireLine(t, s, threadID, dapclient.FindLine(source, "# end"))
}

func TestStepOfADrainedThreadNeverGoesBack(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = `
def run_worker():
    print("started")
    count = 1
    count += 1
    sleep_ms(3000)
    return count  # end
def main(): return join_thread(spawn_thread(run_worker))
`
	cluster := harness.StartCluster(t, 5)
	s := e2e.LaunchProgram(t, cluster, source, nil)
	var worker dapclient.Thread
	harness.WaitUntil(t, "the worker is stopped in its sleep", func() bool {
		stepThread(t, s, "pause", 1)
		threads := s.RequireCompleteSnapshot(cluster).Threads
		if worker = threads[len(threads)-1]; worker.Activity != "sleep" {
			s.ResumeBuild(1)
		}
		return worker.Activity == "sleep"
	})
	cluster.RunAllstop("drain", worker.Node, "--detach").RequireSuccess(t)
	if stopped := stepThread(t, s, "next", worker.ID); stopped.Reason == "step" {
		requireLine(t, s, worker.ID, dapclient.FindLine(source, "# end"))
	} else {
		require.Contains(t, stopped.Description, "the step was cancelled")
	}
}

func TestStopNeverSeparatesALargeMessageFromItsAssignment(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	s := e2e.LaunchProgram(t, cluster, `
def send_lists(parent):
    value, sent = list(range(50000)), [0]
    while True:
        sent[0] += send_message(parent, value) or 1
def main():
    spawn_thread(send_lists, get_current_thread())
    received = [0]
    breakpoint()
    while True:
        received[0] += len(receive_message()) // 50000
`, nil)
	readCount := func(threadID int, expression string) int {
		frames, err := s.GetStack(s.Context, threadID)
		require.NoError(t, err)
		text, err := s.EvaluateExpression(s.Context, frames[0].Id, expression)
		require.NoError(t, err)
		count, err := strconv.Atoi(text)
		require.NoError(t, err)
		return count
	}
	s.RequireStop()
	for checkedCount := 0; checkedCount < 20; {
		s.ResumeBuild(1)
		stepThread(t, s, "pause", 1)
		if snapshot := s.RequireCompleteSnapshot(cluster); len(snapshot.Messages) > 0 {
			checkedCount++
			require.Equal(t, snapshot.Messages[0].Sequence-1, readCount(1, "received[0]"))
			require.Equal(t, snapshot.Messages[len(snapshot.Messages)-1].Sequence, readCount(2, "sent[0]"))
		}
	}
}

func TestRefreshShowsARecoveredThreadAtItsHit(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = `
def run_worker():
    print("started")
    count = 0
    for number in range(1000): count += 1
    return count  # break
def main(): return join_thread(spawn_thread(run_worker, labels = {"os": "linux"}))
`
	cluster := harness.StartCluster(t, 6)
	s := e2e.LaunchProgram(t, cluster, source, nil)
	threadID := s.RequireStop().ThreadId
	before := s.RequireCompleteSnapshot(cluster)
	frames, err := s.GetStack(s.Context, threadID)
	require.NoError(t, err)
	_, err = s.EvaluateExpression(s.Context, frames[0].Id, "count")
	require.NoError(t, err)
	cluster.KillMember(e2e.FindThread(t, before, "run_worker").Node)
	harness.WaitUntil(t, "the stop has a new revision", func() bool { return cluster.InspectBuild(before.Build).Revision > before.Revision })
	after := cluster.WaitForCompleteStop(before.Build)
	worker := e2e.FindThread(t, after, "run_worker")
	require.Equal(t, before.Epoch, after.Epoch)
	require.True(t, worker.Hit)
	require.Equal(t, dapclient.FindLine(source, "# break"), worker.Frames[0].Line)
	cluster.RunAllstop("resume", before.Build).RequireSuccess(t)
	e2e.RequireResult(t, "1000", cluster.WaitForBuild(before.Build))
}

func TestRestartFrameRunsNoOtherThread(t *testing.T) {
	s := launchLongTest(t, `
def run_counter():
    count = 0
    while True: count += 1
def main():
    spawn_thread(run_counter)
    read_artifact(write_artifact("x" * 100000))
    save_checkpoint()
    run_command(["sleep", "100"], timeout_ms = 300)
`)
	readTopFrameID := func(threadID int) int {
		frames, err := s.GetStack(s.Context, threadID)
		require.NoError(t, err)
		return frames[0].Id
	}
	readCount := func() string {
		harness.WaitForCompleteSnapshot(t, s.Client)
		s.TakeEvents("stopped")
		count, err := s.EvaluateExpression(s.Context, readTopFrameID(2), "count")
		require.NoError(t, err)
		return count
	}
	require.Equal(t, "exception", s.RequireStop().Reason)
	expected := readCount()
	require.NoError(t, s.CallAdapter(s.Context, "restartFrame", dapclient.Object{"frameId": readTopFrameID(1)}, nil))
	s.RequireStop()
	require.Equal(t, expected, readCount())
}
