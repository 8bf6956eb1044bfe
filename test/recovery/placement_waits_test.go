package recovery_test

import (
	"path/filepath"
	"strings"
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestWaitAnyReturnsWhileAnotherThreadWaitsForANode(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	cluster.RunAllstop("drain", "node-3").RequireSuccess(t)
	e2e.RequireFailure(t, cluster.RunProgram(`
def work(): pass
def observe(parent, threads): send_message(parent, threads.index(wait_any_thread(threads)))
def main():
    spawn_thread(observe, get_current_thread(), [spawn_thread(work, labels = {"os": "macos"}), spawn_thread(work)])
    fail("index", receive_message(timeout_ms = 30000))
`), "index 1")
}

// All threads wait for the slots of the large node, so load balancing would move some of them to the idle small nodes.
func TestRetryRepeatsALargeCommandAfterLoadBalancing(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	pool := harness.StartPool(t, nil, make([][]string, 3))
	pool.Nodes[2].KillProcess()
	pool.Nodes[2].StartProcess("--slots", "4")
	pool.WaitUntilHealthy()
	path := filepath.Join(t.TempDir(), "repaired")
	build := pool.Client.SubmitProgram(e2e.WaitForFileFunction+`
def work(barrier):
    run_command(["true"], cpus = 4)
    print("linked")
    join_thread(barrier)
    if run_command(["sh", "-c", "sleep 1; test -e " + get_param("path")], check = False).exit_code:
        print("tested")
        wait_for_file(get_param("path"))
        fail("transient failure")
def main():
    barrier = spawn_thread(wait_for_file, get_param("path") + ".barrier")
    return len([join_thread(thread) for thread in [spawn_thread(work, barrier, retries = 1) for _ in range(12)]])
`, "path="+path)
	waitForLines := func(text string) {
		harness.WaitUntil(t, "all threads have printed "+text, func() bool { return strings.Count(pool.Client.RunAllstop("logs", build).Stdout, text) == 12 })
	}
	waitForLines("linked")
	e2e.CreateFile(t, path+".barrier")
	waitForLines("tested")
	e2e.CreateFile(t, path)
	e2e.RequireResult(t, `12`, pool.Client.WaitForBuild(build))
}
