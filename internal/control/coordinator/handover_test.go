package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// startHandover returns a stopped pool whose one shard has a draining owner and a successor.
func startHandover(t *testing.T) (pool *testPool, first, successor *pb.LogConfiguration) {
	pool = newTestPool(8, 1)
	pool.placeThreads(nil, 1)
	first = pool.shards[0].Current
	pool.findNode(first.Owner).Record.Draining = true
	pool.repairShards(true)
	require.Same(t, first, pool.shards[0].Current)
	require.True(t, pool.shards[0].Handover.AwaitsCommands)
	return pool, first, pool.shards[0].Handover.Log
}

func TestOwnerKeepsItsShardUntilTheSuccessorIsReady(t *testing.T) {
	pool, _, successor := startHandover(t)
	require.Empty(t, pool.repairShards(true).changed)

	pool.reportReady()
	stopping := pool.planner.newPlan(pool.shards, pool.nodes)
	stopping.isStopping = true
	stopping.repairShards(pool.ready, true, pool.now)
	require.Empty(t, stopping.changed)

	pool.repairShards(true)
	require.Same(t, successor, pool.shards[0].Current)
	require.Same(t, successor, pool.shards[0].Active)
	require.Nil(t, pool.shards[0].Handover)
}

func TestInterruptedHandoverNeverReusesItsGeneration(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt               func(owner, successor *pb.NodeStatus)
		hasHandover, keepsOwner bool
	}{
		"undone drain":       {func(owner, _ *pb.NodeStatus) { owner.Record.Draining = false }, false, true},
		"dead owner":         {func(owner, _ *pb.NodeStatus) { owner.Health = healthDead }, false, false},
		"silent successor":   {func(_, successor *pb.NodeStatus) { successor.Health = healthUnreachable }, true, true},
		"draining successor": {func(_, successor *pb.NodeStatus) { successor.Record.Draining = true }, true, true},
	} {
		pool, first, successor := startHandover(t)
		test.interrupt(pool.findNode(first.Owner), pool.findNode(successor.Owner))
		pool.repairShards(true)
		record := pool.shards[0]
		require.Equal(t, successor.Generation+1, record.Current.Generation, name)
		require.Equal(t, test.hasHandover, record.Handover != nil, name)
		require.Equal(t, test.keepsOwner, record.Current.Owner == first.Owner, name)
		require.Same(t, first, record.Active, name)
	}
}

func TestHandoverDoesNotAwaitTheCommandsOfABrokenDisk(t *testing.T) {
	pool, first, _ := startHandover(t)
	pool.findNode(first.Owner).Impairment = diskImpairment
	pool.repairShards(false)
	require.False(t, pool.shards[0].Handover.AwaitsCommands)
}

func TestDrainPrefersASuccessorOfTheOwnersSize(t *testing.T) {
	pool := newTestPool(20, 1)
	pool.placeThreads(nil, 1)
	owner, large := pool.findNode(pool.shards[0].Current.Owner), pool.findNode(pool.shards[0].Current.Backups[0])
	owner.Record.Slots, large.Record.Slots, owner.Record.Draining = 8, 8, true
	pool.repairShards(false)
	require.Same(t, large.Record.Peer, pool.shards[0].Handover.Log.Owner)
}

func TestHandoverReplacesABackupWithAFullDisk(t *testing.T) {
	pool, _, successor := startHandover(t)
	pool.findNode(successor.Backups[0]).Impairment = diskImpairment
	pool.repairShards(false)
	require.NotContains(t, pool.shards[0].Handover.Log.Backups, successor.Backups[0])
}

func TestDrainMovesNoThreadToAFullDisk(t *testing.T) {
	for _, hasBegun := range []bool{false, true} {
		pool := newTestPool(4, 1)
		for _, node := range pool.nodes[:2] {
			node.Record.Labels = map[string]string{"os": "windows"}
		}
		pool.placeThreads(pool.nodes[0].Record.Labels, 1)
		owner, other := pool.nodes[0], pool.nodes[1]
		if pool.shards[0].Current.Owner != owner.Record.Peer {
			owner, other = other, owner
		}
		if owner.Record.Draining = true; hasBegun {
			pool.repairShards(false)
		}
		other.Impairment = diskImpairment
		for range 3 {
			pool.reportReady()
			pool.repairShards(false)
		}
		require.Same(t, owner.Record.Peer, pool.shards[0].Current.Owner)

		other.Impairment = nil
		for range 3 {
			pool.repairShards(false)
			pool.reportReady()
		}
		require.Same(t, other.Record.Peer, pool.shards[0].Current.Owner)
	}
}

func TestOverdueHandoverIsAbandonedAndGetsLongerNextTime(t *testing.T) {
	pool, first, _ := startHandover(t)
	reportOverdue := func() *plan {
		plan := pool.planner.newPlan(pool.shards, pool.nodes)
		plan.recoveryErrors = map[ids.Shard]recoveryError{0: {pool.shards[0].Handover.Log.Generation, "no backup answers"}}
		plan.repairShards(pool.ready, false, pool.now)
		pool.shards = plan.shards
		return plan
	}
	reportOverdue()
	for range 3 {
		require.Nil(t, pool.shards[0].Handover)
		pool.reportReady()
		pool.repairShards(false)
	}
	require.Same(t, first.Owner, pool.shards[0].Active.Owner)

	pool.now = pool.now.Add(handoverRetryDelay)
	pool.repairShards(false)
	require.Equal(t, "waiting for a handover: no backup answers", reportOverdue().waitingReason)
	pool.now = pool.now.Add(handoverRetryDelay)
	reportOverdue()
	require.Nil(t, pool.shards[0].Handover)
}
