package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
	"allstop/test/harness/knownbug"
)

func TestStopIsCompleteBesideAReplay(t *testing.T) {
	f := newFixture(t, 1)
	f.pauseBuild()
	report := f.newReport(0)
	report.Shards[0].Threads[0].State = pb.ThreadState_THREAD_STATE_LOST
	f.sendReport(0, report)
	f.advanceTime(epoch.StopTimeout)
	require.True(t, f.IsStopped())
	knownbug.ExpectFailure(t, "K32", true, f.GetRevision().Snapshot.Complete)
}
