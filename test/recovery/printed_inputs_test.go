package recovery_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestLostOutputChangesNoPrintedInput(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 4), t.TempDir()
	build := cluster.SubmitProgram(e2e.WaitForFileFunction+`
def run_worker(script):
    output = run_command(["sh", "-c", script], outputs = ["out"]).outputs["out"]
    answer = receive_message(timeout_ms = 10, default = "timeout")
    print(answer, "at", get_time_ms(), "after", script)
    wait_for_file(get_param("directory") + "/go")
    read_artifact(output)
    return [answer, receive_message()]
def run_parent():
    workers = [spawn_thread(run_worker, script, labels = {"os": "macos"}) for script in ["echo constant >out", "head -c 9 /dev/urandom >out"]]
    wait_for_file(get_param("directory") + "/send")
    for worker in workers:
        send_message(worker, "answer")
    return [join_thread(worker) for worker in workers]
def main(): return join_thread(spawn_thread(run_parent, labels = {"os": "windows"}))
`, "directory="+directory)
	cluster.WaitForLog(build, "constant")
	cluster.WaitForLog(build, "urandom")
	dataDirectory := cluster.GetMember("node-3").DataDirectory
	cluster.KillMember("node-3")
	require.NoError(t, os.RemoveAll(dataDirectory))
	e2e.CreateFile(t, filepath.Join(directory, "send"))
	e2e.CreateFile(t, filepath.Join(directory, "go"))
	cluster.StartMembers()
	e2e.RequireResult(t, `[["timeout", "answer"], ["timeout", "answer"]]`, cluster.WaitForBuild(build))
	require.Equal(t, 2, strings.Count(cluster.RunAllstop("logs", build).RequireSuccess(t), " after "))
}
