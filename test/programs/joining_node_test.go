package programs_test

import (
	"testing"

	"allstop/test/harness"
)

// Three commands wait for each other, and only two slots have their label until a node joins. The build spawns nothing after that.
func TestWaitingThreadMovesToANodeThatJoins(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	workerFlags := []string{"--label", "role=worker"}
	pool, directory := harness.StartPool(t, nil, [][]string{workerFlags, nil, nil}), harness.CreateSearchableDirectory(t)
	build := pool.Client.SubmitProgram(`
def wait_for_other(name):
    run_command(["sh", "-c", 'cd "$0"; touch $1; until [ -e first -a -e second -a -e third ]; do sleep 0.02; done', get_param("directory"), name])
def main():
    threads = [spawn_thread(wait_for_other, name, labels = {"role": "worker"}) for name in ["first", "second", "third"]]
    print("spawned")
    for thread in threads:
        join_thread(thread)
    print("joined")
`, "directory="+directory)
	pool.Client.WaitForLog(build, "spawned")
	pool.AddNode(workerFlags...)
	pool.Client.WaitForLog(build, "joined")
}
