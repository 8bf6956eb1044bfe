package stops_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"allstop/test/harness"
)

func TestTimeNeverDecreasesForAThreadThatRanThroughAStop(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	build := cluster.SubmitProgram(`
def read_times():
    print("started")
    last_ms, printed_ms = 0, 0
    while True:
        now_ms = get_time_ms()
        if now_ms < last_ms:
            fail("the time has decreased from", last_ms, "to", now_ms)
        if now_ms > printed_ms + 200:
            print("advanced")
            printed_ms = now_ms
        last_ms = now_ms
        sleep_ms(20)
def main(): join_thread(spawn_thread(read_times, labels = {"os": "macos"}))
`)
	cluster.WaitForLog(build, "started")
	cluster.SendSignal("node-3", syscall.SIGSTOP)
	cluster.RunAllstop("pause", build).RequireSuccess(t)
	pauseTime := time.Now()
	harness.WaitUntil(t, "the node has missed a second of the stop", func() bool { return time.Since(pauseTime) > time.Second })
	cluster.SendSignal("node-3", syscall.SIGCONT)
	cluster.WaitForCompleteStop(build)
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	countAdvances := func() int { return strings.Count(cluster.RunAllstop("logs", build).RequireSuccess(t), "advanced") }
	resumeCount := countAdvances()
	harness.WaitUntil(t, "the readings advance again", func() bool { return countAdvances() >= resumeCount+3 })
}
