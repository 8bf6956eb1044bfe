package recovery_test

import (
	"context"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestThreadsLeaveALaggingNodeWhileItIsAlive(t *testing.T) {
	// The agent runs for a tenth of the time, as under a CPU quota.
	requireThreadsLeave(t, 270*time.Millisecond, 30*time.Millisecond, "the agent often waits")
}

func TestThreadsLeaveANodeThatRepeatedlyMissesStops(t *testing.T) {
	// Most of the agent's own timers are on time.
	requireThreadsLeave(t, 700*time.Millisecond, 1500*time.Millisecond, "the node repeatedly misses")
}

func requireThreadsLeave(t *testing.T, stallDuration, runDuration time.Duration, expectedReason string) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 5)
	build := cluster.SubmitProgram(`
def poll():
    while True:
        sleep_ms(100)
def main():
    threads = [spawn_thread(poll) for _ in range(10)]
    print("started")
    join_thread(threads[0])
`)
	cluster.WaitForLog(build, "started")
	member := cluster.GetMember("node-1")
	hasLeft := func() bool {
		snapshot := harness.DecodeJSON[dapclient.Snapshot](t, cluster.RunAllstop("pause", build, "--json").RequireSuccess(t))
		cluster.RunAllstop("resume", build).RequireSuccess(t)
		return snapshot.Complete && !slices.ContainsFunc(snapshot.Threads, func(thread dapclient.Thread) bool { return thread.Node == member.Name })
	}
	require.False(t, hasLeft())

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			_ = syscall.Kill(member.PID, syscall.SIGSTOP)
			time.Sleep(stallDuration)
			_ = syscall.Kill(member.PID, syscall.SIGCONT)
			time.Sleep(runDuration)
		}
	}()
	harness.WaitUntil(t, "no thread is on "+member.Name, hasLeft)
	harness.WaitUntil(t, "the node gives the reason", func() bool {
		return strings.Contains(cluster.RunAllstop("nodes").RequireSuccess(t), "alive, impaired: "+expectedReason)
	})
}
