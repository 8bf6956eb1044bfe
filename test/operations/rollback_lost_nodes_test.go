//go:build linux

package operations_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileSystemRollbackReusesNoIDAfterTheInformedNodesAreLost(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"removed", "emptied"} {
		t.Run(loss, func(t *testing.T) {
			t.Parallel()
			p := startPool(t, poolOptions{nodeCount: 5})
			p.syncText("saved")
			uninformed, informed, storagePath := p.nodes[:3], p.nodes[3:], p.controllers[0].getDataPath("raft.db")
			stopDaemons(uninformed...)
			p.controllers[0].waitForMetric(`allstop_nodes{health="dead"}`, 3)
			savedContent := readStableContent(t, storagePath)
			lostBuild := p.syncText("lost")

			stopDaemons(slices.Concat(informed, p.controllers)...)
			require.NoError(t, os.WriteFile(storagePath, savedContent, 0o600))
			startDaemons(slices.Concat(uninformed, p.controllers)...)
			p.waitUntilHealthy()
			p.controllers[0].waitForMetric(`allstop_nodes{health="dead"}`, 2)
			for _, node := range informed {
				if loss == "removed" {
					p.runClient("nodes", "remove", node.name)
				} else {
					require.NoError(t, os.RemoveAll(node.getDataPath()))
					node.startProcess()
				}
			}
			p.waitUntilHealthy()
			require.NotEqual(t, lostBuild, p.syncText("new"))
		})
	}
}
