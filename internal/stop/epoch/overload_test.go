package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
	"allstop/test/harness/knownbug"
)

func TestThreadThatLeavesALateNodeIsNotLost(t *testing.T) {
	f := newFixture(t, 2)
	f.pauseBuild()
	f.confirmNodes(0)
	f.HandleTimeout(f.now.Add(epoch.StopTimeout))
	require.Equal(t, []ids.Node{"node-1"}, f.TakeEffects().LateNodes)
	f.resumeBuild()

	// The planner moves the shard after three such misses, although its node is alive.
	f.shards[1].Current = &pb.LogConfiguration{Generation: 2, Owner: f.shards[0].Current.Owner}
	f.applyTopology()
	f.pauseBuild()
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	require.True(t, f.IsStopped())
	require.Len(t, f.GetRevision().Snapshot.Threads, 2)
	knownbug.ExpectFailure(t, "K38", stateStopped, f.GetRevision().FindThread(2).GetState())
}
