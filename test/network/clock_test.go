//go:build linux

package network_test

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// The thread's node misses the stop, so its readings lead the build clock until it is declared dead.
func TestTimeNeverDecreasesAfterContinueAsAndARecovery(t *testing.T) {
	t.Parallel()
	worker := []string{"--label", "role=worker"}
	pool, path := harness.StartNetworkPool(t, nil, [][]string{worker, worker, worker, worker}), filepath.Join(t.TempDir(), "released")
	build := pool.Client.SubmitProgram(`
def read_time(first_node, last_ms):
    sleep_ms(20)
    is_recovered = get_node().name != first_node
    now_ms = get_time_ms()
    if now_ms < last_ms:
        fail("the time has decreased from", last_ms, "to", now_ms)
    if not is_recovered:
        continue_as(read_time, first_node, now_ms)
def work():
    node = get_node().name
    print("reading on", node)
    continue_as(read_time, node, 0)
def main():
    thread = spawn_thread(work, labels = {"role": "worker"})
    wait_for_file(get_param("path"))
    join_thread(thread)
`+e2e.WaitForFileFunction, "path="+path)
	node := regexp.MustCompile(`reading on (\S+)`).FindStringSubmatch(pool.Client.WaitForLog(build, "reading on"))[1]
	pool.Network.CutTraffic(node, "controller-*")
	pool.Client.RunAllstop("pause", build).RequireSuccess(t)
	harness.WaitUntil(t, "the silent node has lost its threads", func() bool {
		for _, thread := range pool.Client.InspectBuild(build).Threads {
			if thread.State != "lost" && thread.State != "stopped" {
				return false
			}
		}
		return true
	})
	e2e.CreateFile(t, path)
	pool.Client.RunAllstop("resume", build).RequireSuccess(t)
	ended := pool.Client.WaitForBuild(build)
	require.Equal(t, "succeeded", ended.State, ended.Error)
}
