package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestSuccessorThatIsReadyAfterItsOverdueReportFailsNoBuild(t *testing.T) {
	pool, _, _ := startHandover(t)
	c := New(Config{Record: &pb.BuildRecord{Id: 1, Term: 1}})
	runRound := func() {
		plan := pool.planner.newPlan(pool.shards, pool.nodes)
		plan.recoveryErrors = c.recoveryErrors
		plan.repairShards(c.readyGenerations, false, pool.now)
		require.Empty(t, plan.fatalError)
		pool.shards = plan.shards
	}
	sendEvents := func(log *pb.LogConfiguration, events *pb.ShardEvents) {
		c.shards, events.Generation = pool.shards, log.Generation
		c.applyShardEvents(log.Owner.Name, events)
		runRound()
	}

	// Only a second attempt continues after its overdue report.
	sendEvents(pool.shards[0].Handover.Log, &pb.ShardEvents{RecoveryError: "no backup answers"})
	sendEvents(pool.shards[0].Current, &pb.ShardEvents{Ready: true})
	pool.now = pool.now.Add(handoverRetryDelay)
	runRound()
	log := pool.shards[0].Handover.Log
	sendEvents(log, &pb.ShardEvents{RecoveryError: "no backup answers"})
	sendEvents(log, &pb.ShardEvents{Ready: true})
	require.Same(t, log, pool.shards[0].Active)

	runRound()
	require.Same(t, log, pool.shards[0].Current)
}
