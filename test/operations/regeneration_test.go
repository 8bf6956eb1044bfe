//go:build linux

package operations_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

const regenerationProgram = `
def produce():
    return run_command(["sh", "-c", "echo content > out"], outputs = ["out"]).outputs["out"]
def consume():
    artifact = join_thread(spawn_thread(produce, labels = {"name": "n1"}))
    print("produced")
    wait_for_release()
    return read_artifact(artifact)
def main():
    return join_thread(spawn_thread(consume, labels = {"name": "n0"}))
`

func TestRegenerationBypassesABrokenLink(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3, hasProxies: true})
	consumer, producer := p.nodes[0], p.nodes[1]
	build := p.submitProgram(regenerationProgram)
	p.waitForLog(build, "produced")
	producer.killProcess()
	require.NoError(t, os.RemoveAll(producer.getDataPath()))
	producer.proxy.SetClientFilter(newSocketFilter(consumer.command.Process.Pid))
	producer.proxy.DropTraffic(true, true)
	producer.startProcess()
	p.releaseThreads()
	p.requireResult(build, `"content\n"`)
}
