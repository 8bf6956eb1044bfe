package stops_test

import (
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestNodeThatResumesLateReadsNoStaleClock(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	pausedPath := filepath.Join(t.TempDir(), "paused")
	build := cluster.SubmitProgram(e2e.WaitForFileFunction+`
def measure_lag():
    print("started")
    lags_ms = [receive_message() - get_time_ms() for _ in range(3)]
    print("lag:", max(lags_ms))
def send_times():
    receiver = spawn_thread(measure_lag, labels = {"os": "macos"})
    wait_for_file(get_param("paused_path"))
    for _ in range(3):
        sleep_ms(1200)
        send_message(receiver, get_time_ms())
    join_thread(receiver)
def main(): join_thread(spawn_thread(send_times, labels = {"os": "windows"}))
`, "paused_path="+pausedPath)
	cluster.WaitForLog(build, "started")
	if !harness.DecodeJSON[dapclient.Snapshot](t, cluster.RunAllstop("pause", build, "--json").RequireSuccess(t)).Complete {
		t.Skip("the stop is partial, so the sender's readings may lead the build clock")
	}
	e2e.CreateFile(t, pausedPath)
	cluster.SendSignal("node-3", syscall.SIGSTOP)
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	resumeTime := time.Now()
	harness.WaitUntil(t, "the directive to run is 1.4 s old", func() bool { return time.Since(resumeTime) > 1400*time.Millisecond })
	cluster.SendSignal("node-3", syscall.SIGCONT)
	match := regexp.MustCompile(`lag: (-?\d+)`).FindStringSubmatch(cluster.WaitForLog(build, "lag: "))
	require.NotNil(t, match)
	lagMs, err := strconv.Atoi(match[1])
	require.NoError(t, err)
	require.Less(t, lagMs, 800)
}
