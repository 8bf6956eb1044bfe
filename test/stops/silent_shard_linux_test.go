package stops_test

import (
	"bytes"
	"os"
	"path/filepath"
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

func TestSuccessorListsASavedThreadWhoseNodeAndBackupsAreSilent(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	pool := harness.StartPool(t, nil, [][]string{nil, nil, nil})
	// Neither the program nor the log has the name, so it reaches Raft only with the list of threads.
	const name = "SAVED-WORKER"
	build := pool.Client.SubmitProgram(`
def run_worker():
    sleep_ms(3600000)
def main():
    join_thread(spawn_thread(run_worker, name = "saved-worker".upper()))
`)
	for _, controller := range pool.Controllers {
		harness.WaitUntil(t, controller.Name+" has saved the thread", func() bool {
			content, err := os.ReadFile(filepath.Join(controller.DataDirectory, "raft.db"))
			return err == nil && bytes.Contains(content, []byte(name))
		})
	}
	coordinator := pool.GetCoordinator(build)
	for _, node := range pool.Nodes {
		node.SendSignal(syscall.SIGSTOP)
	}
	coordinator.KillProcess()
	pool.Client.RunAllstop("pause", build).RequireSuccess(t)
	threads := pool.Client.InspectBuild(build).Threads
	require.Len(t, threads, 2)
	require.Equal(t, name, threads[1].Name)
	require.NotEqual(t, "stopped", threads[1].State)
}
