package stops_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
)

// Threads compute and move until several stops have found one of them without a stack during its replay, or 30 have kept theirs.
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
			for maxQueuedCount < 3 && len(lastValues) < 30 {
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
			t.Run("stack during the replay", func(t *testing.T) { knownbug.ExpectFailure(t, "core-44", true, maxQueuedCount < 3) })
		})
	}
}

func TestStopIsCompleteDuringReplayToACheckpoint(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	build := cluster.SubmitProgram(`
def main():
    while get_time_ms() < 3000:
        for _ in range(100000): pass
    save_checkpoint()
    print("saved")
    receive_message()
`)
	cluster.WaitForLog(build, "saved")
	cluster.RunAllstop("restart", build, "1").RequireSuccess(t)
	// On a loaded host the pause may miss the replay.
	knownbug.AllowFailure(t, "core-40 and K32", true, harness.DecodeJSON[dapclient.Snapshot](t, cluster.RunAllstop("pause", build, "--json").RequireSuccess(t)).Complete)
}
