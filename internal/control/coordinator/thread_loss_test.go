package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// newPlanAfterLoss returns the repaired plan for two shards whose nodes are all gone, in a pool of nodeCount others.
func newPlanAfterLoss(nodeCount int) *plan {
	var nodes []*pb.NodeStatus
	for index := range nodeCount {
		peer := &pb.Peer{Name: ids.Node(fmt.Sprint("new-", index)), Incarnation: 1}
		nodes = append(nodes, &pb.NodeStatus{Record: &pb.NodeRecord{Peer: peer, Slots: 1}, Health: pb.NodeHealth_NODE_HEALTH_ALIVE})
	}
	log := &pb.LogConfiguration{Generation: 1, Owner: &pb.Peer{Name: "owner"}, Backups: []*pb.Peer{{Name: "backup"}}}
	p := newPlanner(0).newPlan([]*pb.Shard{{Current: log, Active: log}, {Id: 1, Current: log, Active: log}}, nodes)
	p.repairShards(nil, false, time.Now())
	return p
}

func TestRestartRetiresAllShardsAndGivesThemNoFurtherThread(t *testing.T) {
	p := newPlanAfterLoss(3)
	require.NotEmpty(t, p.fatalError)
	p.restartLostThreads(false, false)
	require.Empty(t, p.fatalError)
	require.Equal(t, ids.Shard(2), findMainShard(p.shards))
	require.Len(t, p.changed, 3)

	next := p.newPlan(p.shards, p.nodes.all)
	next.repairShards(nil, false, time.Now())
	next.restartLostThreads(false, false)
	require.Empty(t, next.changed)
	placements, _ := next.placeThreads(nil, 20)
	require.NotContains(t, placements, uint32(0))
	require.NotContains(t, placements, uint32(1))

	next = p.newPlan(p.shards, p.nodes.all)
	next.restartLostThreads(true, false)
	require.Equal(t, ids.Shard(3), findMainShard(next.shards))
}

func TestRestartWaitsForTheResumeAndForTwoNodes(t *testing.T) {
	for _, test := range []struct {
		nodeCount      int
		isInEpoch      bool
		expectedReason string
	}{{3, true, "after the resume"}, {1, false, "once two nodes are alive"}, {0, false, "once two nodes are alive"}} {
		p := newPlanAfterLoss(test.nodeCount)
		p.restartLostThreads(false, test.isInEpoch)
		require.Empty(t, p.fatalError)
		require.Empty(t, p.changed)
		require.Contains(t, p.waitingReason, test.expectedReason)
	}
}

func TestLostHistoryRestartsOnlyABuildThatAsksForIt(t *testing.T) {
	for _, restartsThreads := range []bool{false, true} {
		p := growBuild(t, newEncodingPool(4))
		c, previousShardCount := p.c, len(p.c.shards)
		c.loop.RunEvent(func() {
			c.record.Options = &pb.BuildOptions{ClientKeyDigest: []byte("digest"), RestartsLostThreads: restartsThreads}
			c.client = newClientLink(c.record)
			owner := c.shards[0].Current.Owner.Name
			c.applyEvents(owner, c.members[owner], &pb.BuildEvents{Sequence: 1 << 60, FatalError: "artifact is lost", IsStateLost: true})
		})
		require.Equal(t, !restartsThreads, c.isEnding())
		for range 2 {
			require.NoError(t, p.runRound(t.Context()))
		}
		c.loop.RunEvent(func() { require.Equal(t, restartsThreads, findMainShard(c.shards) == ids.Shard(previousShardCount)) })
	}
}
