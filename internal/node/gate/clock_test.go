package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestSleepsContinueAfterAMissedStop(t *testing.T) {
	for _, hasLearnedOfStop := range []bool{false, true} {
		runGateTest(t, func(t *testing.T, f *fixture) {
			clock := f.gate.config.Clock
			f.hasThreads = true
			deadline := clock.SetAlarmAt(int64(time.Minute), func() {})
			f.passTime(30 * time.Second)
			delay := clock.SetAlarm(int64(time.Second), func() {})
			if hasLearnedOfStop {
				f.sendDirective(pb.Mode_MODE_STOP, nil)
			}
			f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence + 1, Mode: pb.Mode_MODE_RUN, Epoch: 1}, false, time.Now())
			f.passTime(time.Second)
			require.True(t, delay.HasFired())
			f.passTime(time.Minute - time.Second - 1)
			require.False(t, deadline.HasFired())
			f.passTime(1)
			require.True(t, deadline.HasFired())
		})
	}
}

func TestClosedGateAdoptsTheBuildClock(t *testing.T) {
	for _, mode := range []pb.Mode{pb.Mode_MODE_STOP, pb.Mode_MODE_STEP} {
		runGateTest(t, func(t *testing.T, f *fixture) {
			clock := f.gate.config.Clock
			timeout := clock.SetAlarm(int64(time.Second), func() {})
			f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence + 1, Mode: mode, Step: &pb.Step{Id: 1}, ClockNs: int64(time.Minute)}, true, time.Now())
			f.passTime(time.Second)
			require.EqualValues(t, time.Minute, clock.ReadNs())

			f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence + 2, Mode: pb.Mode_MODE_RUN, ClockNs: int64(time.Minute)}, false, time.Now())
			f.passTime(time.Second - 1)
			require.False(t, timeout.HasFired())
			f.passTime(1)
			require.True(t, timeout.HasFired())
		})
	}
}

func TestLateStopDropsTheClockLead(t *testing.T) {
	for name, directive := range map[string]*pb.Directive{
		"pause":                     {Mode: pb.Mode_MODE_STOP},
		"hit on another node":       {Mode: pb.Mode_MODE_STOP, Coalesce: true},
		"step":                      {Mode: pb.Mode_MODE_STEP, Step: &pb.Step{Id: 1}},
		"resume with a pending hit": {Mode: pb.Mode_MODE_RUN},
	} {
		t.Run(name, func(t *testing.T) {
			runGateTest(t, func(t *testing.T, f *fixture) {
				f.hasThreads = true
				f.passTime(30 * time.Second)
				if directive.Mode == pb.Mode_MODE_RUN {
					f.gate.AddHit(&pb.Hit{Thread: 1}, nil)
					f.gate.AdvanceStop()
					f.passTime(time.Second)
				}
				directive.Sequence, directive.Epoch, directive.ClockNs = f.sequence+1, 1, int64(time.Second)
				f.gate.ApplyDirective(1, directive, true, time.Now())
				f.passTime(time.Second)
				require.InDelta(t, directive.ClockNs, f.gate.config.Clock.ReadNs(), float64(coalescingWindow))
			})
		})
	}
}
