package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestStepOverTheEndOfTheLastThreadResumesTheBuild(t *testing.T) {
	for name, expectedPhase := range map[string]epoch.Phase{
		"no thread": epoch.PhaseRunning, "other thread": epoch.PhaseStopped, "spawn in flight": epoch.PhaseStopped,
		"late node": epoch.PhaseStopped, "pause": epoch.PhaseStopped, "earlier hold": epoch.PhaseRunning,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			f.pauseBuild()
			f.confirmNodes(0)
			otherReport := f.newReport(1)
			if name != "other thread" {
				otherReport.Shards[0].Threads = nil
			}
			if name != "late node" {
				f.sendReport(1, otherReport)
			}
			f.advanceTime(epoch.StopTimeout)
			if name == "earlier hold" {
				f.HoldStop("alice")
			}
			step := f.stepThread(1)
			if f.requestStop(0); name == "pause" {
				f.pauseBuild()
			}
			report := f.newReport(0, &pb.Hit{Id: 1, Thread: 1, Reason: pb.HitReason_HIT_REASON_STEP_ENDED, StepId: step.Id})
			shard := report.Shards[0]
			if shard.Threads = nil; name == "spawn in flight" {
				shard.Sent, shard.Unacknowledged = []uint64{0, 1}, []*pb.EnvelopeHeader{{ToShard: 1, LinkSequence: 1, Spawn: &pb.ThreadInfo{Id: 9, Shard: 1}}}
			}
			f.sendReport(0, report)
			require.Equal(t, expectedPhase, f.GetPhase())
			if expectedPhase == epoch.PhaseRunning {
				require.EqualValues(t, 1, f.getDirective(0).ConsumedHitId)
				require.Equal(t, pb.Mode_MODE_RUN, f.getDirective(1).Mode)
			}
		})
	}
}
