package stops_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// The producer has ended, so its shard has no thread, and the stop stays complete while a new node recovers that shard.
func TestNodeThatJoinsDuringAStopRunsNoRegeneration(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	producerFlags := []string{"--label", "role=producer"}
	pool, directory := harness.StartPool(t, nil, [][]string{producerFlags, {"--label", "role=consumer"}, nil, nil}), harness.CreateSearchableDirectory(t)
	cluster, formerOwner := pool.Client, pool.Nodes[0]
	build := cluster.SubmitProgram(e2e.WaitForFileFunction+`
SCRIPT = 'if [ -e "$0/stopped" ]; then echo ran > "$0/stopped"; elif [ -e "$0/lost" ]; then exec tail -f "$0/lost"; fi; printf content > output'
def produce():
    return run_command(["sh", "-c", SCRIPT, get_param("directory")], outputs = ["output"]).outputs["output"]
def consume(producer):
    output = join_thread(producer)
    print("produced")
    wait_for_file(get_param("directory") + "/lost")
    print("read", read_artifact(output))
def main():
    spawn_thread(consume, spawn_thread(produce, labels = {"role": "producer"}), labels = {"role": "consumer"})
`, "directory="+directory)
	cluster.WaitForLog(build, "produced")
	for _, node := range pool.Nodes {
		harness.RemoveArtifacts(t, node.DataDirectory, "content")
	}
	e2e.CreateFile(t, filepath.Join(directory, "lost"))
	e2e.WaitForProcess(t, "tail", "-f", filepath.Join(directory, "lost"))
	pool.AddNode(producerFlags...)
	pool.WaitUntilHealthy()

	cluster.RunAllstop("pause", build).RequireSuccess(t)
	markerPath := filepath.Join(directory, "stopped")
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	require.NoError(t, os.Chmod(markerPath, 0o666))
	formerOwner.KillProcess()
	assert.Never(t, func() bool { return e2e.ReadFile(markerPath) != "" }, 10*time.Second, 50*time.Millisecond, "the regeneration ran during the stop")
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	cluster.WaitForLog(build, "read content")
}
