package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/stop/epoch"
)

func TestThreadThatLeavesALateNodeIsNotLost(t *testing.T) {
	f := newFixture(t, 2)
	f.pauseBuild()
	f.confirmNodes(0)
	f.HandleTimeout(f.now.Add(epoch.StopTimeout))
	require.Equal(t, []ids.Node{"node-1"}, f.TakeEffects().LateNodes)
	f.resumeBuild()

	// The planner hands the shard over after three such misses, although its node is alive.
	f.handOverShard(1, 0)
	f.pauseBuild()
	f.confirmNodes(0)
	require.False(t, f.IsStopped(), "the report precedes the start of the shard")
	f.sendShardState(1)
	f.sendReport(0, f.newSuccessorReport(0, 1))
	require.True(t, f.requireStop(2, 1, "ss").Complete)
}
