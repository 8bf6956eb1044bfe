package recovery_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestWaitAnyIgnoresAThreadThatMovesToANodeThatIsDown(t *testing.T) {
	t.Parallel()
	pool := harness.StartPool(t, nil, [][]string{{"--label", "id=0"}, {"--label", "id=1"}, nil})
	relocationPool{Pool: pool}.addWorker(16).KillProcess()
	harness.WaitUntil(t, "the large node is dead", func() bool { return strings.Contains(pool.Client.RunAllstop("nodes").RequireSuccess(t), "dead") })
	release := filepath.Join(harness.CreateSearchableDirectory(t), "release")
	build := pool.Client.SubmitProgram(`
def link():
    run_command(["true"], cpus = 16)
def finish():
    return "finished"
def select_first(threads):
    print("selected", join_thread(wait_any_thread(threads)))
def main():
    threads = [spawn_thread(link), spawn_thread(finish)]
    while run_command(["test", "-e", get_param("release")], check = False).exit_code:
        sleep_ms(50)
    for id in ["0", "1"]:
        join_thread(spawn_thread(select_first, threads, labels = {"id": id}))
    print("both have selected")
`, "release="+release)
	harness.WaitUntil(t, "the thread has moved", func() bool {
		return strings.Contains(pool.Client.RunAllstop("ps").RequireSuccess(t), "waiting for a live node")
	})
	e2e.CreateFile(t, release)
	pool.Client.WaitForLog(build, "both have selected")
	require.Equal(t, 2, strings.Count(pool.Client.RunAllstop("logs", build).RequireSuccess(t), "selected finished"))
}
