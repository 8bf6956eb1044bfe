package stops_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestStormThatATreeWakesIsOneEpoch(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	s := e2e.LaunchProgram(t, harness.StartCluster(t, 6), `
def run_worker():
    for child in receive_message():
        send_message(child[0], child[1])
    return 1  # break
def main():
    subtrees = [(spawn_thread(run_worker), []) for _ in range(32)]
    for _ in range(5):
        subtrees = [(spawn_thread(run_worker), subtrees[index:index + 2]) for index in range(0, len(subtrees), 2)]
    sleep_ms(500)
    send_message(subtrees[0][0], subtrees[0][1])
    receive_message()
`, nil)
	stopped := s.RequireStop()
	require.Equal(t, "breakpoint", stopped.Reason)
	require.Equal(t, 63, stopped.HitCount, "%+v", stopped.Timing)
}

// The first hit is that of a thread that no message has woken, so no node waits for a marker. A late marker has the same effect.
func TestStormWithoutAMarkerIsOneEpoch(t *testing.T) {
	s := e2e.LaunchProgram(t, harness.StartCluster(t, 4), `
def run_worker(peers, parent, payload):
    if parent:
        send_message(parent, None)
        receive_message()
    for peer in peers:
        send_message(peer, payload)
    return 1  # break
def main():
    peers = [spawn_thread(run_worker, [], get_current_thread(), None) for _ in range(3)]
    [receive_message() for _ in peers]
    sleep_ms(10)
    run_worker(peers, None, "x" * 300000)
`, nil)
	stopped := s.RequireStop()
	require.Equal(t, 4, stopped.HitCount, "%+v", stopped.Timing)
}
