//go:build linux

package operations_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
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

// loseOutput kills producer, wipes its disk and deletes the backup of the output of regenerationProgram.
func (p *pool) loseOutput(t *testing.T, producer *daemon) {
	for _, node := range p.nodes {
		harness.RemoveArtifacts(t, node.getDataPath(), "content")
	}
	producer.killProcess()
	require.NoError(t, os.RemoveAll(producer.getDataPath()))
}

func TestRegenerationBypassesABrokenLink(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3, hasProxies: true})
	consumer, producer := p.nodes[0], p.nodes[1]
	build := p.submitProgram(regenerationProgram)
	p.waitForLog(build, "produced")
	p.loseOutput(t, producer)
	producer.proxy.SetClientFilter(newSocketFilter(consumer.command.Process.Pid))
	producer.proxy.DropTraffic(true, true)
	producer.startProcess()
	p.releaseThreads()
	p.requireResult(build, `"content\n"`)
}
