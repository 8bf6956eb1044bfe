package stops_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// Threads of the same function wait on every node, but no message is on its way to them.
func TestStopByAWokenThreadWaitsForNoTimeout(t *testing.T) {
	const stopCount = 21
	s := e2e.LaunchProgram(t, harness.StartCluster(t, 5), `
def work(parent):
    send_message(parent, None)
    while receive_message():
        send_message(parent, None)  # break
def main():
    threads = [spawn_thread(work, get_current_thread()) for _ in range(10)]
    [receive_message() for _ in threads]
    for round in range(21):
        sleep_ms(5)
        send_message(threads[round % 10], True)
        receive_message()
    [send_message(thread, False) for thread in threads]
`, nil)
	var durations []time.Duration
	for range stopCount {
		stopped := s.RequireStop()
		require.Equal(t, 1, stopped.HitCount)
		durations = append(durations, time.Duration(stopped.Timing.PublishNs))
		s.ResumeBuild(stopped.ThreadId)
	}
	e2e.RequireResult(t, "null", s.RequireEnd())
	slices.Sort(durations)
	t.Logf("from the opening of an epoch to its publication: least %v, median %v, most %v", durations[0], durations[stopCount/2], durations[stopCount-1])
	// Load on the host can delay any stop, but only the coalescing timeout delays all.
	require.Positive(t, durations[0])
	require.Less(t, durations[0], 40*time.Millisecond)
}
