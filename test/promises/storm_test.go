package promises

import (
	"flag"
	"fmt"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/test/harness"
)

var stormCount = flag.Int("storms", 5, "number of storms of each kind")

// stormWaits maps each way to release a storm to the statement in which its threads wait.
var stormWaits = map[string]string{
	"message":        "receive_message()",
	"deadline":       "sleep_until_ms(receive_message())",
	"relative sleep": "sleep_ms(max(0, receive_message() - get_time_ms()))",
}

func TestStorms(t *testing.T) {
	checkStorms(t, harness.StartCluster(t, 12), false)
}

func TestCongestedStorms(t *testing.T) {
	pool := harness.StartCongestedPool(t, 18)
	pool.ExhaustPacketBudgets()
	checkStorms(t, pool.Client, true)
}

func checkStorms(t *testing.T, cluster *harness.Cluster, isCongested bool) {
	leadTimeMs := 200
	if isCongested {
		leadTimeMs = 500 // Congestion delays the messages that announce a deadline.
	}
	for name, wait := range stormWaits {
		t.Run(name, func(t *testing.T) {
			hitCounts := runStorms(t, cluster.WithTest(t), wait, leadTimeMs)
			t.Logf("%d storms took %d epochs, with these hits: %v", *stormCount, len(hitCounts), hitCounts)
			// A stall of the host can spread the hits of a round over more time than an epoch collects.
			assert.LessOrEqual(t, len(hitCounts), *stormCount+max(2, *stormCount/20))
		})
	}
}

// runStorms releases 200 threads at once in each round, and returns the number of hits in each epoch.
// Each hit must be reported exactly once, in an epoch with one event.
func runStorms(t *testing.T, cluster *harness.Cluster, wait string, leadTimeMs int) (hitCounts []int) {
	const threadCount = 200
	roundCount := *stormCount
	d := launchProgram(t, cluster, fmt.Sprintf(`
def work(parent):
    for round in range(%[2]d):
        send_message(parent, round)
        %[3]s
        value = round
def main():
    threads = [spawn_thread(work, get_current_thread()) for _ in range(%[1]d)]
    for _ in range(%[2]d):
        [receive_message() for _ in threads]
        deadline = get_time_ms() + %[4]d
        for thread in threads:
            send_message(thread, deadline)
`, threadCount, roundCount, wait, leadTimeMs), dap.SourceBreakpoint{Line: 6})
	var epoch ids.Epoch
	totals := map[int]int{}
	for total := 0; total < threadCount*roundCount; {
		stopped, _ := d.requireStop("breakpoint", 6)
		require.Greater(t, stopped.Epoch, epoch)
		epoch = stopped.Epoch
		hitCount := 0
		for _, thread := range d.readSnapshot().Threads {
			if thread.Hit {
				hitCount++
				totals[thread.ID]++
				assert.Equal(t, 6, thread.Frames[0].Line)
			}
		}
		assert.Equal(t, stopped.HitCount, hitCount)
		if total%threadCount == 0 && hitCount < threadCount {
			harness.RequireSplitCause(d.ctx, t, d.Client, stopped, wait != stormWaits["message"])
		}
		hitCounts = append(hitCounts, hitCount)
		if total += hitCount; total < threadCount*roundCount {
			require.NoError(t, d.ContinueBuild(d.ctx, stopped.ThreadId))
		} else {
			requireResult(t, d.requireEnd(stopped.ThreadId, 0), "null")
		}
	}
	for id, total := range totals {
		assert.Equal(t, roundCount, total, "hits of thread %d", id)
	}
	return hitCounts
}
