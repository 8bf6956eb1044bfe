package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

func (p *testPool) setZones(getZone func(index int) int) {
	for index, node := range p.nodes {
		node.Record.Labels = map[string]string{membership.ZoneLabel: fmt.Sprint(getZone(index))}
	}
}

// requireRepair requires that all shards reach live nodes while no time passes.
func (p *testPool) requireRepair(t require.TestingT) {
	for range 3 {
		plan := p.repairShards(false)
		require.Empty(t, plan.fatalError+plan.waitingReason)
		p.reportReady()
	}
	require.Empty(t, p.repairShards(false).changed)
	for _, record := range p.shards {
		require.Same(t, record.Current, record.Active)
		require.False(t, slices.ContainsFunc(append([]*pb.Peer{record.Active.Owner}, record.Active.Backups...), newNodeIndex(p.nodes).isDead))
	}
}

func TestShardsSurviveTwoNodesAZoneOrAllSpotNodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeCount, zoneCount := rapid.IntRange(6, 40).Draw(t, "node count"), rapid.IntRange(2, 3).Draw(t, "zone count")
		pool := newTestPool(nodeCount, nodeCount)
		pool.setZones(func(index int) int { return index % zoneCount })
		// The first four nodes leave two that are no spot nodes outside each zone.
		for _, node := range pool.nodes[4:] {
			node.Record.Labels[membership.SpotLabel] = fmt.Sprint(rapid.Bool().Draw(t, "is spot"))
		}
		pool.placeThreads(nil, nodeCount)
		first, second := rapid.IntRange(0, nodeCount-1).Draw(t, "first"), rapid.IntRange(0, nodeCount-1).Draw(t, "second")
		isFailed := rapid.SampledFrom([]func(int) bool{
			func(index int) bool { return index == first || index == second },
			func(index int) bool { return index%zoneCount == first%zoneCount },
			func(index int) bool { return pool.nodes[index].Record.Labels[membership.SpotLabel] == "true" },
		}).Draw(t, "fault")
		for index, node := range pool.nodes {
			if isFailed(index) {
				node.Health = healthDead
			}
		}
		pool.requireRepair(t)
	})
}

func TestBackupsLeaveTheOwnersZoneOnceAnotherHasNodes(t *testing.T) {
	pool := newTestPool(8, 8)
	pool.setZones(func(index int) int { return index / 4 })
	setHealth := func(nodes []*pb.NodeStatus, health pb.NodeHealth) {
		for _, node := range nodes {
			node.Health = health
		}
	}
	setHealth(pool.nodes[4:], healthDead)
	pool.placeThreads(nil, 4)
	pool.requireRepair(t)
	setHealth(pool.nodes[4:], healthAlive)
	pool.requireRepair(t)
	setHealth(pool.nodes[:4], healthDead)
	pool.requireRepair(t)
}

func TestShardsWaitOnlyForABetterController(t *testing.T) {
	pool := newTestPool(100, 100)
	pool.setZones(func(index int) int { return index / 20 })
	pool.placeThreads(nil, 100)
	for _, node := range pool.nodes[:20] {
		node.Health = healthDead
	}
	repairShards := func(hasBetterController bool) *plan {
		plan := pool.planner.newPlan(pool.shards, pool.nodes)
		plan.hasBetterController = hasBetterController
		plan.repairShards(pool.ready, false, pool.now)
		return plan
	}
	require.NotEmpty(t, repairShards(false).changed)
	plan := repairShards(true)
	require.Empty(t, plan.changed)
	require.Contains(t, plan.waitingReason, "waiting for another controller")
	pool.now = pool.now.Add(isolationTimeout)
	require.NotEmpty(t, repairShards(true).changed)
}

// The new owner waits for the dead backups, and reports no error for a minute.
func TestBuildFailsInTimeIfBackupsDieDuringARecovery(t *testing.T) {
	pool := newTestPool(8, 8)
	pool.placeThreads(nil, 1)
	active := pool.shards[0].Active
	newNodeIndex(pool.nodes).findStatus(active.Owner).Health = healthDead
	successor := pool.repairShards(false).shards[0].Current.Owner
	for _, backup := range active.Backups {
		if !backup.EqualVT(successor) {
			newNodeIndex(pool.nodes).findStatus(backup).Health = healthDead
		}
	}
	require.Empty(t, pool.repairShards(false).fatalError)
	require.Equal(t, map[ids.Node]bool{successor.Name: true}, listStuckOwners(pool.shards, newNodeIndex(pool.nodes)))
	pool.now = pool.now.Add(unrecoverableTimeout)
	plan := pool.repairShards(false)
	require.Contains(t, plan.fatalError, "cannot be proved complete")
	listThreads := func(ids.Shard) []*pb.ThreadInfo {
		return []*pb.ThreadInfo{{Id: 1, Name: "main"}, {Id: 7, Name: "link"}}
	}
	require.Equal(t, fmt.Sprintf("\nlost with %s: 2 live threads: 1 (main), 7 (link)", active.Owner.Name), describeLoss(plan.unreadableShards, listThreads))
}

func TestNewCoordinatorContinuesTheWaitForALostLog(t *testing.T) {
	pool := newTestPool(8, 8)
	pool.placeThreads(nil, 1)
	active := pool.shards[0].Active
	for index, peer := range append([]*pb.Peer{active.Owner}, active.Backups...) {
		node := pool.findNode(peer)
		node.Health, node.DeadDurationNs = healthDead, int64(time.Duration(20+index)*time.Second)
	}
	pool.planner = newPlanner(8)
	require.Empty(t, pool.repairShards(false).fatalError)
	pool.now = pool.now.Add(unrecoverableTimeout - 21*time.Second)
	require.Empty(t, pool.repairShards(false).fatalError)
	pool.now = pool.now.Add(time.Second)
	require.Contains(t, pool.repairShards(false).fatalError, "cannot be proved complete")
}
