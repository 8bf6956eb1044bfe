package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestInheritedThreadsAreListedUntilTheBackupsHaveAnswered(t *testing.T) {
	f := newFixture(t, 2)
	f.silentShards[1] = true
	f.failOver(&pb.EpochState{Started: true}, &pb.GateStatus{Mode: pb.Mode_MODE_RUN}, &pb.GateStatus{Mode: pb.Mode_MODE_RUN})
	f.config.Threads.InheritThreads([]*pb.SavedThread{{Info: &pb.ThreadInfo{Id: 2}, Shard: 1}, {Info: &pb.ThreadInfo{Id: 3}, Shard: 1}})
	f.advanceTime(epoch.ListingTimeout)
	f.pauseBuild()
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	require.Equal(t, []ids.Node{getNodeName(1)}, f.GetRevision().Snapshot.UnlistedNodes)
	require.Equal(t, pb.ThreadState_THREAD_STATE_UNCONFIRMED, f.GetRevision().FindThread(2).GetState())
	require.NotNil(t, f.GetRevision().FindThread(3))

	f.config.Threads.PlaceThread(&pb.ThreadInfo{Id: 2}, 1)
	f.HandleBackupListing(1, true, true, f.now)
	require.Empty(t, f.GetRevision().Snapshot.UnlistedNodes)
	require.NotNil(t, f.GetRevision().FindThread(2))
	require.Nil(t, f.GetRevision().FindThread(3))
}
