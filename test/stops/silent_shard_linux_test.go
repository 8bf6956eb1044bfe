package stops_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// No other node has the label, so no recovery tells the successor of the thread.
func TestSuccessorListsTheThreadsOfASilentShard(t *testing.T) {
	harness.SkipUnlessLong(t)
	pool := harness.StartPool(t, nil, [][]string{nil, nil, nil})
	build := pool.Client.SubmitProgram(`
def run_worker():
    print("worker started")
    receive_message()
def main():
    print("main started")
    for _ in range(10000):
        join_thread(spawn_thread(run_worker, name = "silent", labels = {"role": "silent"}), check = False)
        sleep_ms(100)
`)
	pool.Client.WaitForLog(build, "main started")
	node := pool.AddNode("--label", "role=silent")
	pool.Client.WaitForLog(build, "worker started")
	coordinator := pool.GetCoordinator(build)
	node.SendSignal(syscall.SIGSTOP)
	defer node.SendSignal(syscall.SIGCONT)
	coordinator.KillProcess()
	pool.Client.RunAllstop("pause", build).RequireSuccess(t)
	harness.WaitUntil(t, "the stop lists both threads", func() bool { return len(pool.Client.InspectBuild(build).Threads) == 2 })
	thread := pool.Client.InspectBuild(build).Threads[1]
	require.Equal(t, "silent", thread.Name)
	require.NotEqual(t, "stopped", thread.State)
}
