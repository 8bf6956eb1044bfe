package recovery_test

import (
	"os"
	"path/filepath"
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
)

// The thread "moved" leaves a full node, and is recovered there. The thread "unmoved" then shows that a new node has a slot for it.
func TestThreadThatIsRecoveredOnAFullNodeMovesAgain(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	driver := []string{"--label", "role=driver"}
	pool, directory := relocationPool{Pool: harness.StartPool(t, nil, [][]string{driver, driver, driver})}, harness.CreateSearchableDirectory(t)
	pool.addWorker(1)
	build := pool.Client.SubmitProgram(e2e.WaitForFileFunction+`
DIRECTORY = get_param("directory")
def hold_slot(name):
    run_command(["sh", "-c", "echo >>%s/%s; sleep 3600" % (DIRECTORY, name)])
def spawn_workers():
    for name in ["blocker", "moved", "unmoved"]:
        wait_for_file("%s/%s.start" % (DIRECTORY, name))
        thread = spawn_thread(hold_slot, name, name = name, labels = {"role": "worker"})
    join_thread(thread)
def main():
    # wait_for_file needs a slot, which must not be that of the worker.
    join_thread(spawn_thread(spawn_workers, labels = {"role": "driver"}))
`, "directory="+directory)
	countRuns := func(name string) int {
		content, _ := os.ReadFile(filepath.Join(directory, name)) // The file is absent before the first run.
		return len(content)
	}
	waitForRun := func(name string) {
		harness.WaitUntil(t, "the command of "+name+" runs", func() bool { return countRuns(name) > 0 })
	}
	waitForQueuedCommand := func(name string) {
		harness.WaitUntil(t, name+" waits for a slot", func() (isQueued bool) {
			pool.Client.RunAllstop("pause", build).RequireSuccess(t)
			for _, thread := range pool.Client.InspectBuild(build).Threads {
				isQueued = isQueued || thread.Name == name && thread.WaitsForSlot
			}
			pool.Client.RunAllstop("resume", build).RequireSuccess(t)
			return isQueued
		})
	}
	e2e.CreateFile(t, filepath.Join(directory, "blocker.start"))
	waitForRun("blocker")
	e2e.CreateFile(t, filepath.Join(directory, "moved.start"))
	waitForQueuedCommand("moved")
	target := pool.AddNode("--label", "role=worker")
	waitForRun("moved")
	target.KillProcess()
	waitForQueuedCommand("moved")
	e2e.CreateFile(t, filepath.Join(directory, "unmoved.start"))
	waitForQueuedCommand("unmoved")
	pool.AddNode("--label", "role=worker")
	waitForRun("unmoved")
	knownbug.ExpectFailure(t, "move-from-a-node-with-free-slots", 2, countRuns("moved"))
}
