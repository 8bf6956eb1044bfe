package stops_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/stop/epoch"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
)

// Each delivery round adds a hit, so only the budget ends the rounds. When they ran until the deadline, 40 to 70% of the stops were partial.
// No round may begin in the half of the budget that the reports get, so a stop is partial only if a node has stalled for all of that half.
// The simulation, which has no such stalls, allows no partial stop.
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
	stallCount, roundCount := 0, 0
	for range 30 {
		stopped := s.RequireStop()
		roundCount += stopped.Timing.DeliveryRoundCount
		require.Less(t, time.Duration(stopped.Timing.LastRoundNs), epoch.CoalescingTimeout, "%+v", stopped.Timing)
		if !stopped.AllThreadsStopped {
			stallCount++
			t.Logf("partial stop: %+v", stopped.Timing)
			require.GreaterOrEqual(t, stopped.Time.Sub(time.Unix(0, stopped.Timing.OpenUnixNs)), epoch.StopTimeout)
		}
		require.NoError(t, s.ContinueBuild(s.Context, stopped.ThreadId))
	}
	require.Positive(t, roundCount)
	require.LessOrEqual(t, stallCount, 3)
	knownbug.AllowFailure(t, "K35", 0, stallCount)
}
