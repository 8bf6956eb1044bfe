package stops_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// Threads compute and move. One has no stack while it travels, which can span two stops, but has one during its much longer replay.
func TestMovedThreadStopsWithoutShowingEarlierValues(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = `
def run_worker():
    count = 0
    while count < 2000000:
        count += 1
    %s
    run_command(["true"], cpus = 4)
def main():
    breakpoint()
    while True: join_thread(spawn_thread(run_worker))
`
	for name, statement := range map[string]string{
		"move with an empty history": "pass",
		"move after a call":          "get_time_ms()",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pool := harness.StartPool(t, nil, make([][]string, 3))
			pool.Nodes[2].KillProcess()
			pool.Nodes[2].StartProcess("--slots", "4")
			pool.WaitUntilHealthy()
			s := e2e.LaunchProgram(t, pool.Client, fmt.Sprintf(source, statement), nil)
			s.RequireStop()
			lastValues, queuedCounts := map[int]int{}, map[int]int{}
			maxQueuedCount := 0
			for maxQueuedCount < 3 && len(lastValues) < 5 {
				s.ResumeBuild(1)
				time.Sleep(20 * time.Millisecond) // The sampling interval.
				s.TakeEvents("stopped")
				require.NoError(t, s.CallAdapter(s.Context, "pause", dapclient.Object{"threadId": 1}, nil))
				s.RequireStop()
				for _, thread := range s.RequireCompleteSnapshot(pool.Client).Threads {
					if len(thread.Frames) == 0 && lastValues[thread.ID] > 0 {
						require.Equal(t, "queued", thread.Activity)
						queuedCounts[thread.ID]++
						maxQueuedCount = max(maxQueuedCount, queuedCounts[thread.ID])
					} else if thread.Name == "run_worker" && len(thread.Frames) > 0 && thread.Frames[0].Line > dapclient.FindLine(source, "count = 0") {
						frames, err := s.GetStack(s.Context, thread.ID)
						require.NoError(t, err)
						text, err := s.EvaluateExpression(s.Context, frames[len(frames)-1].Id, "count")
						require.NoError(t, err)
						value := harness.DecodeJSON[int](t, text)
						require.GreaterOrEqual(t, value, lastValues[thread.ID], "count of thread %d on %s", thread.ID, thread.Node)
						lastValues[thread.ID] = value
					}
				}
			}
			require.Less(t, maxQueuedCount, 3, "stops without the stack of one thread")
		})
	}
}

// longReplaySource computes for at least 2 s, and so does its replay. The count keeps that long if the first run was starved.
// The message is its last call that completes.
const longReplaySource = `
def receive_text():
    text = receive_message()
    return text
def work(parent):
    count = 0
    while get_time_ms() < 2000 or count < 12000000:
        for _ in range(100000): count += 1
    save_checkpoint()
    print("counted", count, get_node())
    first = receive_text()
    print("received", first)
    second = receive_message()
    return second
def main():
    worker = spawn_thread(work, get_current_thread(), labels = {"os": "linux"})
    send_message(worker, "first")
    return join_thread(worker)
`

func startLongReplay(t *testing.T) (cluster *harness.Cluster, build, count string) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster = harness.StartCluster(t, 4, "--controllers", "1")
	build = cluster.SubmitProgram(longReplaySource)
	return cluster, build, waitForCount(cluster, build)
}

// waitForCount returns the thread's variable count, once the thread has received its first message.
func waitForCount(cluster *harness.Cluster, build string) string {
	return regexp.MustCompile(`counted (\d+)`).FindStringSubmatch(cluster.WaitForLog(build, "received first"))[1]
}

// runDebugger runs commands in the thread work, and leaves the build stopped.
func runDebugger(t *testing.T, cluster *harness.Cluster, build string, commands ...string) string {
	command := cluster.NewCommand("debug", "--attach", build)
	command.Stdin = strings.NewReader("thread 2\n" + strings.Join(commands, "\n") + "\ndetach stopped\n")
	return harness.RunCommand(t, command).RequireSuccess(t)
}

func requireWorkerLine(t *testing.T, snapshot dapclient.Snapshot, marker string) {
	t.Helper()
	require.Equal(t, dapclient.FindLine(longReplaySource, marker), e2e.FindThread(t, snapshot, "work").Frames[0].Line)
}

func TestStopIsCompleteDuringReplayToACheckpoint(t *testing.T) {
	cluster, build, count := startLongReplay(t)
	cluster.RunAllstop("restart", build, "2").RequireSuccess(t)
	snapshot := cluster.PauseBuild(build)
	require.Equal(t, 2, e2e.FindThread(t, snapshot, "work").Attempt)
	requireWorkerLine(t, snapshot, "save_checkpoint")
	harness.RequireInOrder(t, runDebugger(t, cluster, build, "print count", "next"), count, `print("counted"`)
}

// waitForRecoveredWorker returns the first complete stop that shows the thread work on another node than node.
func waitForRecoveredWorker(t *testing.T, cluster *harness.Cluster, build, node string) (snapshot dapclient.Snapshot) {
	harness.WaitUntil(t, "the stop is complete after the recovery", func() bool {
		cluster.RunAllstop("refresh", build).RequireSuccess(t)
		snapshot = cluster.InspectBuild(build)
		return snapshot.Complete && e2e.FindThread(t, snapshot, "work").Node != node
	})
	return snapshot
}

// No stop has seen the thread, so the log has only the stack of its last call.
func TestRecoveredThreadIsStoppedAfterItsLastCall(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	// No other node has the thread's label until the build is stopped, so the recovery cannot precede the pause.
	pool := harness.StartPool(t, nil, [][]string{{"--label", "role=worker"}, nil, nil, nil})
	cluster := pool.Client
	build := cluster.SubmitProgram(strings.Replace(longReplaySource, `{"os": "linux"}`, `{"role": "worker"}`, 1))
	count := waitForCount(cluster, build)
	pool.Nodes[0].KillProcess()
	pauseBuild(t, cluster, build)
	pool.AddNode("--label", "role=worker")
	snapshot := waitForRecoveredWorker(t, cluster, build, pool.Nodes[0].Name)
	requireWorkerLine(t, snapshot, `print("received"`)
	output := runDebugger(t, cluster, build, "print count", "print first", "reverse-next", "present", "thread 2", "next")
	harness.RequireInOrder(t, output, count, `"first"`, "[past]", "second = receive_message()")
}

func TestRecoveredThreadKeepsTheStackOfItsStop(t *testing.T) {
	cluster, build, count := startLongReplay(t)
	expected := e2e.FindThread(t, cluster.PauseBuild(build), "work")
	require.Contains(t, runDebugger(t, cluster, build, "print count"), count)
	cluster.KillMember(expected.Node)
	actual := e2e.FindThread(t, waitForRecoveredWorker(t, cluster, build, expected.Node), "work")
	actual.Node = expected.Node
	require.Equal(t, expected, actual)
	require.Equal(t, "receive", actual.Activity)
	require.Contains(t, runDebugger(t, cluster, build, "print count"), count)
}
