package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

const (
	healthAlive       = pb.NodeHealth_NODE_HEALTH_ALIVE
	healthUnreachable = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	healthDead        = pb.NodeHealth_NODE_HEALTH_DEAD
)

// testPool runs placement rounds as the placer does, without Raft.
type testPool struct {
	planner *planner
	nodes   []*pb.NodeStatus
	shards  []*pb.Shard
	ready   map[ids.Shard]uint32
	now     time.Time
}

func newTestPool(nodeCount, maxNodeCount int) *testPool {
	pool := &testPool{planner: newPlanner(maxNodeCount), ready: map[ids.Shard]uint32{}, now: time.Unix(1, 0)}
	for index := range nodeCount {
		record := &pb.NodeRecord{Peer: &pb.Peer{Name: ids.Node(fmt.Sprintf("node-%d", index)), Incarnation: 1}, Slots: 1}
		pool.nodes = append(pool.nodes, &pb.NodeStatus{Record: record, Health: healthAlive})
	}
	return pool
}

func (p *testPool) findNode(peer *pb.Peer) *pb.NodeStatus {
	return newNodeIndex(p.nodes).findStatus(peer)
}

func restartNode(node *pb.NodeStatus) {
	node.Record.Peer = &pb.Peer{Name: node.Record.Peer.Name, Incarnation: node.Record.Peer.Incarnation + 1}
	node.Health = healthAlive
}

func (p *testPool) placeThreads(selector map[string]string, count int) (placements []uint32, reason string) {
	plan := p.planner.newPlan(p.shards, p.nodes)
	placements, reason = plan.placeThreads(selector, count)
	p.shards = plan.shards
	return placements, reason
}

func (p *testPool) repairShards(isStopped bool) *plan {
	plan := p.planner.newPlan(p.shards, p.nodes)
	plan.repairShards(p.ready, isStopped, p.now)
	p.shards = plan.shards
	return plan
}

func (p *testPool) reportReady() {
	for _, record := range p.shards {
		// An owner freezes its shard only with an active log.
		if p.ready[ids.Shard(record.Id)] = record.Current.GetGeneration(); record.Handover != nil && record.Current == record.Active {
			p.ready[ids.Shard(record.Id)] = record.Handover.Log.Generation
		}
	}
}

func countByShard(placements []uint32) map[uint32]int {
	counts := map[uint32]int{}
	for _, id := range placements {
		counts[id]++
	}
	return counts
}

func TestPlacementGrowsToTheNodeLimitAndThenSpreadsEvenly(t *testing.T) {
	pool := newTestPool(8, 5)
	placements, _ := pool.placeThreads(nil, 2)
	require.Equal(t, []uint32{0, 1}, placements)

	placements, _ = pool.placeThreads(nil, 100)
	owners := map[ids.Node]bool{}
	for _, record := range pool.shards {
		owners[record.Current.Owner.Name] = true
		require.InDelta(t, 20, countByShard(placements)[record.Id], 1)
	}
	require.Len(t, pool.shards, 5)
	require.Len(t, owners, 5)
}

func TestPlacementIsProportionalToSlots(t *testing.T) {
	pool := newTestPool(3, 10)
	pool.nodes[0].Record.Slots, pool.nodes[1].Record.Slots, pool.nodes[2].Record.Slots = 2, 4, 8
	pool.placeThreads(nil, 3)
	placements, _ := pool.placeThreads(nil, 70)
	for id, count := range countByShard(placements) {
		require.EqualValues(t, 5*pool.findNode(pool.shards[id].Current.Owner).Record.Slots, count)
	}
}

func TestWaitingThreadsAddOnlyAsManyIdleNodesAsTheyNeed(t *testing.T) {
	for name, test := range map[string]struct{ ownedCount, maxNodeCount, expectedCount int }{
		"below the default limit": {2, 0, 3},
		"at the default limit":    {limits.DefaultNodeCount, 0, 3},
		"near max-nodes":          {2, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			pool := newTestPool(limits.DefaultNodeCount+10, test.maxNodeCount)
			pool.placeThreads(nil, test.ownedCount)
			plan := pool.planner.newPlan(pool.shards, pool.nodes)
			var otherCount uint32
			for _, node := range pool.nodes {
				if plan.shardCounts[node.Record.Peer.Name] == 0 {
					node.Load, otherCount = &pb.NodeLoad{FreeSlots: &pb.FreeSlots{Count: 2 * (otherCount % 2)}}, otherCount+1
				}
			}
			plan.growShards(shortage{count: 5, isWaiting: true})
			require.Len(t, plan.changed, test.expectedCount)
			for _, record := range plan.changed {
				require.EqualValues(t, 2, pool.findNode(record.Current.Owner).Load.FreeSlots.Count)
				require.Equal(t, 1, plan.shardCounts[record.Current.Owner.Name])
			}
		})
	}
}

func TestNewThreadsStayWithinTheDefaultNodeCount(t *testing.T) {
	pool := newTestPool(limits.DefaultNodeCount+10, 0)
	pool.placeThreads(nil, 2*limits.DefaultNodeCount)
	require.Len(t, pool.shards, limits.DefaultNodeCount)
}

func TestPlacementFollowsLabels(t *testing.T) {
	pool, selector := newTestPool(3, 10), map[string]string{"os": "linux"}
	pool.nodes[1].Record.Labels = selector
	_, reason := pool.placeThreads(map[string]string{"os": "plan9"}, 1)
	require.Equal(t, `no node has the labels {"os": "plan9"}; the available labels are os=linux`, reason)

	pool.nodes[1].Health = healthDead
	placements, _ := pool.placeThreads(selector, 2)
	require.Equal(t, []uint32{0, 0}, placements)
	require.Equal(t, `waiting for a live node with the labels {"os": "linux"}`, pool.repairShards(false).waitingReason)

	pool.nodes[1].Health = healthAlive
	pool.repairShards(false)
	require.Equal(t, ids.Node("node-1"), pool.shards[0].Active.Owner.Name)
}

func TestShardsAndBackupsAvoidNodesThatWereRecentlySilent(t *testing.T) {
	pool := newTestPool(12, 6)
	for _, node := range pool.nodes[:5] {
		node.Instability = 60_000
	}
	for _, node := range pool.nodes[5:] {
		node.Load, node.Instability = &pb.NodeLoad{BuildCount: 10}, 5000
	}
	pool.placeThreads(nil, 6)
	pool.findNode(pool.shards[0].Current.Owner).Health = healthDead
	pool.repairShards(false)
	require.EqualValues(t, 2, pool.shards[0].Current.Generation)
	for _, record := range pool.shards {
		for _, peer := range append([]*pb.Peer{record.Current.Owner}, record.Current.Backups...) {
			require.EqualValues(t, 5000, pool.findNode(peer).Instability, "shard %d uses %s", record.Id, peer.Name)
		}
	}
}

func TestRecentSilenceOfMostNodesIsIgnored(t *testing.T) {
	pool := newTestPool(12, 1)
	for _, node := range pool.nodes[1:] {
		node.Instability = 60_000
	}
	pool.nodes[0].Load = &pb.NodeLoad{BuildCount: 1}
	pool.placeThreads(nil, 1)
	require.NotEqual(t, ids.Node("node-0"), pool.shards[0].Current.Owner.Name)
}

func TestBackupsPreferOtherZones(t *testing.T) {
	pool := newTestPool(12, 12)
	for index, node := range pool.nodes {
		node.Record.Labels = map[string]string{membership.ZoneLabel: fmt.Sprint(index % 2)}
	}
	pool.placeThreads(nil, 12)
	for _, record := range pool.shards {
		require.Len(t, record.Current.Backups, backupCount)
		for _, backup := range record.Current.Backups {
			require.NotEqual(t, pool.findNode(record.Current.Owner).Record.Labels, pool.findNode(backup).Record.Labels)
		}
	}
}

func TestShardMovesOnlyOffADeadOwnerAndActivatesOnlyWhenReady(t *testing.T) {
	pool := newTestPool(4, 1)
	pool.placeThreads(nil, 1)
	first := pool.shards[0].Current
	pool.findNode(first.Owner).Health = healthUnreachable
	require.Empty(t, pool.repairShards(false).changed)

	pool.findNode(first.Owner).Health = healthDead
	pool.reportReady()
	pool.repairShards(false)
	require.NotEqual(t, first.Owner.Name, pool.shards[0].Current.Owner.Name)
	require.Empty(t, pool.repairShards(false).changed)
	require.Same(t, first, pool.shards[0].Active)
	require.True(t, pool.shards[0].Current.FollowsCrash)

	pool.reportReady()
	pool.repairShards(false)
	require.EqualValues(t, 2, pool.shards[0].Active.Generation)
}

func TestEvictionReplacesASilentBackupFirst(t *testing.T) {
	pool := newTestPool(5, 1)
	pool.placeThreads(nil, 1)
	first := pool.shards[0].Current
	pool.findNode(first.Owner).Impairment = diskImpairment
	pool.findNode(first.Backups[0]).Health = healthUnreachable
	pool.repairShards(false)
	require.Same(t, first.Owner, pool.shards[0].Current.Owner)

	pool.reportReady()
	pool.repairShards(false)
	pool.repairShards(false)
	require.NotContains(t, pool.shards[0].Active.Backups, first.Backups[0])
	require.NotEqual(t, first.Owner.Name, pool.shards[0].Current.Owner.Name)
}

// startEviction returns a pool whose one shard is on its way to a node that is not one of its backups.
func startEviction(t *testing.T) (pool *testPool, first *pb.LogConfiguration) {
	pool = newTestPool(5, 1)
	pool.placeThreads(nil, 1)
	first = pool.shards[0].Current
	pool.findNode(first.Owner).Impairment = diskImpairment
	for _, backup := range first.Backups {
		pool.findNode(backup).Load = &pb.NodeLoad{BuildCount: 1}
	}
	pool.repairShards(false)
	require.NotEqual(t, first.Owner.Name, pool.shards[0].Current.Owner.Name)
	require.False(t, pool.shards[0].Current.FollowsCrash)
	return pool, first
}

func TestShardReturnsToItsOwnerIfTwoBackupsDieDuringAnEviction(t *testing.T) {
	pool, first := startEviction(t)
	pool.findNode(first.Backups[0]).Health, pool.findNode(first.Backups[1]).Health = healthDead, healthDead
	pool.repairShards(false)
	require.Same(t, first.Owner, pool.shards[0].Current.Owner)
	for range 3 {
		pool.reportReady()
		require.Empty(t, pool.repairShards(false).fatalError)
	}
	require.NotEqual(t, first.Owner.Name, pool.shards[0].Active.Owner.Name)
}

func TestRecoveryErrorIsFatalOnlyWithoutThePreviousOwner(t *testing.T) {
	for name, test := range map[string]struct {
		changeOwner                     func(*pb.NodeStatus)
		expectedError, expectedWaitText string
	}{
		"alive":     {changeOwner: func(*pb.NodeStatus) {}},
		"silent":    {changeOwner: func(node *pb.NodeStatus) { node.Health = healthDead }, expectedWaitText: "to return"},
		"restarted": {changeOwner: restartNode, expectedError: "log dropped"},
	} {
		pool, first := startEviction(t)
		test.changeOwner(pool.findNode(first.Owner))
		plan := pool.planner.newPlan(pool.shards, pool.nodes)
		plan.recoveryErrors = map[ids.Shard]recoveryError{0: {generation: 2, text: "log dropped"}}
		plan.repairShards(pool.ready, false, pool.now)
		require.Equal(t, test.expectedError, plan.fatalError, name)
		require.Contains(t, plan.waitingReason, test.expectedWaitText, name)
		require.Equal(t, name == "alive", plan.shards[0].Current.Owner == first.Owner, name)
	}
}

func TestLossOfOwnerAndReadQuorumFailsTheBuild(t *testing.T) {
	for _, nodeCount := range []int{3, 6} {
		pool := newTestPool(nodeCount, 1)
		pool.placeThreads(nil, 1)
		var failedNodes []*pb.NodeStatus
		for _, peer := range append([]*pb.Peer{pool.shards[0].Active.Owner}, pool.shards[0].Active.Backups[1:]...) {
			failedNodes = append(failedNodes, pool.findNode(peer))
			pool.findNode(peer).Health = healthDead
		}
		plan := pool.repairShards(false)
		require.Empty(t, plan.changed)
		require.Empty(t, plan.fatalError)
		require.Contains(t, plan.waitingReason, failedNodes[1].Record.Peer.Name)

		pool.now = pool.now.Add(unrecoverableTimeout)
		require.Contains(t, pool.repairShards(false).fatalError, "cannot be proved complete")

		pool.planner = newPlanner(1)
		for _, node := range failedNodes {
			restartNode(node)
		}
		require.Contains(t, pool.repairShards(false).fatalError, "cannot be proved complete", "none can return, so there is no wait")
	}
}

// TestPlannerInvariants checks what spec/sealing.pml assumes of the planner, under any health states.
func TestPlannerInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := newTestPool(rapid.IntRange(2, 6).Draw(t, "node count"), 4)
		drawNode := func(t *rapid.T) *pb.NodeStatus {
			return pool.nodes[rapid.IntRange(0, len(pool.nodes)-1).Draw(t, "node")]
		}
		var previous []*pb.Shard
		t.Repeat(map[string]func(*rapid.T){
			"change health": func(t *rapid.T) {
				drawNode(t).Health = rapid.SampledFrom([]pb.NodeHealth{healthAlive, healthUnreachable, healthDead}).Draw(t, "health")
			},
			"restart": func(t *rapid.T) { restartNode(drawNode(t)) },
			"drain":   func(t *rapid.T) { drawNode(t).Record.Draining = rapid.Bool().Draw(t, "draining") },
			"ready":   func(*rapid.T) { pool.reportReady() },
			"repair":  func(t *rapid.T) { pool.repairShards(rapid.Bool().Draw(t, "stopped")) },
			"place": func(t *rapid.T) {
				count := rapid.IntRange(1, 6).Draw(t, "count")
				placements, _ := pool.placeThreads(nil, count)
				require.Len(t, placements, count)
				require.Less(t, int(slices.Max(placements)), len(pool.shards))
			},
			"": func(t *rapid.T) {
				for id, record := range pool.shards {
					require.EqualValues(t, id, record.Id)
					var old *pb.Shard
					if id < len(previous) {
						old = previous[id]
					}
					pool.checkTransition(t, old, record)
				}
				previous = pool.shards
			},
		})
	})
}

func (p *testPool) checkTransition(t *rapid.T, old, record *pb.Shard) {
	current := record.Current
	if record.Active != old.GetActive() {
		require.Same(t, current, record.Active)
		require.True(t, current.Generation == 1 || p.ready[ids.Shard(record.Id)] == current.Generation, "a generation is active before it is ready")
	}
	if log := record.Handover.GetLog(); log != nil && log != old.GetHandover().GetLog() {
		require.Greater(t, log.Generation, max(current.Generation, old.GetHandover().GetLog().GetGeneration()), "a generation has two writers")
		require.NotEqual(t, current.Owner.Name, log.Owner.Name)
	}
	if current == old.GetCurrent() {
		require.True(t, old.GetHandover() == nil || record.Handover == old.Handover, "a frozen owner gets no new log")
		return
	}
	if current.FollowsHandover {
		require.Same(t, old.Handover.Log, current)
		require.Same(t, current, record.Active)
		require.True(t, hasReadQuorum(current, newNodeIndex(p.nodes).isDead))
		return
	}
	require.Equal(t, max(old.GetCurrent().GetGeneration(), old.GetHandover().GetLog().GetGeneration())+1, current.Generation)
	require.Equal(t, healthAlive, p.findNode(current.Owner).GetHealth())
	require.NotEmpty(t, current.Backups)
	names := map[ids.Node]bool{current.Owner.Name: true}
	for _, backup := range current.Backups {
		require.True(t, isUsable(p.findNode(backup)))
		require.False(t, names[backup.Name], "%s holds two copies", backup.Name)
		names[backup.Name] = true
	}
	if old.GetCurrent() != nil && !current.Owner.EqualVT(old.Current.Owner) && !current.Owner.EqualVT(record.Active.Owner) {
		require.True(t, hasReadQuorum(record.Active, newNodeIndex(p.nodes).isDead), "the new owner cannot seal the log")
	}
}

// TestRepairConvergesAfterEachSingleFailure also covers a pool of three, where a shard has one backup meanwhile.
func TestRepairConvergesAfterEachSingleFailure(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := newTestPool(rapid.IntRange(3, 6).Draw(t, "node count"), 6)
		pool.placeThreads(nil, 6)
		repairPool := func(liveCount int) {
			for range 2 {
				require.Empty(t, pool.repairShards(false).fatalError)
				pool.reportReady()
			}
			require.Empty(t, pool.repairShards(false).changed)
			for _, record := range pool.shards {
				require.Same(t, record.Current, record.Active)
				require.Len(t, record.Active.Backups, min(backupCount, liveCount-1))
				require.False(t, slices.ContainsFunc(append([]*pb.Peer{record.Active.Owner}, record.Active.Backups...), newNodeIndex(pool.nodes).isDead))
			}
		}
		for _, index := range rapid.SliceOfN(rapid.IntRange(0, len(pool.nodes)-1), 1, 5).Draw(t, "failed nodes") {
			pool.nodes[index].Health = healthDead
			repairPool(len(pool.nodes) - 1)
			restartNode(pool.nodes[index])
			repairPool(len(pool.nodes))
		}
	})
}

func TestRecoveryStaysWithinMaxNodes(t *testing.T) {
	pool, labels := newTestPool(6, 1), map[string]string{"os": "linux"}
	for _, node := range pool.nodes {
		node.Record.Labels = labels
	}
	pool.placeThreads(nil, 1)
	pool.placeThreads(labels, 1)
	owner := pool.shards[0].Current.Owner
	pool.findNode(owner).Health = healthDead
	pool.repairShards(false)
	require.NotEqual(t, owner.Name, pool.shards[0].Current.Owner.Name)
	require.Equal(t, pool.shards[0].Current.Owner.Name, pool.shards[1].Current.Owner.Name)
}
