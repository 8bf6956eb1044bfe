package stops_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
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
	knownbug.AllowFailure(t, "K31", 63, stopped.HitCount)
}
