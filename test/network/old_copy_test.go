package network_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestOldCopyOfAThreadEndsOnceItIsRecovered(t *testing.T) {
	t.Parallel()
	const source = `
def wait_in_command():
    print("waiting on", get_node().name)
    run_command(["sleep", get_param("duration")])
def publish():
    for step in range(1 << 30):
        sync_artifact(write_artifact("step %d" % step))
        sleep_ms(100)
def main():
    threads = [spawn_thread(function, labels = {"role": "worker"}) for function in [publish, wait_in_command]]
    [join_thread(thread) for thread in threads]
`
	worker := []string{"--label", "role=worker"}
	pool, duration := harness.StartNetworkPool(t, nil, [][]string{worker, nil, nil, nil}), fmt.Sprintf("2000.%d", os.Getpid())
	build := pool.Client.SubmitProgram(source, "duration="+duration)
	oldPID := e2e.WaitForProcess(t, "sleep", duration)
	pool.AddNode(worker...)
	pool.WaitUntilHealthy()
	pool.Network.CutTraffic("node-0", "controller-*")
	harness.WaitUntil(t, "the command runs again", func() bool {
		pids := e2e.ListProcesses("sleep", duration)
		return len(pids) > 1 || len(pids) == 1 && pids[0] != oldPID
	})
	pool.Client.PauseBuild(build)
	listObjects := func() string {
		paths, err := filepath.Glob(filepath.Join(pool.Nodes[0].DataDirectory, "artifacts", "objects", "*"))
		require.NoError(t, err)
		return strings.Join(paths, "\n")
	}
	objects := listObjects()
	harness.WaitUntil(t, "the old command has ended, or the old thread has written an artifact", func() bool {
		return !e2e.IsProcessAlive(fmt.Sprint(oldPID)) || listObjects() != objects
	})
	require.False(t, e2e.IsProcessAlive(fmt.Sprint(oldPID)), "the old copies run during a complete stop")
}
