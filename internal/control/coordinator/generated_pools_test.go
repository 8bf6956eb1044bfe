package coordinator

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
	"allstop/internal/net/membership/membershiptest"
)

func TestLogsOfGeneratedPoolsSurviveEveryToleratedFailure(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		pool := newTestPool(4+random.IntN(6), 10)
		// The shards are placed before their nodes are impaired or drained, and must follow those changes.
		pool.placeThreads(nil, len(pool.nodes))
		for _, node := range pool.nodes {
			membershiptest.DrawStatus(random, node)
		}
		requireLogsSurviveFailures(t, pool, seed)
	}
}

func TestLogsWithoutAnOwnerSurviveEveryToleratedFailure(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		pool := newTestPool(4+random.IntN(6), 10)
		for _, node := range pool.nodes {
			membershiptest.DrawStatus(random, node)
		}
		owner := pool.nodes[0]
		owner.Record.Labels["gpu"], owner.Record.Draining = "yes", false
		pool.placeThreads(map[string]string{"gpu": "yes"}, 1)
		owner.Health = healthDead
		requireLogsSurviveFailures(t, pool, seed)
	}
}

func TestLogsOfGeneratedPoolsSurviveDeparturesAndEveryToleratedFailure(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		pool := newTestPool(4+random.IntN(6), 10)
		pool.placeThreads(nil, len(pool.nodes))
		for _, node := range pool.nodes {
			membershiptest.DrawStatus(random, node)
		}
		// The signals arrive at any step of the repair, and of each other's handovers.
		var leaving []*pb.NodeStatus
		repairAndExit := func() {
			require.Empty(t, pool.repairShards(false).unreadableShards, "seed %d", seed)
			pool.reportReady()
			leaving = slices.DeleteFunc(leaving, func(node *pb.NodeStatus) bool {
				if pool.hasLogOnNode(node) {
					return false
				}
				node.Health = healthDead
				return true
			})
		}
		for _, index := range membershiptest.DrawLeavingNodes(random, pool.nodes) {
			for range random.IntN(3) {
				repairAndExit()
			}
			membershiptest.MarkAsLeaving(pool.nodes[index])
			leaving = append(leaving, pool.nodes[index])
		}
		for range 10 {
			repairAndExit()
		}
		require.Empty(t, leaving, "seed %d: these nodes would exit with logs at their timeout", seed)
		requireLogsSurviveFailures(t, pool, seed)
	}
}

// hasLogOnNode reports whether the controllers would tell the agent of node to wait.
func (p *testPool) hasLogOnNode(node *pb.NodeStatus) bool {
	isNode := func(peer *pb.Peer) bool { return peer.EqualVT(node.Record.Peer) }
	return slices.ContainsFunc(p.shards, func(record *pb.Shard) bool {
		return slices.ContainsFunc([]*pb.LogConfiguration{record.Current, record.Active, record.Handover.GetLog()}, func(log *pb.LogConfiguration) bool {
			return isNode(log.GetOwner()) || slices.ContainsFunc(log.GetBackups(), isNode)
		})
	})
}

// requireLogsSurviveFailures repairs pool, and checks each tolerated failure by itself.
func requireLogsSurviveFailures(t *testing.T, pool *testPool, seed uint64) {
	groups := membershiptest.ListToleratedFailures(pool.nodes)
	if len(groups) == 0 {
		return
	}
	for range 5 {
		pool.repairShards(false)
		pool.reportReady()
	}
	require.Empty(t, pool.repairShards(false).changed, "seed %d", seed)
	largestPair := 0
	for _, group := range groups {
		if len(group) <= 2 {
			largestPair = max(largestPair, len(group))
		}
		failed := &testPool{planner: newPlanner(10), shards: pool.shards, ready: pool.ready, now: pool.now}
		for index, node := range pool.nodes {
			if failed.nodes = append(failed.nodes, node.CloneVT()); slices.Contains(group, index) {
				failed.nodes[index].Health = healthDead
			}
		}
		require.Empty(t, failed.repairShards(false).unreadableShards, "seed %d, loss of the nodes %v", seed, group)
	}
	require.LessOrEqual(t, int(membership.ComputeTolerance(pool.nodes, nil).NodeCount), largestPair, "seed %d", seed)
}
