package stops_test

import (
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestTimeAdvancesForAThreadThatRanThroughAStop(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	build := cluster.SubmitProgram(`
def count_equal_times():
    print("started")
    equal_count = 0
    for _ in range(200):
        start_ms = get_time_ms()
        sleep_ms(20)
        equal_count += int(get_time_ms() == start_ms)
    print("equal:", equal_count)
def main(): join_thread(spawn_thread(count_equal_times, labels = {"os": "macos"}))
`)
	cluster.WaitForLog(build, "started")
	cluster.SendSignal("node-3", syscall.SIGSTOP)
	cluster.RunAllstop("pause", build).RequireSuccess(t)
	pauseTime := time.Now()
	harness.WaitUntil(t, "the node has missed a second of the stop", func() bool { return time.Since(pauseTime) > time.Second })
	cluster.SendSignal("node-3", syscall.SIGCONT)
	cluster.WaitForCompleteStop(build)
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	match := regexp.MustCompile(`equal: (\d+)`).FindStringSubmatch(cluster.WaitForLog(build, "equal: "))
	require.NotNil(t, match)
	knownbug.AllowFailure(t, "core-15", "0", match[1])
}
