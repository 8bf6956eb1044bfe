package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestHitIsNotConsumedWhileItsShardLeavesTheNode(t *testing.T) {
	f := newFixture(t, 2)
	f.shards = append(f.shards, &pb.Shard{Id: 2, Current: &pb.LogConfiguration{Generation: 1, Owner: f.nodes[1].Record.Peer}})
	f.applyTopology()
	f.requestStop(1)
	f.shards[1].Current = &pb.LogConfiguration{Generation: 2, Owner: f.nodes[0].Record.Peer}
	f.applyTopology()
	f.confirmNodes(0)
	f.sendReport(1, f.newReport(1, newHit(7, 2)))
	f.advanceTime(1 << 30)

	require.Equal(t, pb.Mode_MODE_RUN, f.getDirective(1).Mode)
	require.Zero(t, f.getDirective(1).ConsumedHitId, "the previous owner would let the thread pass the breakpoint")
}

func TestRepeatedHitIsShownOnlyIfItsOriginalWasNot(t *testing.T) {
	f := newFixture(t, 1)
	reportHit := func(id, firstID uint64) {
		hit := newHit(id, 1)
		hit.FirstId = firstID
		f.requestStop(0)
		f.sendReport(0, f.newReport(0, hit))
	}
	reportHit(20, 10)
	require.Len(t, f.requireStop(1, 1, "s").Hits, 1)
	f.resumeBuild()

	reportHit(30, 10)
	require.False(t, f.IsStopped())
	require.EqualValues(t, 30, f.getDirective(0).ConsumedHitId)
}

func TestWithdrawnHitIsConsumedUnseenAfterItsShardHasReturned(t *testing.T) {
	f := newFixture(t, 1)
	withdrawn := newHit(7, 1)
	withdrawn.IsWithdrawn = true
	f.requestStop(0)
	f.sendReport(0, f.newReport(0, withdrawn))
	require.False(t, f.IsStopped())
	require.EqualValues(t, 7, f.getDirective(0).ConsumedHitId, "the node would request stops without end")
}

func TestHitSurvivesHandoversToNodesThatHaveWithdrawnIt(t *testing.T) {
	f := newFixture(t, 3)
	f.requestStop(1)
	f.sendReport(1, f.newReport(1, newHit(9, 2)))
	f.confirmNodes(0, 2)
	repeatOnSuccessor := func(node int, id uint64, earlierHits ...*pb.Hit) *pb.Hit {
		f.handOverShard(1, node)
		f.sendShardState(1)
		repetition := newHit(id, 2)
		repetition.FirstId = 9
		f.sendReport(node, f.newSuccessorReport(node, 1, append(earlierHits, repetition)...))
		require.Len(t, f.GetRevision().Snapshot.Hits, 1)
		return repetition.CloneVT()
	}
	withdrawn := repeatOnSuccessor(2, 20)
	withdrawn.IsWithdrawn = true
	repeatOnSuccessor(0, 30)
	f.handOverShard(0, 2)
	f.sendShardState(0)
	f.handOverShard(2, 0)
	report := f.newSuccessorReport(2, 0, withdrawn)
	f.sendReport(2, report)
	require.Len(t, f.GetRevision().Snapshot.Hits, 1)
}

func TestHitOfACommandDoesNotReplaceTheShownHitOfItsThread(t *testing.T) {
	f := newFixture(t, 1)
	native, repeated := newHit(11, 1), newHit(30, 1)
	native.Native, repeated.FirstId = &pb.NativeHit{}, 10
	for _, hit := range []*pb.Hit{newHit(10, 1), native, repeated} {
		f.requestStop(0)
		f.sendReport(0, f.newReport(0, hit))
		if require.Equal(t, hit != repeated, f.IsStopped()); f.IsStopped() {
			f.resumeBuild()
		}
	}
}

func TestSuccessorShowsNoRepetitionOfAShownHit(t *testing.T) {
	for _, isResumeSaved := range []bool{true, false} {
		f := newFixture(t, 1)
		f.requestStop(0)
		f.sendReport(0, f.newReport(0, newHit(10, 1)))
		state := f.ExportState()()
		if f.resumeBuild(); isResumeSaved {
			state = f.ExportState()()
		}
		f.failOver(state, &pb.GateStatus{Mode: pb.Mode_MODE_RUN, Epoch: 1})

		repeated := newHit(30, 1)
		repeated.FirstId = 10
		f.requestStop(0)
		f.sendReport(0, f.newReport(0, repeated))
		require.False(t, f.IsStopped(), "isResumeSaved = %t", isResumeSaved)
	}
}

func TestSuccessorShowsTheEndOfAStepThatWasNotSaved(t *testing.T) {
	f := newFixture(t, 1)
	f.failOver(f.ExportState()(), &pb.GateStatus{Mode: pb.Mode_MODE_STOP, Epoch: 2, HasStep: true, StepId: 5, HasHits: true})
	f.sendReport(0, f.newReport(0, &pb.Hit{Id: 10, Thread: 1, Reason: pb.HitReason_HIT_REASON_STEP, StepId: 5}))
	require.Len(t, f.GetRevision().Snapshot.Hits, 1)
	require.False(t, f.GetRevision().Snapshot.StepCancelled)
}

func TestSuccessorShowsOnceThatAStepHasEndedItsThread(t *testing.T) {
	for _, hasNodeLeft := range []bool{true, false} {
		f := newFixture(t, 1)
		f.pauseBuild()
		f.confirmNodes(0)
		hits := []*pb.Hit{{Id: 10, Thread: 5, Reason: pb.HitReason_HIT_REASON_STEP_ENDED, StepId: f.stepThread(1).Id}}
		f.requestStop(0)
		f.sendReport(0, f.newReport(0, hits...))
		f.failOver(f.ExportState()(), &pb.GateStatus{Mode: pb.Mode_MODE_STOP, Epoch: 2, EndedEpoch: 1})
		if hasNodeLeft {
			hits = nil
		}
		f.sendReport(0, f.newReport(0, hits...))
		require.Len(t, f.GetRevision().Snapshot.Hits, 1, "hasNodeLeft = %t", hasNodeLeft)
	}
}

func TestSuccessorConsumesTheShownHitsOfSilentNodes(t *testing.T) {
	repeated := newHit(30, 1)
	repeated.FirstId = 10
	for _, isShown := range []bool{true, false} {
		for _, hit := range []*pb.Hit{newHit(10, 1), repeated} {
			f := newFixture(t, 1)
			f.requestStop(0)
			f.sendReport(0, f.newReport(0, newHit(10, 1)))
			f.failOver(f.ExportState()())
			f.advanceTime(epoch.TakeoverTimeout)
			f.advanceTime(epoch.TakeoverTimeout)
			require.Empty(t, f.GetRevision().Snapshot.Hits)
			if isShown {
				f.AddShownHits([]*pb.HitIdentity{{Thread: 1, FirstId: 10}})
			}
			f.resumeBuild()
			f.failOver(f.ExportState()(), &pb.GateStatus{Mode: pb.Mode_MODE_STOP, Epoch: 1, HasHits: true})

			f.requestStop(0)
			f.sendReport(0, f.newReport(0, hit))
			require.Equal(t, !isShown, f.IsStopped(), "isShown = %t, hit %v", isShown, hit)
		}
	}
}
