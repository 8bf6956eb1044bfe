package stops_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
)

// These tests saturate the host, so none is parallel.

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
		}
		require.NoError(t, s.ContinueBuild(s.Context, stopped.ThreadId))
	}
	knownbug.AllowFailure(t, "stop-rounds", 0, partialCount)
}

func TestStopIsCompleteWhileALargeMessageIsDecoded(t *testing.T) {
	harness.SkipUnlessLong(t)
	cluster := harness.StartCluster(t, 3)
	build := cluster.SubmitProgram(`
def main():
    records = {str(index): [index] for index in range(600000)}
    print("started")
    while True:
        send_message(get_current_thread(), records)
        records = receive_message()
`)
	cluster.WaitForLog(build, "started")
	var outcomes []bool
	for range 8 {
		time.Sleep(400 * time.Millisecond) // The sampling interval.
		outcomes = append(outcomes, harness.DecodeJSON[dapclient.Snapshot](t, cluster.RunAllstop("pause", build, "--json").RequireSuccess(t)).Complete)
		cluster.RunAllstop("resume", build).RequireSuccess(t)
	}
	knownbug.AllowFailure(t, "K24", false, slices.Contains(outcomes, false))
}
