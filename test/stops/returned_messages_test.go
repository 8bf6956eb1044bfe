package stops_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// returnedMessagesProgram has a retry return 2 * 24 messages of 200 kB to a mailbox, most of which are spilled.
const returnedMessagesProgram = `
def collect(marker):
    if run_command(["mkdir", marker], check = False).exit_code == 0:
        for _ in range(48):
            receive_message()
        fail("first attempt")
    breakpoint()
    receive_message()
    breakpoint()
    if get_param("failing") == "collect":
        fail("second attempt")
    run_command(["mkdir", marker + "/stopped"])
    sleep_ms(1000000)

def send_all(collector):
    for index in range(24):
        send_message(collector, (index + 1, "x" * 200000))

def main():
    collector = spawn_thread(collect, get_param("marker"), retries = 1)
    [spawn_thread(send_all, collector) for _ in range(2)]
    if get_param("failing") == "main":
        wait_for_file(get_param("marker") + "/stopped")
        fail("main")
    join_thread(collector)
` + e2e.WaitForFileFunction

func TestReturnedMessagesArePendingAfterTheirSpill(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	for _, failingThread := range []string{"main", "collect"} {
		s := e2e.LaunchProgram(t, cluster, returnedMessagesProgram, map[string]string{"marker": filepath.Join(t.TempDir(), "marker"), "failing": failingThread})
		s.ResumeBuild(s.RequireStop().ThreadId) // The first attempt has failed.
		for _, expectedCount := range []int{48, 47, 47} {
			stopped := s.RequireStop()
			count, receivedCount := countReturnedMessages(t, s.RequireCompleteSnapshot(cluster))
			require.Equal(t, expectedCount, count)
			require.Equal(t, 48-expectedCount, receivedCount)
			s.ResumeBuild(stopped.ThreadId)
		}
		if failingThread == "collect" {
			s.ResumeBuild(s.RequireStop().ThreadId) // The join has failed.
		}
		count, receivedCount := countReturnedMessages(t, cluster.InspectBuild(s.RequireEnd().Build))
		require.LessOrEqual(t, receivedCount, 1)
		// The recording of a failed thread has the first 4 MiB.
		require.Equal(t, map[string]int{"main": 47, "collect": 21}[failingThread], count)
	}
}

// countReturnedMessages requires consecutive sequences for each sender. receivedCount is the number of messages before those.
func countReturnedMessages(t *testing.T, snapshot dapclient.Snapshot) (count, receivedCount int) {
	for index, message := range snapshot.Messages {
		require.True(t, strings.HasPrefix(message.Value, fmt.Sprintf("(%d, ", message.Sequence)), "message %d has the value %.20s", message.Sequence, message.Value)
		if index == 0 || snapshot.Messages[index-1].From != message.From {
			receivedCount += message.Sequence - 1
		} else {
			require.Equal(t, snapshot.Messages[index-1].Sequence+1, message.Sequence)
		}
	}
	count = len(snapshot.Messages)
	require.Equal(t, count, e2e.FindThread(t, snapshot, "collect").PendingCount)
	return count, receivedCount
}
