package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
	"allstop/test/harness/knownbug"
)

// The predecessor has failed before it saved thread 2.
func TestSuccessorListsAThreadWhoseNodeAndBackupsAreSilent(t *testing.T) {
	f := newFixture(t, 2)
	f.silentShards[1] = true
	f.failOver(&pb.EpochState{Started: true}, &pb.GateStatus{Mode: pb.Mode_MODE_RUN}, &pb.GateStatus{Mode: pb.Mode_MODE_RUN})
	f.advanceTime(epoch.ListingTimeout)
	f.pauseBuild()
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	require.NotNil(t, f.GetRevision().FindThread(1))
	knownbug.ExpectFailure(t, "K1", true, f.GetRevision().FindThread(2) != nil)
}

func TestMessageBeyondTheRetainedSizeKeepsItsValueIfItsNodeFails(t *testing.T) {
	f, _ := failNodeBeforeFetch(t)
	knownbug.ExpectFailure(t, "K14", 0, f.GetRevision().CountUnavailableMessages())
}

func TestStopWhoseOnlyHitIsOnASilentNodeIsAnnouncedInTime(t *testing.T) {
	f := newFixture(t, 2)
	f.requestStop(1)
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	require.True(t, f.IsInEpoch())
	knownbug.ExpectFailure(t, "K37", true, f.IsStopped())
}

func TestSuccessorAnnouncesItsStopInTimeBesideAFailedNode(t *testing.T) {
	f := newFixture(t, 2)
	f.silentShards[1], f.nodes[1].Health = true, pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	f.failOver(f.ExportState()(), newStoppedStatus())
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	require.True(t, f.IsInEpoch())
	knownbug.ExpectFailure(t, "K37", true, f.IsStopped())
}
