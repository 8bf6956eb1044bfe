package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

var diskImpairment = &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_DISK}

// settleShards runs rounds until every move and change of backups is active.
func (p *testPool) settleShards() {
	for range 6 {
		p.repairShards(false)
		p.reportReady()
	}
}

func TestImpairedNodeLosesShardsAndBackups(t *testing.T) {
	pool := newTestPool(5, 5)
	pool.placeThreads(nil, 5)
	impaired := pool.nodes[0]
	impaired.Impairment = diskImpairment
	pool.settleShards()
	pool.placeThreads(nil, 8)
	require.Len(t, pool.shards, 5)
	for _, record := range pool.shards {
		require.NotSame(t, impaired, pool.findNode(record.Active.Owner))
		require.Len(t, record.Active.Backups, backupCount)
		require.NotContains(t, record.Active.Backups, impaired.Record.Peer)
	}
}

func TestImpairedNodesWorkIfThereAreNoOthers(t *testing.T) {
	pool := newTestPool(3, 3)
	for _, node := range pool.nodes {
		node.Impairment = diskImpairment
	}
	for range 2 {
		placements, _ := pool.placeThreads(nil, 3)
		require.Len(t, countByShard(placements), 3)
	}
	require.Len(t, pool.shards, 3)
	require.Empty(t, pool.repairShards(false).changed)
}

func TestNodeShortOfMemoryKeepsItsShardsAndGetsNoThreads(t *testing.T) {
	pool := newTestPool(4, 4)
	pool.placeThreads(nil, 4)
	owner := pool.findNode(pool.shards[0].Current.Owner)
	owner.Impairment = &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_MEMORY}
	pool.settleShards()
	require.Same(t, owner, pool.findNode(pool.shards[0].Current.Owner))
	placements, _ := pool.placeThreads(nil, 8)
	require.NotContains(t, placements, uint32(0))
}

func TestShardThatFillsEveryDiskStopsMoving(t *testing.T) {
	pool := newTestPool(4, 4)
	pool.placeThreads(nil, 1)
	moveCount := 0
	for range 2 * maxEvictionCount {
		owner := pool.findNode(pool.shards[0].Current.Owner)
		owner.Impairment = diskImpairment
		pool.settleShards()
		owner.Impairment = nil
		if owner != pool.findNode(pool.shards[0].Current.Owner) {
			moveCount++
		}
	}
	require.Equal(t, maxEvictionCount, moveCount)
}

func TestShardsStayIfManyNodesLag(t *testing.T) {
	pool := newTestPool(8, 8)
	pool.placeThreads(nil, 8)
	pool.settleShards()
	lag := &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_LAG}
	pool.nodes[0].Impairment, pool.nodes[1].Impairment = lag, lag
	require.Empty(t, pool.repairShards(false).changed)
	pool.nodes[1].Impairment = nil
	require.NotEmpty(t, pool.repairShards(false).changed)
}

func TestHandoverOffALaggingNodeIsOptionalAndEndsWithTheLag(t *testing.T) {
	pool := newTestPool(8, 1)
	pool.placeThreads(nil, 1)
	pool.settleShards()
	owner := pool.findNode(pool.shards[0].Current.Owner)
	owner.Impairment = &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_LAG}
	pool.repairShards(false)
	require.True(t, pool.shards[0].Handover.AwaitsCommands)
	require.True(t, pool.shards[0].Handover.IsOptional)
	require.Empty(t, pool.repairShards(false).changed)

	owner.Impairment = nil
	pool.repairShards(false)
	require.Nil(t, pool.shards[0].Handover)
	require.Same(t, owner, pool.findNode(pool.shards[0].Current.Owner))
}

func TestLagMovesNothingUntilARecoveryHasEnded(t *testing.T) {
	pool := newTestPool(8, 8)
	pool.placeThreads(nil, 8)
	pool.settleShards()
	pool.findNode(pool.shards[0].Current.Owner).Health = healthDead
	pool.repairShards(false)
	backup := pool.findNode(pool.shards[0].Current.Backups[0])
	backup.Impairment = &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_LAG}
	require.Empty(t, pool.repairShards(false).changed)

	pool.settleShards()
	for _, record := range pool.shards {
		require.False(t, slices.ContainsFunc(append(record.Current.Backups, record.Current.Owner), backup.Record.Peer.EqualVT), "shard %d", record.Id)
	}
}

func TestBuildsThatLeaveANodeTogetherChooseDifferentOwners(t *testing.T) {
	owners := map[ids.Node]bool{}
	for range 40 {
		pool := newTestPool(41, 1)
		for index, node := range pool.nodes {
			node.Load = &pb.NodeLoad{BuildCount: uint32(index)}
		}
		pool.placeThreads(nil, 1)
		pool.nodes[0].Health = healthDead
		pool.repairShards(false)
		owner := pool.findNode(pool.shards[0].Current.Owner)
		require.Contains(t, pool.nodes[1:11], owner, "the least loaded quarter")
		owners[owner.Record.Peer.Name] = true
	}
	require.Greater(t, len(owners), 3)
}
