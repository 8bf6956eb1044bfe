package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
	"allstop/test/harness/knownbug"
)

func TestStormBesideASilentNodeIsOneEpochWithoutARefresh(t *testing.T) {
	f := newFixture(t, 2)
	f.requestStop(0)
	f.sendReport(0, f.newReport(0, newHit(1, 1)))
	f.advanceTime(epoch.StopTimeout)
	f.resumeBuild()
	f.requestStop(1)
	f.confirmNodes(0)
	f.sendReport(1, f.newReport(1, newHit(1, 2)))
	knownbug.ExpectFailure(t, "K31", false, f.IsStopped())
}

func TestSuccessorListsAThreadWhoseNodeAndBackupsAreSilent(t *testing.T) {
	f := newFixture(t, 2)
	f.silentShards[1] = true
	f.failOver(&pb.EpochState{Started: true}, &pb.GateStatus{Mode: pb.Mode_MODE_RUN}, &pb.GateStatus{Mode: pb.Mode_MODE_RUN})
	f.advanceTime(epoch.ListingTimeout)
	f.pauseBuild()
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	require.True(t, f.IsStopped())
	knownbug.ExpectFailure(t, "K1", 2, len(f.GetRevision().Snapshot.Threads))
}
