package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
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

func TestUnloggedHitIsRecognizedByItsPosition(t *testing.T) {
	f := newFixture(t, 1)
	for index, positionID := range []uint64{5, 5, 6} {
		hit := newHit(uint64(index+1), 1)
		hit.PositionId = positionID
		f.requestStop(0)
		f.sendReport(0, f.newReport(0, hit))
		if require.Equal(t, index != 1, f.IsStopped(), "hit %d", index); f.IsStopped() {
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
