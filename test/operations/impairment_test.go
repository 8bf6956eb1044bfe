//go:build linux

package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

const diskImpairmentSeries = `allstop_node_impaired{kind="disk"}`

// Each build uses every way of writing to a node's disk, on all nodes that take work.
const diskUserProgram = `
def produce(index):
    source = write_artifact("%d," % index * 20000)
    return sync_artifact(run_command(["cp", "source", "copy"], inputs = {"source": source}, outputs = ["copy"]).outputs["copy"])

def run_round(round_index):
    threads = [spawn_thread(produce, 8 * round_index + index) for index in range(8)]
    return len([read_artifact(join_thread(thread)) for thread in threads])
`

func (p *pool) getImpairment(name string) (kind, reason string) {
	type listing struct {
		Name, Impairment string
		Reason           string `json:"impairment_reason"`
	}
	for _, node := range harness.DecodeJSON[struct{ Nodes []listing }](p.t, p.runClient("nodes", "--json")).Nodes {
		if node.Name == name {
			kind, reason = node.Impairment, node.Reason
		}
	}
	return kind, reason
}

func TestBuildsSucceedBesideNodeWithFullDisk(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 4})
	full := p.nodes[3]
	full.moveToSmallDisk()
	running := p.submitProgram(diskUserProgram + `
def main():
    run_round(0)
    print("started")
    total = 0
    for round_index in range(1, 13):
        total += run_round(round_index)
        sleep_ms(100)
    return total
`)
	p.waitForLog(running, "started")
	full.fillDisk()
	for index := range 10 {
		p.requireResult(p.submitProgram(diskUserProgram+fmt.Sprintf("def main(): return run_round(%d)\n", 100+index)), "8")
		if index == 0 {
			// Space that the node has reclaimed is taken again.
			full.removeBallast()
			full.fillDisk()
		}
	}
	p.requireResult(running, "96")

	full.fillDisk()
	harness.WaitUntil(t, "the node is listed as impaired", func() bool {
		kind, _ := p.getImpairment(full.name)
		return kind == "disk"
	})
	require.Contains(t, p.runClient("nodes"), "alive, impaired: the disk of "+full.getDataPath()+" is nearly full")
	require.EqualValues(t, 1, full.readMetric(diskImpairmentSeries))
	require.Contains(t, full.readLog(), "node takes no work")

	full.removeBallast()
	harness.WaitUntil(t, "the node takes work again", func() bool {
		kind, _ := p.getImpairment(full.name)
		return kind == ""
	})
	p.requireResult(p.submitProgram(`
def get_name(): return get_node().name
def main(): return "n3" in [join_thread(thread) for thread in [spawn_thread(get_name) for _ in range(8)]]
`), "true")
}

func TestFullNodeReclaimsUnsyncedOutputsOfEndedBuilds(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	full := p.nodes[2]
	full.moveToSmallDisk()
	p.requireResult(p.submitProgram(`
def produce():
    run_command(["sh", "-c", "head -c 1500000 /dev/urandom > out"], outputs = ["out"])
    sync_artifact(write_artifact("kept"))

def main(): return join_thread(spawn_thread(produce, labels = {"name": "n2"}))
`), "null")
	// The output takes under a quarter of the free space, so only the shortage evicts it.
	require.Zero(t, full.readMetric("allstop_artifact_reclaimed_bytes_total"))
	// The ballast would take the space of an output that the node deletes meanwhile.
	require.NoError(t, full.command.Process.Signal(syscall.SIGSTOP))
	full.fillDisk()
	require.NoError(t, full.command.Process.Signal(syscall.SIGCONT))
	harness.WaitUntil(t, "the output is deleted", func() bool { return full.readMetric("allstop_artifact_reclaimed_bytes_total") >= 1500000 })
	full.waitForMetric(diskImpairmentSeries, 0)
	_, err := os.Stat(filepath.Join(full.getDataPath("artifacts", "objects"), computeDigest("kept")))
	require.NoError(t, err)
}
