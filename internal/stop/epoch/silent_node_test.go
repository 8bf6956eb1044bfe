package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestHitOfASilentNodeIsShownInTheNextStop(t *testing.T) {
	f := newFixture(t, 2)
	f.requestStop(0)
	f.sendReport(0, f.newReport(0, newHit(1, 1)))
	f.advanceTime(epoch.StopTimeout)
	require.False(t, f.GetRevision().Snapshot.Complete)
	f.resumeBuild()
	f.requestStop(1)
	f.confirmNodes(0)
	f.sendReport(1, f.newReport(1, newHit(1, 2)))
	require.True(t, f.IsStopped())
	require.Len(t, f.GetRevision().Snapshot.Hits, 1)
	require.EqualValues(t, 2, f.GetRevision().Snapshot.Hits[0].Thread)
}

func TestSuccessorNamesANodeWhoseThreadsNobodyLists(t *testing.T) {
	f := newFixture(t, 2)
	f.silentShards[1] = true
	f.failOver(&pb.EpochState{Started: true}, &pb.GateStatus{Mode: pb.Mode_MODE_RUN}, &pb.GateStatus{Mode: pb.Mode_MODE_RUN})
	f.advanceTime(epoch.ListingTimeout)
	f.pauseBuild()
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	require.True(t, f.IsStopped())
	require.False(t, f.GetRevision().Snapshot.Complete)
	require.Len(t, f.GetRevision().Snapshot.UnlistedNodes, 1)
}
