package programs_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestCommandRunsOnTheNodeThatHasItsLargeInput(t *testing.T) {
	t.Parallel()
	build := harness.StartCluster(t, 5, "--slots", "2").RunProgram(`
def produce(size):
    output = run_command(["sh", "-c", "yes | head -c %d >data" % size], outputs = ["data"]).outputs["data"]
    return output, get_node().name

def consume(data):
    size = int(run_command(["sh", "-c", "wc -c <data"], inputs = {"data": data}).stdout.strip())
    return get_node().name if size == data.size else fail("the input has %d bytes" % size)

def list_nodes(size):
    data, producer = join_thread(spawn_thread(produce, size))
    return [producer] + [join_thread(spawn_thread(consume, data)) for _ in range(4)]

def main():
    return [len(set(list_nodes(size))) for size in [16 << 20, 1000]]
`)
	require.Equal(t, "succeeded", build.State, build.Error)
	var nodeCounts []int
	require.NoError(t, json.Unmarshal(build.Result, &nodeCounts))
	require.Equal(t, 1, nodeCounts[0], "nodes of the producer and the consumers of a large artifact")
	require.Greater(t, nodeCounts[1], 2, "nodes of the producer and the consumers of a small artifact")
}
