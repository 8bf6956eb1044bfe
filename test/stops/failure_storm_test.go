package stops_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// No thread can reach a breakpoint, so only the reason of the first hit makes the nodes wait for the others.
func TestStormOfFailuresIsOneEpoch(t *testing.T) {
	const threadCount = 200
	s := e2e.LaunchProgram(t, harness.StartCluster(t, 4), `
def run_worker(parent):
    send_message(parent, None)
    sleep_until_ms(receive_message())
    [None for _ in range(200)]
    fail("expected failure")
def main():
    threads = [spawn_thread(run_worker, get_current_thread()) for _ in range(200)]
    [receive_message() for _ in threads]
    deadline = get_time_ms() + 700
    [send_message(thread, deadline) for thread in threads]
    receive_message()
`, nil)
	stopped := s.RequireStop()
	require.Equal(t, "exception", stopped.Reason)
	if stopped.HitCount < threadCount {
		harness.RequireSplitCause(s.Context, t, s.Client, stopped, true)
	}
}
