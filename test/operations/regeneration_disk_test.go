package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness/e2e"
)

// submitReaderOfBrokenDisk starts a build that evaluates use for an artifact after its only copy is gone, and the disk of its producer has become
// read-only. If hasSpareNode is set, another node has the labels of the producer.
func submitReaderOfBrokenDisk(t *testing.T, hasSpareNode bool, use string) (p *pool, build string) {
	p = startPool(t, poolOptions{nodeCount: 4})
	producer := p.nodes[3]
	producer.flags = append(producer.flags, "--label", "role=producer")
	producer.moveToSmallDisk()
	build = p.submitProgram(`
def produce(): return write_artifact("content")
def consume():
    artifact = join_thread(spawn_thread(produce, labels = {"role": "producer"}))
    print("ready")
    wait_for_release()
    return ` + use + `
def main(): return join_thread(spawn_thread(consume, labels = {"name": "n0"}))
`)
	p.waitForLog(build, "ready")
	if hasSpareNode {
		p.addNode().startProcess("--label", "role=producer")
		p.waitUntilHealthy()
	}
	require.NoError(t, unix.Mount("tmpfs", producer.getDataPath(), "tmpfs", unix.MS_RDONLY, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(producer.getDataPath(), unix.MNT_DETACH)) })
	p.releaseThreads()
	return p, build
}

func TestRegenerationLeavesABrokenDisk(t *testing.T) {
	p, build := submitReaderOfBrokenDisk(t, true, "read_artifact(artifact, check = False)")
	p.requireResult(build, `"content"`)
}

func TestRegenerationThatOnlyABrokenDiskCouldServeReportsNoLoss(t *testing.T) {
	p, build := submitReaderOfBrokenDisk(t, false, "read_artifact(artifact, check = False)")
	e2e.RequireFailure(t, p.waitForBuild(build), "has no readable copy")
}

func TestCheckpointSyncsAnArtifactOfABrokenDisk(t *testing.T) {
	p, build := submitReaderOfBrokenDisk(t, true, "[save_checkpoint()]")
	p.requireResult(build, `[null]`)
	p.requireArtifact("content")
}
