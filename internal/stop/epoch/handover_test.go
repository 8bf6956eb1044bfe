package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func (f *fixture) handOverShard(shard, successor int) {
	log := &pb.LogConfiguration{Generation: f.shards[shard].Current.Generation + 1, Owner: f.nodes[successor].Record.Peer, FollowsHandover: true}
	f.shards[shard] = &pb.Shard{Id: uint32(shard), Current: log, Active: log}
	f.applyTopology()
}

// newSuccessorReport is newReport for a node that also has shard.
func (f *fixture) newSuccessorReport(node, shard int, hits ...*pb.Hit) *pb.Report {
	report, added := f.newReport(node, hits...), f.newReport(shard).Shards[0]
	added.Generation = f.shards[shard].Current.Generation
	report.Shards = append(report.Shards, added)
	return report
}

func TestHandoverInAStopChangesOnlyTheNodeAndConsumesTheRepeatedHit(t *testing.T) {
	f := newFixture(t, 3)
	f.requestStop(1)
	f.sendReport(1, f.newReport(1, newHit(9, 2)))
	f.confirmNodes(0, 2)
	f.requireStop(1, 1, "sss")

	f.handOverShard(1, 2)
	require.True(t, f.IsHandingOver())
	// The previous owner exits, and the successor's first report precedes the start of the shard.
	f.nodes[1].Health = pb.NodeHealth_NODE_HEALTH_DEAD
	f.applyTopology()
	f.confirmNodes(2)
	f.requireStop(1, 1, "sss")

	f.sendShardState(1)
	repetition := newHit(4, 2)
	repetition.FirstId = 9
	f.sendReport(2, f.newSuccessorReport(2, 1, repetition))
	shown := f.requireStop(1, 2, "sss")
	require.False(t, f.IsHandingOver())
	require.True(t, shown.Complete)
	require.Len(t, shown.Hits, 1)
	require.Len(t, shown.Nodes, 2)
	require.Equal(t, getNodeName(2), shown.Nodes[shown.Threads[1].Node].Name)
	f.resumeBuild()
	require.EqualValues(t, 4, f.getDirective(2).ConsumedHitId)
}

func TestThreadIsLostIfItsSuccessorFailsBeforeItReports(t *testing.T) {
	f := newFixture(t, 3)
	f.pauseBuild()
	f.confirmNodes(0, 1, 2)
	f.handOverShard(1, 2)
	f.nodes[2].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	f.applyTopology()
	f.requireStop(1, 2, "slu")
	require.False(t, f.IsHandingOver())
}

func TestLateSuccessorIsUnconfirmedUntilARefresh(t *testing.T) {
	f := newFixture(t, 2)
	f.pauseBuild()
	f.handOverShard(1, 0)
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	f.requireStop(1, 1, "s?")
	f.sendShardState(1)
	f.sendReport(0, f.newSuccessorReport(0, 1))
	f.requireStop(1, 1, "s?")
	f.RefreshStop()
	f.requireStop(1, 2, "ss")
}

func TestStepContinuesOnTheSuccessor(t *testing.T) {
	f := newFixture(t, 2)
	f.pauseBuild()
	f.confirmNodes(0, 1)
	step := f.stepThread(2)
	f.handOverShard(1, 0)
	require.Equal(t, epoch.PhaseStepping, f.GetPhase())
	f.sendShardState(1)
	require.Len(t, f.directedNodes, 1, "the first directive may have preceded the thread")
	require.Equal(t, pb.Mode_MODE_STEP, f.getDirective(0).Mode)
	require.Equal(t, step.Id, f.getDirective(0).Step.Id)
}
