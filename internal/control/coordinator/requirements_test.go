package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// newLabeledPool returns a pool whose one shard needs the labels that only its owner has, and that shard's backups.
func newLabeledPool(t *testing.T) (pool *testPool, owner *pb.NodeStatus, backups []*pb.NodeStatus) {
	pool = newTestPool(8, 1)
	owner = pool.nodes[0]
	owner.Record.Labels = map[string]string{"os": "linux"}
	pool.placeThreads(owner.Record.Labels, 1)
	for _, backup := range pool.shards[0].Active.Backups {
		backups = append(backups, pool.findNode(backup))
	}
	require.Len(t, backups, backupCount)
	return pool, owner, backups
}

// killAndRepair declares nodes dead, and returns the error of the build after the repair and unrecoverableTimeout.
func (p *testPool) killAndRepair(nodes ...*pb.NodeStatus) (fatalError string) {
	for _, node := range nodes {
		node.Health = healthDead
	}
	for range 2 {
		p.repairShards(false)
		p.reportReady()
	}
	p.now = p.now.Add(unrecoverableTimeout)
	return p.repairShards(false).fatalError
}

func TestLastNodeWithALabelRepairsALogBeforeItLeaves(t *testing.T) {
	pool, owner, backups := newLabeledPool(t)
	leavingNode := backups[0]
	leavingNode.Record.Labels, leavingNode.Record.Draining = owner.Record.Labels, true
	require.Empty(t, pool.killAndRepair(owner, backups[1]))
	require.Empty(t, pool.killAndRepair(leavingNode))

	restartNode(owner)
	require.Empty(t, pool.killAndRepair())
	require.Same(t, owner.Record.Peer, pool.shards[0].Active.Owner)
}

func TestDrainedNodeWithoutACopyRecoversNoShard(t *testing.T) {
	pool, owner, backups := newLabeledPool(t)
	drainedNode := backups[0]
	drainedNode.Record.Labels, drainedNode.Record.Draining = owner.Record.Labels, true
	require.Empty(t, pool.killAndRepair())
	require.NotContains(t, pool.shards[0].Active.Backups, drainedNode.Record.Peer)

	require.Empty(t, pool.killAndRepair(owner))
	require.Equal(t, owner.Record.Peer.Name, pool.shards[0].Current.Owner.Name)
}

func TestLogIsRepairedWhileAllNodesWithItsLabelsAreDown(t *testing.T) {
	pool, owner, backups := newLabeledPool(t)
	require.Empty(t, pool.killAndRepair(owner))
	require.Empty(t, pool.killAndRepair(backups[0]))
	require.Empty(t, pool.killAndRepair(backups[1]))
	require.Equal(t, owner.Record.Peer.Name, pool.shards[0].Active.Owner.Name)
	require.Contains(t, pool.repairShards(false).waitingReason, "waiting for a live node with the labels")

	owner.Health = healthAlive
	require.Empty(t, pool.killAndRepair())
	require.Same(t, owner.Record.Peer, pool.shards[0].Active.Owner)
}

// The pool removes a dead spot node by itself, and the loss of those nodes may cost only time.
func TestThreadOutlastsTheRemovalOfTheLastNodeWithItsLabels(t *testing.T) {
	pool, owner, _ := newLabeledPool(t)
	require.Empty(t, pool.killAndRepair(owner))
	pool.nodes = slices.DeleteFunc(pool.nodes, func(node *pb.NodeStatus) bool { return node == owner })
	require.Empty(t, pool.killAndRepair())
	require.Equal(t, `waiting for a live node with the labels {"os": "linux"}`, pool.repairShards(false).waitingReason)

	restartNode(owner)
	pool.nodes = append(pool.nodes, owner)
	require.Empty(t, pool.killAndRepair())
	require.Same(t, owner.Record.Peer, pool.shards[0].Active.Owner)
}

func TestCopiedLogSurvivesTheRemainingSpotNodes(t *testing.T) {
	for nodeCount := 5; nodeCount < 10; nodeCount++ {
		pool := newTestPool(nodeCount, 1)
		for _, node := range pool.nodes[2:] {
			node.Record.Labels = map[string]string{"spot": "true"}
		}
		owner := pool.nodes[2]
		owner.Record.Labels["gpu"] = "yes"
		pool.placeThreads(map[string]string{"gpu": "yes"}, 1)
		require.Empty(t, pool.killAndRepair(owner, pool.findNode(pool.shards[0].Active.Backups[2])))
		require.Empty(t, pool.killAndRepair(pool.nodes[2:]...), "%d nodes", nodeCount)
	}
}

func TestLogWithoutAnOwnerSurvivesTwoNodes(t *testing.T) {
	pool, owner, backups := newLabeledPool(t)
	require.Empty(t, pool.killAndRepair(owner))
	require.Empty(t, pool.killAndRepair(backups[0], backups[1]))
	backups[0].Health, backups[1].Health = healthAlive, healthAlive
	require.Empty(t, pool.killAndRepair())
	copies := pool.shards[0].Active.Backups
	require.Empty(t, pool.killAndRepair(pool.findNode(copies[0]), pool.findNode(copies[1])))
}

func TestReturningOwnerDoesNotWaitForACopy(t *testing.T) {
	pool, owner, _ := newLabeledPool(t)
	owner.Health = healthDead
	pool.repairShards(false)
	require.True(t, pool.shards[0].Current.IsCopy)

	restartNode(owner)
	pool.repairShards(false)
	require.Same(t, owner.Record.Peer, pool.shards[0].Current.Owner)
	require.False(t, pool.shards[0].Current.IsCopy)
}

func TestCopyReplacesABackupThatCannotTakeIt(t *testing.T) {
	pool, owner, _ := newLabeledPool(t)
	owner.Health = healthDead
	pool.repairShards(false)
	backup := pool.findNode(pool.shards[0].Current.Backups[0])
	backup.Impairment = &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_DISK}
	pool.repairShards(false)
	require.Len(t, pool.shards[0].Current.Backups, backupCount)
	require.NotContains(t, pool.shards[0].Current.Backups, backup.Record.Peer)
	require.Empty(t, pool.repairShards(false).changed)
}
