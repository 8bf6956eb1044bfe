package stops_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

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
	require.NotContains(t, outcomes, false)
}
