package stops_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/stop/epoch"
	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestStopIsCompleteWhileALargeMessageIsDecoded(t *testing.T) {
	checkPausesBesideDecoding(t, `
def main():
    records = {str(index): [index] for index in range(600000)}
    print("started")
    while True:
        send_message(get_current_thread(), records)
        records = receive_message()
`)
}

// Each attempt repeats the receipt of the first, since a send has followed it.
func TestStopIsCompleteWhileARepeatedLargeMessageIsDecoded(t *testing.T) {
	checkPausesBesideDecoding(t, `
def receive_records(parent):
    records = receive_message()
    send_message(parent, len(records))
    fail("transient failure")
def main():
    receiver = spawn_thread(receive_records, get_current_thread(), retries = 100)
    send_message(receiver, {index: [index] for index in range(1200000)})
    receive_message()
    print("started")
    receive_message()
`)
}

func checkPausesBesideDecoding(t *testing.T, source string) {
	harness.SkipUnlessLong(t)
	cluster := harness.StartCluster(t, 3)
	build := cluster.SubmitProgram(source)
	cluster.WaitForLog(build, "started")
	partialCount := 0
	for range 8 {
		time.Sleep(400 * time.Millisecond) // The sampling interval.
		var snapshot dapclient.Snapshot
		stall := harness.MeasureStall(func() {
			snapshot = harness.DecodeJSON[dapclient.Snapshot](t, cluster.RunAllstop("pause", build, "--json").RequireSuccess(t))
		})
		if !snapshot.Complete {
			partialCount++
			t.Logf("partial stop beside a stall of %v: %+v", stall, snapshot.Threads)
			// That is the least time that any node has for sending its report.
			require.Greater(t, stall, epoch.StopTimeout-epoch.ReportTimeout, "the stop is partial, and the host has not stalled")
		}
		cluster.RunAllstop("resume", build).RequireSuccess(t)
	}
	require.Less(t, partialCount, 8)
	knownbug.AllowFailure(t, "K35", 0, partialCount)
}
