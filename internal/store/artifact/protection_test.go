package artifact

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func (n *testNode) repairAndGetProtection() *pb.CopyProtection {
	n.repairBackups(n.cluster.ctx)
	n.repairer.repairReplicas(n.cluster.ctx)
	return n.GetCopyProtection()
}

func TestProtectionWaitsForRoomOutsideTheSpotNodes(t *testing.T) {
	t.Parallel()
	for name, storeContent := range map[string]func(*testNode, []byte) *pb.ArtifactRef{"synced": (*testNode).syncContent, "output": (*testNode).backUpContent} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 5)
			c.setLabels(spotOnly, spotOnly, spotOnly, nil, nil)
			holder, regularNodes := c.nodes[0], c.nodes[3:]
			for _, n := range regularNodes {
				n.startDraining()
				n.SetSpaceCheck(func(int64, bool) bool { return false })
				n.freeSize.Store(0)
			}
			require.Nil(t, holder.GetCopyProtection())
			storeContent(holder, []byte("content"))
			c.waitUntil("the repair is complete", func() bool { return holder.repairAndGetProtection().GetNodeCount() == 1 })
			for _, n := range regularNodes {
				n.updateStatus(func(status *pb.NodeStatus) { status.Record.Draining = false })
			}
			for range 6 {
				require.False(t, holder.repairAndGetProtection().CoversSpotNodes)
			}
		})
	}
}

func TestProtectionFallsAtOnceAndRisesAfterRepair(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	holder := c.nodes[0]
	holder.persistLocally([]byte("content"))
	waitForTwoNodes := func() {
		c.waitUntil("the repair is complete", func() bool { return holder.repairAndGetProtection().GetNodeCount() == 2 })
	}
	waitForTwoNodes()
	for _, isDraining := range []bool{true, false} {
		c.nodes[3].updateStatus(func(status *pb.NodeStatus) { status.Record.Draining = isDraining })
		holder.remote.getView()
		require.EqualValues(t, 1, holder.GetCopyProtection().NodeCount)
	}
	waitForTwoNodes()

	holder = holder.restartNode(holder.directory)
	require.Zero(t, holder.GetCopyProtection().NodeCount)
	waitForTwoNodes()
}

func TestProtectionFallsIfTheOnlyRegularNodeHasNoRoom(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.setLabels(spotOnly, spotOnly, spotOnly, nil)
	holder := c.nodes[0]
	require.True(t, holder.repairAndGetProtection().CoversSpotNodes)
	c.nodes[3].SetSpaceCheck(func(int64, bool) bool { return false })
	c.nodes[3].freeSize.Store(0)
	holder.persistLocally([]byte("content"))
	c.waitUntil("the protection has fallen", func() bool { return !holder.repairAndGetProtection().CoversSpotNodes })
	require.EqualValues(t, 2, holder.repairAndGetProtection().NodeCount)
}

func TestProtectionFallsUntilAnEmptyDiskIsRepaired(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	holder := c.nodes[0]
	ref := holder.persistLocally([]byte("content"))
	waitForTwoNodes := func() {
		c.waitUntil("the repair is complete", func() bool { return holder.repairAndGetProtection().GetNodeCount() == 2 })
	}
	waitForTwoNodes()
	c.listNodesWithFile(ref)[1].restartNode(t.TempDir())
	holder.remote.getView()
	require.Zero(t, holder.GetCopyProtection().NodeCount)
	waitForTwoNodes()
}
