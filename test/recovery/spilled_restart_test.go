package recovery_test

import (
	"path/filepath"
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestRestartOfAThreadWithASpilledHistoryEnds(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster, path := harness.StartCluster(t, 3), filepath.Join(t.TempDir(), "go")
	// A thread waits for a spill at 16 MiB of history.
	build := cluster.SubmitProgram(e2e.WaitForFileFunction+`
def run_worker():
    size = 0
    for _ in range(800):
        size += len(receive_message())
    print("received")
    wait_for_file(get_param("path"))
    return size
def main():
    worker = spawn_thread(run_worker)
    for _ in range(800):
        send_message(worker, "x" * 30000)
    return join_thread(worker)
`, "path="+path)
	cluster.WaitForLog(build, "received")
	cluster.RunAllstop("restart", build, "2").RequireSuccess(t)
	e2e.CreateFile(t, path)
	e2e.RequireResult(t, "24000000", cluster.WaitForBuild(build))
}
