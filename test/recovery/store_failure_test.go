package recovery_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestMissingStoreDirectoryIsNotReportedAsMissingOutput(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = e2e.WaitForFileFunction + `
def count_outputs():
    print("ready")
    wait_for_file(get_param("directory") + "/go")
    return len(run_command(["sh", "-c", "echo text > out"], outputs = ["out"], check = False).outputs)
def main():
    return join_thread(spawn_thread(count_outputs, labels = {"os": "macos"}))
`
	// No other node has the label, so the thread cannot move.
	cluster, directory := harness.StartCluster(t, 4), t.TempDir()
	build := cluster.SubmitProgram(source, "directory="+directory)
	cluster.WaitForLog(build, "ready")
	temporaryDirectory := filepath.Join(cluster.GetMember("node-3").DataDirectory, "artifacts", "temporary")
	require.NoError(t, os.Rename(temporaryDirectory, temporaryDirectory+".removed"))
	e2e.CreateFile(t, filepath.Join(directory, "go"))
	ended := cluster.WaitForBuild(build)
	require.Contains(t, ended.Error, `output "out": store artifact on node-3`, "state %s, result %s", ended.State, ended.Result)
}
