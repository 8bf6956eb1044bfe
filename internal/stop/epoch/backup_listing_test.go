package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestBackupsListOnlyShardsWhoseOwnersAreSilentOrLate(t *testing.T) {
	f := newFixture(t, 3)
	f.pauseBuild()
	f.confirmNodes(0, 1, 2)
	f.silentShards[1], f.silentShards[2], f.nodes[2].Health = true, true, pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	f.failOver(f.ExportState()(), newStoppedStatus(), newStoppedStatus())
	require.False(t, f.NeedsBackupListing(1))
	require.True(t, f.NeedsBackupListing(2))
	f.advanceTime(epoch.TakeoverTimeout)
	require.False(t, f.NeedsBackupListing(0))
	require.True(t, f.NeedsBackupListing(1))
}
