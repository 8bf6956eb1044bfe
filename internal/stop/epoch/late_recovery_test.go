package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestRefreshCompletesStopThatBeganDuringARecovery(t *testing.T) {
	f := newFixture(t, 2)
	f.shards[1].Current = &pb.LogConfiguration{Generation: 2, Owner: f.shards[0].Current.Owner}
	f.applyTopology()
	f.pauseBuild()
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	require.False(t, f.requireStop(1, 1, "sl").Complete)

	f.sendShardState(1)
	report, recovered := f.newReport(0), f.newReport(1).Shards[0]
	recovered.Generation, report.Shards = 2, append(report.Shards, recovered)
	f.sendReport(0, report)
	f.requireStop(1, 1, "sl")
	f.RefreshStop()
	require.True(t, f.requireStop(1, 2, "ss").Complete)
}
