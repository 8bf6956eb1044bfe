package stops_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// Each delivery round adds a hit, so only the budget ends the rounds. When they ran until the deadline, 40 to 70% of the stops were partial.
// A stall of the host can make any stop partial, so a few may be. The simulation, which has no such stalls, allows none.
func TestStopsAtABreakpointInAPipelineAreComplete(t *testing.T) {
	harness.SkipUnlessLong(t)
	s := e2e.LaunchProgram(t, harness.StartCluster(t, 4), `
def relay_messages(successor):
    while True:
        value = receive_message()
        if successor != None:
            send_message(successor, value)
        last_value = value  # break
def main():
    successor = None
    for index in range(400):
        successor = spawn_thread(relay_messages, successor, labels = {"os": ["linux", "windows", "linux", "macos"][index % 4]})
    sleep_ms(1500)
    while True:
        send_message(successor, 0)
        sleep_ms(20)
`, nil)
	partialCount := 0
	for range 30 {
		stopped := s.RequireStop()
		if !stopped.AllThreadsStopped {
			partialCount++
			t.Logf("partial stop: %+v", stopped.Timing)
		}
		require.NoError(t, s.ContinueBuild(s.Context, stopped.ThreadId))
	}
	require.LessOrEqual(t, partialCount, 3)
}
