package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestSuccessorKeepsRevisionOnlyIfNothingRan(t *testing.T) {
	for runCount, expectedEpoch := range map[uint64]ids.Epoch{1: 1, 2: epoch.ReservationSize + 1} {
		f := newFixture(t, 2)
		f.pauseBuild()
		f.confirmNodes(0, 1)
		before := f.GetRevision().Snapshot
		f.failOver(f.ExportState()(), newStoppedStatus(), newStoppedStatus())
		require.Nil(t, f.GetRevision(), "nothing is shown before the nodes confirm in this term")
		f.confirmNodes(0)
		report := f.newReport(1)
		report.RunCount = runCount
		f.sendReport(1, report)
		require.Equal(t, expectedEpoch == 1, proto.Equal(before, f.requireStop(expectedEpoch, 1, "ss")))
	}
}

func TestSuccessorCompletesInterruptedResume(t *testing.T) {
	f := newFixture(t, 2)
	f.requestStop(1)
	f.confirmNodes(0)
	f.sendReport(1, f.newReport(1, newHit(6, 2)))
	f.failOver(f.ExportState()(), &pb.GateStatus{Mode: pb.Mode_MODE_RUN, Epoch: 1, RunCount: 2}, newStoppedStatus())
	require.Equal(t, pb.Mode_MODE_RUN, f.getDirective(1).Mode)
	require.EqualValues(t, 6, f.getDirective(1).ConsumedHitId)
}

func TestSuccessorNeverResumesNodeThatItHasNotProbed(t *testing.T) {
	f := newFixture(t, 2)
	f.failOver(f.ExportState()(), &pb.GateStatus{Mode: pb.Mode_MODE_RUN, RunCount: 1})
	f.advanceTime(epoch.TakeoverTimeout)
	f.answerProbe(1, newStoppedStatus())
	f.confirmNodes(0, 1)
	f.requireStop(epoch.ReservationSize+1, 1, "ss")
}

// The second node has failed together with the coordinator, and its shard is recovered on the first.
func TestSuccessorListsThreadsOfNodeThatFailedWithPredecessor(t *testing.T) {
	for _, isRecoveryLate := range []bool{false, true} {
		f := newFixture(t, 2)
		f.silentShards[1], f.nodes[1].Health = true, pb.NodeHealth_NODE_HEALTH_UNREACHABLE
		f.failOver(f.ExportState()(), newStoppedStatus())
		f.confirmNodes(0)
		f.advanceTime(epoch.ListingTimeout - 1)
		require.Empty(t, f.events)
		expectedRevision := uint32(1)
		if isRecoveryLate {
			f.advanceTime(1)
			require.False(t, f.requireStop(epoch.ReservationSize+1, 1, "s").Complete)
			require.Contains(t, f.events[1].GetNotice(), "threads on node-1 may be missing")
			expectedRevision = 2
		}
		f.shards[1].Current = &pb.LogConfiguration{Generation: 2, Owner: f.nodes[0].Record.Peer}
		f.applyTopology()
		f.sendShardState(1)
		require.False(t, f.requireStop(epoch.ReservationSize+1, expectedRevision, "sl").Complete)
	}
}

func TestSuccessorWaitsForNoFailedNodeWhoseThreadsAndLinesAreKnown(t *testing.T) {
	for _, test := range []struct{ isSilent, hasLines, isListed bool }{{true, true, true}, {false, true, true}, {true, false, true}, {true, true, false}} {
		f := newFixture(t, 2)
		f.pauseBuild()
		f.confirmNodes(0, 1)
		if f.silentShards[1] = true; test.isSilent {
			f.nodes[1].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
		}
		f.failOver(f.ExportState()(), newStoppedStatus())
		f.advanceTime(epoch.TakeoverTimeout)
		f.confirmNodes(0)
		f.advanceTime(epoch.StopTimeout)
		f.config.Threads.PlaceThread(&pb.ThreadInfo{Id: 2}, 1)
		f.HandleBackupListing(1, test.isListed, test.hasLines, f.now)
		require.Equal(t, test.isSilent && test.hasLines && test.isListed, f.GetRevision() != nil, "%+v", test)
	}
}

// Both nodes answer the probe, but the state and the report of the second are late.
func TestSuccessorWaitsForThreadsOfLiveNode(t *testing.T) {
	for _, stateArrives := range []bool{true, false} {
		f := newFixture(t, 2)
		f.silentShards[1] = true
		f.failOver(f.ExportState()(), newStoppedStatus(), newStoppedStatus())
		f.confirmNodes(0)
		f.advanceTime(2 * epoch.TakeoverTimeout)
		require.Empty(t, f.events)

		states := "s"
		if stateArrives {
			states = "s?"
			f.sendShardState(1)
		} else {
			f.advanceTime(epoch.ListingTimeout - 2*epoch.TakeoverTimeout)
		}
		require.False(t, f.requireStop(epoch.ReservationSize+1, 1, states).Complete)
	}
}

func TestSuccessorWaitsForStateThatReportHasOvertaken(t *testing.T) {
	f := newFixture(t, 1)
	f.silentShards[0] = true
	f.failOver(f.ExportState()(), newStoppedStatus())
	f.confirmNodes(0)
	require.Empty(t, f.events)
	f.sendShardState(0)
	require.True(t, f.requireStop(epoch.ReservationSize+1, 1, "s").Complete)
}

func TestWaitForRequesterHasDeadline(t *testing.T) {
	f := newFixture(t, 2)
	f.requestStop(1)
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	f.advanceTime(epoch.RequesterTimeout - epoch.StopTimeout)
	require.Empty(t, f.requireStop(1, 1, "s?").Hits)
	require.Contains(t, f.events[1].GetNotice(), "node-1 caused this stop")
	f.sendReport(1, f.newReport(1, newHit(1, 2)))
	f.RefreshStop()
	require.Len(t, f.requireStop(1, 2, "ss").Hits, 1)
}

func TestThreadsFromOneBackupAreListedWhileAnotherIsSilent(t *testing.T) {
	f := newFixture(t, 2)
	f.silentShards[1] = true
	f.failOver(&pb.EpochState{Started: true}, &pb.GateStatus{Mode: pb.Mode_MODE_RUN}, &pb.GateStatus{Mode: pb.Mode_MODE_RUN})
	f.advanceTime(epoch.ListingTimeout)
	f.pauseBuild()
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	stopEpoch := f.GetRevision().Snapshot.Epoch

	f.config.Threads.PlaceThread(&pb.ThreadInfo{Id: 2}, 1)
	f.HandleBackupListing(1, false, false, f.now)
	require.Len(t, f.requireStop(stopEpoch, 2, "s?").UnlistedNodes, 1)
	f.HandleBackupListing(1, true, false, f.now)
	require.Empty(t, f.requireStop(stopEpoch, 3, "s?").UnlistedNodes)
}

func TestSuccessorCancelsAStepThatIsLaterThanItsRecord(t *testing.T) {
	f := newFixture(t, 1)
	f.pauseBuild()
	f.confirmNodes(0)
	f.failOver(f.ExportState()(), &pb.GateStatus{Mode: pb.Mode_MODE_STOP, Epoch: 2, RunCount: 2, HasStep: true})
	report := f.newReport(0)
	report.RunCount = 2
	f.sendReport(0, report)
	require.True(t, f.GetRevision().Snapshot.StepCancelled)
}
