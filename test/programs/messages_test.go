package programs_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The messages exceed the backlog at which a link closes, and the coordinator's cache.
func TestHugeMailboxCanBeInspected(t *testing.T) {
	harness.SkipUnlessLong(t)
	cluster := harness.StartCluster(t, 3)
	build := cluster.SubmitProgram(`
def fill(parent):
    for _ in range(3):
        send_message(parent, "x" * 1000000)
def main():
    for _ in range(7):
        for thread in [spawn_thread(fill, get_current_thread()) for _ in range(10)]:
            join_thread(thread)
    print("filled")
    sleep_ms(3600000)
`)
	cluster.WaitForLog(build, "filled")
	cluster.RunAllstop("pause", build).RequireSuccess(t)
	harness.WaitUntil(t, "main is stopped", func() bool {
		return strings.Contains(cluster.RunAllstop("refresh", build).RequireSuccess(t), "1 sleep")
	})
	messages := cluster.InspectBuild(build).Messages
	require.Len(t, messages, 210)
	for index, message := range messages {
		require.EqualValues(t, index%3+1, message.Sequence)
		require.Len(t, message.Value, 1000002)
	}
}
