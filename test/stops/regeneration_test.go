package stops_test

import (
	"path/filepath"
	"strconv"
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// A node without a shard gets no directive, so a regeneration that stayed there would run during a complete stop.
func TestRegenerationLeavesTheNodeWithItsShard(t *testing.T) {
	t.Parallel()
	producerFlags := []string{"--label", "role=producer"}
	pool, directory := harness.StartPool(t, nil, [][]string{producerFlags, nil, nil}), harness.CreateSearchableDirectory(t)
	cluster, formerOwner := pool.Client, pool.Nodes[0]
	build := cluster.SubmitProgram(e2e.WaitForFileFunction+`
SCRIPT = 'if [ -e "$0/lost" ] && [ ! -e "$0/drained" ]; then exec tail -f "$0/lost"; fi; printf content > output'
def produce(parent):
    send_message(parent, run_command(["sh", "-c", SCRIPT, get_param("directory")], outputs = ["output"]).outputs["output"])
    receive_message()
def main():
    producer = spawn_thread(produce, get_current_thread(), labels = {"role": "producer"})
    output = receive_message()
    print("produced")
    wait_for_file(get_param("directory") + "/lost")
    print("read", read_artifact(output))
    wait_for_file(get_param("directory") + "/released")
    send_message(producer, None)
`, "directory="+directory)
	cluster.WaitForLog(build, "produced")
	for _, node := range pool.Nodes {
		harness.RemoveArtifacts(t, node.DataDirectory, "content")
	}
	e2e.CreateFile(t, filepath.Join(directory, "lost"))
	pid := strconv.Itoa(e2e.WaitForProcess(t, "tail", "-f", filepath.Join(directory, "lost")))

	pool.AddNode(producerFlags...)
	pool.WaitUntilHealthy()
	e2e.CreateFile(t, filepath.Join(directory, "drained"))
	cluster.RunAllstop("drain", formerOwner.Name).RequireSuccess(t)
	cluster.WaitForLog(build, "read content")
	harness.WaitUntil(t, "the former owner has killed its regeneration", func() bool { return !e2e.IsProcessAlive(pid) })
	e2e.CreateFile(t, filepath.Join(directory, "released"))
	e2e.RequireResult(t, "null", cluster.WaitForBuild(build))
}
