package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
	"allstop/internal/stop/snapshot"
)

func TestRefreshCompletesStopAfterARecovery(t *testing.T) {
	f := newFixture(t, 2)
	f.requestStop(1)
	f.confirmNodes(0)
	f.sendReport(1, f.newReport(1, newHit(7, 2)))
	f.nodes[1].Health = pb.NodeHealth_NODE_HEALTH_DEAD
	f.shards[1].Current = &pb.LogConfiguration{Generation: 2, Owner: f.nodes[0].Record.Peer}
	f.applyTopology()
	f.RefreshStop()
	f.requireStop(1, 2, "sl")

	f.sendShardState(1)
	repeated := newHit(3, 2)
	repeated.FirstId = 7
	report, recovered := f.newReport(0, repeated), f.newReport(1).Shards[0]
	recovered.Generation, report.Shards = 2, append(report.Shards, recovered)
	f.TakeEffects()
	f.HandleReport(getNodeName(0), snapshot.PrepareReport(report), f.now)
	require.Contains(t, f.TakeEffects().Events[0].GetNotice(), "have been recovered")
	f.requireStop(1, 2, "sl")
	f.RefreshStop()
	shown := f.requireStop(1, 3, "ss")
	require.True(t, shown.Complete)
	require.Len(t, shown.Hits, 1)
	require.Equal(t, getNodeName(0), shown.Nodes[shown.Threads[1].Node].Name)

	f.resumeBuild()
	require.EqualValues(t, 3, f.getDirective(0).ConsumedHitId)
}

func TestRefreshCompletesStopWithAShardAddedDuringIt(t *testing.T) {
	f := newFixture(t, 1)
	f.pauseBuild()
	f.advanceTime(epoch.StopTimeout)
	f.addNode()
	f.applyTopology()
	report, added := f.newReport(0), f.newReport(1)
	report.Shards[0].Sent, added.Shards[0].Accepted = []uint64{0, 1}, []uint64{1}
	f.sendReport(0, report)
	f.sendReport(1, added)
	f.RefreshStop()
	require.True(t, f.requireStop(1, 2, "ss").Complete)
}

func TestStopNamesUnlistedNodesUntilTheirThreadsAreKnown(t *testing.T) {
	f := newFixture(t, 2)
	f.silentShards[1] = true
	f.failOver(&pb.EpochState{Started: true}, &pb.GateStatus{Mode: pb.Mode_MODE_RUN}, &pb.GateStatus{Mode: pb.Mode_MODE_RUN})
	f.advanceTime(epoch.ListingTimeout)
	f.pauseBuild()
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	stopEpoch := f.GetRevision().Snapshot.Epoch
	require.EqualValues(t, "node-1", f.requireStop(stopEpoch, 1, "s").UnlistedNodes[0])

	f.sendShardState(1)
	require.Empty(t, f.requireStop(stopEpoch, 2, "s?").UnlistedNodes)
}
