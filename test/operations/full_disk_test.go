//go:build linux

package operations_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

const smallDiskSize = 8 << 20

// toolDiskSize has room for several copies of the programs and libraries that a client sends.
const toolDiskSize = 64 << 20

func (d *daemon) moveToSmallDisk() { d.moveToDisk(smallDiskSize) }

// moveToDisk restarts the daemon with its data on a file system of size bytes.
func (d *daemon) moveToDisk(size int) {
	t, savedPath := d.pool.t, d.getDataPath()+".saved"
	d.stopProcess()
	require.NoError(t, os.Rename(d.getDataPath(), savedPath))
	require.NoError(t, os.Mkdir(d.getDataPath(), 0o755))
	if err := unix.Mount("tmpfs", d.getDataPath(), "tmpfs", 0, fmt.Sprintf("size=%d,mode=755", size)); err != nil {
		t.Skipf("mounting a tmpfs needs privilege: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(d.getDataPath(), unix.MNT_DETACH)) })
	require.NoError(t, os.CopyFS(d.getDataPath(), os.DirFS(savedPath)))
	d.startProcess()
	d.pool.waitUntilHealthy()
}

func (d *daemon) fillDisk() {
	ballast, err := os.OpenFile(d.getDataPath("ballast"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(d.pool.t, err)
	defer ballast.Close()
	for size := 0; err == nil && size < toolDiskSize; size += smallDiskSize {
		_, err = ballast.Write(make([]byte, smallDiskSize))
	}
	require.ErrorIs(d.pool.t, err, unix.ENOSPC)
}

func (d *daemon) removeBallast() {
	require.NoError(d.pool.t, os.Remove(d.getDataPath("ballast")))
}

func (p *pool) requireArtifact(content string) {
	p.t.Helper()
	p.downloadArtifact(content).RequireSuccess(p.t)
	downloaded, err := os.ReadFile(p.getPath("download"))
	require.NoError(p.t, err)
	require.Equal(p.t, computeDigest(content), computeDigest(string(downloaded)))
}

func TestNodeDiskFillsUnderLoad(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	full := p.nodes[2]
	full.moveToSmallDisk()
	load := p.startLinkLoad()
	writer := p.submitProgram(`
def write():
    for index in range(100):
        sync_artifact(write_artifact("%d," % index * 400000))
        print("synced", index)

def main(): join_thread(spawn_thread(write, labels = {"name": "n2"}))
`)
	failed := p.waitForBuild(writer)
	require.Equal(t, "failed", failed.State)
	require.Contains(t, failed.Error, "no space left on device")
	syncedCount := strings.Count(p.runClient("logs", writer), "synced")
	require.Positive(t, syncedCount)

	// The full node is a backup of the load's event logs, and a target of its replicas.
	full.fillDisk()
	load.waitForProgress()
	p.runClient("pause", load.build)
	require.NotContains(t, p.runClient("inspect", load.build, "--json"), `"lost"`)
	p.runClient("resume", load.build)
	load.finishLoad()

	// No sync has counted a copy that the full disk did not take, so each artifact survives the loss of another node.
	roundCount := load.countRounds()
	p.nodes[0].killProcess()
	for index := range syncedCount {
		p.requireArtifact(strings.Repeat(fmt.Sprint(index, ","), 400000))
	}
	for round := range roundCount {
		p.requireArtifact(fmt.Sprint("0-", round))
	}
	require.Equal(t, roundCount, load.countRounds())
}

func TestControllerDiskFillsUnderLoad(t *testing.T) {
	for _, controllerCount := range []int{1, 3} {
		t.Run(fmt.Sprint(controllerCount, " controllers"), func(t *testing.T) {
			p := startPool(t, poolOptions{controllerCount: controllerCount, nodeCount: 3})
			for _, controller := range p.controllers {
				controller.moveToSmallDisk()
			}
			ended := p.submitProgram("def main(): return 'before'")
			p.requireResult(ended, `"before"`)
			load := p.startLoad()
			full := p.getCoordinator(load.build)
			full.fillDisk()

			// The free pages of raft.db cannot hold this program.
			program := harness.WriteProgram(t, "def main(): return 'during'\n#"+strings.Repeat("x", 512<<10))
			submission := harness.NewCommand(harness.NewContext(t), "run", program, "--json", "--config", p.getPath("operator.credentials"))
			var output strings.Builder
			submission.Stdout = &output
			require.NoError(t, submission.Start())
			require.Equal(t, 3, full.waitForExit())
			require.Contains(t, full.readLog(), "no space left on device")
			if controllerCount > 1 {
				load.waitForProgress()
			}

			// A start on the full disk fails, and leaves the data intact.
			full.startProcess()
			require.Equal(t, 3, full.waitForExit())
			full.removeBallast()
			full.startProcess()
			p.waitUntilHealthy()
			require.NotContains(t, full.readLog(), "damaged")
			require.NoError(t, submission.Wait())
			require.JSONEq(t, `"during"`, string(harness.DecodeJSON[dapclient.Build](t, output.String()).Result))
			if controllerCount > 1 {
				// The quorum now needs the controller whose disk was full.
				p.controllers[(slices.Index(p.controllers, full)+1)%controllerCount].killProcess()
			}
			load.finishLoad()
			p.requireResult(ended, `"before"`)
			require.Len(t, harness.DecodeJSON[struct{ Builds []buildListing }](t, p.runClient("ps", "--all", "--json")).Builds, 3)
		})
	}
}
