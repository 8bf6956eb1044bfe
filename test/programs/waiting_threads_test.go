package programs_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// A stopped build lends its slots, so its busy nodes seem to have free ones. A thread that moved there could not move again.
func TestThreadsThatWaitDuringAStopMoveToTheFirstFreeSlot(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	var nodeFlags [][]string
	for index := range 3 {
		nodeFlags = append(nodeFlags, []string{"--label", fmt.Sprint("index=", index), "--label", "role=worker"})
	}
	nodeFlags = append(nodeFlags, []string{"--label", "role=observer"})
	pool, directory := harness.StartPool(t, nil, nodeFlags), harness.CreateSearchableDirectory(t)
	build := pool.Client.SubmitProgram(`
def hold_slot():
    run_command(["sh", "-c", 'touch "$0/held-$1"; until [ -e "$0/$1" ]; do sleep 0.05; done', get_param("directory"), get_node().name], cpus = 2)
def wait_for_holders():
    run_command(["sh", "-c", 'until [ $(ls "$0" | wc -l) = 3 ]; do sleep 0.05; done', get_param("directory")])
def work(index):
    # The threads are placed in turn, so all that run a command are on one node.
    if index == 0:
        # Each saved line makes that node send a status.
        while True:
            sleep_ms(10)
            print("tick")
    if index % 3 == 0:
        run_command(["true"])
def main():
    for index in ["0", "1", "2"]:
        spawn_thread(hold_slot, labels = {"index": index})
    join_thread(spawn_thread(wait_for_holders, labels = {"role": "observer"}))
    threads = [spawn_thread(work, index, name = "work-%d" % index, labels = {"role": "worker"}) for index in range(30)]
    print("spawned")
    for thread in threads[1:]:
        join_thread(thread)
    print("joined")
`, "directory="+directory)
	pool.Client.WaitForLog(build, "spawned")
	busyName := ""
	for range 4 {
		for _, thread := range pool.Client.PauseBuild(build).Threads {
			if thread.Name == "work-27" {
				busyName = thread.Node
			}
		}
		// These delays only give the heartbeats the time to cause a wrong move.
		time.Sleep(time.Second)
		pool.Client.RunAllstop("resume", build).RequireSuccess(t)
		time.Sleep(500 * time.Millisecond)
	}
	other := pool.Nodes[slices.IndexFunc(pool.Nodes, func(node *harness.Daemon) bool { return node.Name != busyName })]
	e2e.CreateFile(t, filepath.Join(directory, other.Name))
	pool.Client.WaitForLog(build, "joined")
}
