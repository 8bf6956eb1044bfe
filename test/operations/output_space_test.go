//go:build linux

package operations_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestCommandWaitsUntilASecondNodeHasRoomForItsOutput(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	for _, node := range p.nodes[1:] {
		node.moveToDisk(toolDiskSize)
		node.fillDisk()
		// The workspace and the logs still fit, but the output does not.
		node.shrinkBallast(2 << 20)
	}
	build := p.submitProgram(`
def produce():
    output = run_command(["sh", "-c", "head -c 4194304 /dev/urandom > object"], outputs = ["object"]).outputs["object"]
    print("returned")
    return output.size

def main(): return join_thread(spawn_thread(produce, labels = {"name": "n0"}))
`)
	harness.WaitUntil(t, "the backup waits", func() bool { return strings.Contains(p.nodes[0].readLog(), "waits for disk space") })
	require.NotContains(t, p.runClient("logs", build), "returned")
	p.nodes[2].removeBallast()
	e2e.RequireResult(t, "4194304", p.waitForBuild(build))
}

// n1 alone has room for the backups of n0, and must give them to n2 before its own outputs fit.
func TestBackupsLeaveADiskThatItsOwnThreadNeeds(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	p.nodes[1].moveToDisk(toolDiskSize)
	p.nodes[2].moveToDisk(toolDiskSize)
	p.nodes[2].fillDisk()
	build := p.submitProgram(`
def produce(count):
    for _ in range(count):
        run_command(["sh", "-c", "head -c 4194304 /dev/urandom > object"], outputs = ["object"])

def main():
    join_thread(spawn_thread(produce, 10, labels = {"name": "n0"}))
    print("backed up")
    join_thread(spawn_thread(produce, 10, labels = {"name": "n1"}))
    return 1
`)
	harness.WaitUntil(t, "n1 has the backups", func() bool { return strings.Contains(p.runClient("logs", build), "backed up") })
	p.nodes[2].removeBallast()
	e2e.RequireResult(t, "1", p.waitForBuild(build))
}

func (d *daemon) shrinkBallast(size int64) {
	info, err := os.Stat(d.getDataPath("ballast"))
	require.NoError(d.pool.t, err)
	require.NoError(d.pool.t, os.Truncate(d.getDataPath("ballast"), info.Size()-size))
}
