package stops_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// The nodes die at once, so only a commit that precedes the stop keeps their hits.
func TestHitsOfALargeBuildAreNotRepeatedAfterARecovery(t *testing.T) {
	harness.SkipUnlessLong(t)
	const threadCount = 64
	cluster := harness.StartCluster(t, 33, "--controllers", "1")
	s := e2e.LaunchProgram(t, cluster, `
def work(parent):
    send_message(parent, None)
    receive_message()
    return 1  # break
def main():
    threads = [spawn_thread(work, get_current_thread()) for _ in range(64)]
    [receive_message() for _ in threads]
    [send_message(thread, None) for thread in threads]
    return len([join_thread(thread) for thread in threads])
`, nil)
	stopped := s.RequireStop()
	cluster.KillMember("node-20")
	cluster.KillMember("node-21")
	// A later revision of an epoch repeats its hits.
	hitCounts := map[ids.Epoch]int{stopped.Epoch: stopped.HitCount}
	for s.ResumeBuild(stopped.ThreadId); ; {
		event, err := s.WaitForEvent(s.Context, "stopped", "terminated")
		require.NoError(t, err)
		if event.Event == "terminated" {
			break
		}
		require.NoError(t, json.Unmarshal(event.Body, &stopped))
		_, isRevision := hitCounts[stopped.Epoch]
		if hitCounts[stopped.Epoch] = stopped.HitCount; !isRevision {
			s.ResumeBuild(stopped.ThreadId)
		}
	}
	totalCount := 0
	for _, count := range hitCounts {
		totalCount += count
	}
	require.Equal(t, threadCount, totalCount, hitCounts)
}
