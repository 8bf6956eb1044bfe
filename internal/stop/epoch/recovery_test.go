package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestStopWaitsForShardThatIsBeingRecovered(t *testing.T) {
	f := newFixture(t, 2)
	f.shards[1].Current = &pb.LogConfiguration{Generation: 2, Owner: f.shards[0].Current.Owner}
	f.applyTopology()
	f.pauseBuild()
	f.confirmNodes(0)
	require.Equal(t, epoch.PhaseStopping, f.GetPhase(), "the report lacks shard 1")

	f.sendShardState(1)
	require.Equal(t, []ids.Node{getNodeName(0)}, f.directedNodes)
	for _, state := range []pb.ThreadState{pb.ThreadState_THREAD_STATE_LOST, stateStopped} {
		require.Equal(t, epoch.PhaseStopping, f.GetPhase())
		report, recovered := f.newReport(0), f.newReport(1).Shards[0]
		recovered.Generation, recovered.Threads[0].State = 2, state
		report.Shards = append(report.Shards, recovered)
		f.sendReport(0, report)
	}
	require.True(t, f.requireStop(1, 1, "ss").Complete)
}

func TestMissedDeadlineCountsOnlyAgainstFewNodes(t *testing.T) {
	for confirmedCount, expectedNodes := range map[int][]ids.Node{14: {getNodeName(14), getNodeName(15)}, 13: nil} {
		f := newFixture(t, 16)
		f.pauseBuild()
		for node := range confirmedCount {
			f.confirmNodes(node)
		}
		f.HandleTimeout(f.now.Add(epoch.StopTimeout))
		require.Equal(t, expectedNodes, f.TakeEffects().LateNodes)
	}
}
