package artifact

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func (n *testNode) startDraining() {
	n.updateStatus(func(status *pb.NodeStatus) { status.Record.Draining = true })
}

// repairUntilDrained needs no background work.
func (n *testNode) repairUntilDrained() {
	n.cluster.waitUntil("the node is drained", func() bool {
		n.repairer.repairReplicas(n.cluster.ctx)
		n.repairBackups(n.cluster.ctx)
		return n.IsDrained()
	})
}

func TestDrainCoversCopiesThatAreNewerThanTheLastRepair(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	drained := c.nodes[0]
	drained.startDraining()
	drained.repairUntilDrained()
	ref := drained.putContent([]byte("late output"))
	require.False(t, drained.IsDrained())
	drained.repairUntilDrained()
	drained.crashNode()
	c.nodes[1].requireContent(ref, []byte("late output"))
}

func TestDrainHandsOverALastFetchedCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	ref, drained := c.nodes[0].putContent([]byte("output")), c.nodes[1]
	drained.requireContent(ref, []byte("output"))
	c.nodes[0].crashNode()
	drained.startDraining()
	drained.repairUntilDrained()
	drained.crashNode()
	c.nodes[2].requireContent(ref, []byte("output"))
}

func TestRollingDrainLeavesUnsyncedCopiesEvictable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	ref := c.nodes[0].putContent([]byte("output"))
	for _, n := range c.nodes {
		n.startDraining()
		n.repairUntilDrained()
		n.updateStatus(func(status *pb.NodeStatus) { status.Record.Draining = false })
	}
	for _, n := range c.nodes {
		n.ReclaimSpace(func(ids.Build) bool { return true })
		require.False(t, n.hasIntactFile(ref), "node %s", n.name)
	}
}

func TestDrainingNodeRefusesReplicas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	ref, sender := c.nodes[0].putContent([]byte("output")), c.nodes[0].remote
	target := sender.getView().members[1]
	c.nodes[1].startDraining()
	_, err := sender.persistOnNode(c.ctx, target, &pb.PersistRequest{Replicas: []*pb.ArtifactReplica{newReplica(ref, testBuild)}})
	require.ErrorContains(t, err, "is draining")
	require.False(t, c.nodes[1].hasIntactFile(ref))
}
