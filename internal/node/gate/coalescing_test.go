package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/scheduler"
	"allstop/internal/stop/epoch"
)

func (f *fixture) HostsShard(id ids.Shard) bool { return id == 0 }
func (f *fixture) HasHitCandidates() bool       { return !f.lacksHitCandidates }
func (f *fixture) CancelUnrelatedTurns()        { f.turnCancellationCount++ }
func (*fixture) ParkWaitingThreads()            {}
func (*fixture) ExpediteCommits()               {}

func (f *fixture) TrackUnreleasedEnvelopes() func() bool {
	hadUnreleasedEnvelopes := f.hasUnreleasedEnvelopes
	return func() bool { return hadUnreleasedEnvelopes && f.hasUnreleasedEnvelopes }
}

func (f *fixture) IsEnvelopePending(*pb.LinkPosition) bool { return f.isEnvelopePending }

func (f *fixture) BroadcastMarker(marker uint64) { f.sentMarkers = append(f.sentMarkers, marker) }

func (f *fixture) stopForHit(wakerShard *uint32) {
	f.sequence++
	f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence, Mode: pb.Mode_MODE_STOP, Coalesce: true, WakerShard: wakerShard}, false, time.Now())
}

// requirePhaseAfter requires that the present phase lasts exactly for duration.
func (f *fixture) requirePhaseAfter(t *testing.T, duration time.Duration, expected Phase) {
	t.Helper()
	previous := f.gate.GetPhase()
	f.passTime(duration - 1)
	require.Equal(t, previous, f.gate.GetPhase())
	f.passTime(1)
	require.Equal(t, expected, f.gate.GetPhase())
}

func TestWokenThreadGetsItsTimeSliceUntilTheTimeout(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		runGateTest(t, func(t *testing.T, f *fixture) {
			f.stopForHit(nil)
			task := f.scheduler.NewTask(nil, nil)
			task.LeaveSafePoint(true)
			f.requirePhaseAfter(t, coalescingWindow, Closing)
			if isStarved {
				f.requirePhaseAfter(t, coalescingTimeout-coalescingWindow, Closed)
			}
			task.EnterSafePoint(scheduler.Parked)
			f.gate.AdvanceStop()
			require.Equal(t, Closed, f.gate.GetPhase())
		})
	}
}

func TestOnlyTheMarkerOfThisStopEndsTheWaitForTheWaker(t *testing.T) {
	for offset, expectedDuration := range []time.Duration{coalescingTimeout, coalescingWindow} {
		runGateTest(t, func(t *testing.T, f *fixture) {
			f.gate.HandleMarker(1<<markerSequenceBits + f.sequence + uint64(offset))
			// The markers of an earlier stop and of an earlier term arrive late.
			f.gate.HandleMarker(1<<markerSequenceBits | f.sequence)
			f.gate.HandleMarker(f.sequence + 1000)
			f.stopForHit(new(uint32(1)))
			f.requirePhaseAfter(t, expectedDuration, Closed)
			require.Empty(t, f.sentMarkers)
		})
	}
}

func TestWakerSendsOneMarkerAfterItsLastEnvelope(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.hasUnreleasedEnvelopes = true
		f.stopForHit(new(uint32(0)))
		f.passTime(coalescingTimeout / 2)
		require.Empty(t, f.sentMarkers)
		f.hasUnreleasedEnvelopes = false
		for range 2 {
			f.gate.AdvanceStop()
			require.Equal(t, []uint64{1<<markerSequenceBits | f.sequence}, f.sentMarkers)
		}
	})
}

// requireLimit lets the closed gate report.
func (f *fixture) requireLimit(t *testing.T, expected pb.CoalescingLimit) {
	close(f.confirmation)
	f.passTime(epoch.ReportTimeout)
	require.Equal(t, 1, f.reportCount)
	require.Equal(t, expected, f.lastLimit)
}

func TestSlowThreadsKeepTheirTurnsUntilTheTimeout(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		task := f.scheduler.NewTask(nil, nil)
		task.LeaveSafePoint(true)
		f.stopForHit(new(uint32(0)))
		for range coalescingTimeout/time.Millisecond - 1 {
			f.passTime(time.Millisecond)
			f.gate.CountWork(CallStepCount)
			f.gate.AdvanceStop()
			require.Equal(t, Coalescing, f.gate.GetPhase())
		}
		task.EnterSafePoint(scheduler.Parked)
		f.gate.AdvanceStop()
		require.Equal(t, Closed, f.gate.GetPhase())
		f.requireLimit(t, pb.CoalescingLimit_COALESCING_LIMIT_UNSPECIFIED)
	})
}

func TestThreadsThatNeverPauseGetMaxStepCountInEachPhase(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.scheduler.NewTask(nil, nil).LeaveSafePoint(true)
		f.stopForHit(new(uint32(0)))
		f.passTime(coalescingWindow)
		for _, phase := range []Phase{Coalescing, Closing} {
			for range maxStepCount / TurnStepCount {
				require.Equal(t, phase, f.gate.GetPhase())
				f.gate.CountWork(TurnStepCount)
				f.gate.AdvanceStop()
			}
			require.Len(t, f.sentMarkers, 1)
		}
		require.Equal(t, Closed, f.gate.GetPhase())
		f.requireLimit(t, pb.CoalescingLimit_COALESCING_LIMIT_WORK)
	})
}

func TestSleepThatLacksRunningTimeIsAwaitedOrReported(t *testing.T) {
	for delay, expected := range map[time.Duration]pb.CoalescingLimit{maxWindowExtension: 0, 2 * maxWindowExtension: pb.CoalescingLimit_COALESCING_LIMIT_CLOCK} {
		runGateTest(t, func(t *testing.T, f *fixture) {
			clock := f.gate.config.Clock
			alarm := clock.SetAlarmAfter(clock.ReadInstant(), int64(delay), func() {})
			f.gate.ApplyDirective(1, &pb.Directive{Sequence: 2, Mode: pb.Mode_MODE_STOP, Coalesce: true, ClockNs: int64(delay)}, false, time.Now())
			f.requireLimit(t, expected)
			require.Equal(t, expected == 0, alarm.HasFired())
		})
	}
}

func TestWokenThreadGetsItsTimeSliceAfterALostMarker(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.scheduler.NewTask(nil, nil).LeaveSafePoint(true)
		f.stopForHit(new(uint32(1)))
		f.requirePhaseAfter(t, coalescingTimeout, Closing)
		f.requirePhaseAfter(t, (epoch.StopTimeout-coalescingTimeout)/closingBudgetDivisor, Closed)
		f.requireLimit(t, pb.CoalescingLimit_COALESCING_LIMIT_TIME)
	})
}

func TestDeliveryRoundWaitsForItsEnvelopesWithTheClockStopped(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.sendDirective(pb.Mode_MODE_STOP, nil)
		close(f.confirmation)
		f.passTime(time.Millisecond)
		clockNs := f.gate.config.Clock.ReadNs()
		f.isEnvelopePending = true
		round := &pb.DeliveryRound{Awaited: []*pb.LinkPosition{{FromShard: 1, LinkSequence: 1}}}
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence + 1, Mode: pb.Mode_MODE_STOP, DeliveryRound: round}, false, time.Now())
		f.passTime(coalescingTimeout - 1)
		require.True(t, f.gate.AdmitsEnvelopes())
		require.True(t, f.gate.IsFrozen())
		require.Equal(t, 1, f.reportCount)
		f.isEnvelopePending = false
		f.gate.HandleEnvelopes()
		require.Equal(t, 2, f.reportCount)
		require.Equal(t, clockNs, f.gate.config.Clock.ReadNs())
	})
}

func TestRepeatedDirectiveDoesNotCancelTheMarker(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.hasUnreleasedEnvelopes = true
		f.stopForHit(new(uint32(0)))
		expectedMarker := 1<<markerSequenceBits | f.sequence
		f.sendDirective(pb.Mode_MODE_STOP, nil)
		f.hasUnreleasedEnvelopes = false
		f.passTime(coalescingWindow)
		require.Equal(t, []uint64{expectedMarker}, f.sentMarkers)
	})
}

func TestDelayOfTheDirectiveCountsAgainstCoalescing(t *testing.T) {
	const delay, roundTrip = 40 * time.Millisecond, 3 * time.Millisecond
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.directiveDelay, f.delayError = delay, roundTrip
		f.stopForHit(new(uint32(1)))
		f.requirePhaseAfter(t, epoch.StopTimeout/2-2*delay-roundTrip, Closed)
		f.requireLimit(t, pb.CoalescingLimit_COALESCING_LIMIT_TIME)
	})
}

// The directive of a round seems as late as the epoch is old, but only the first directive tells how late the report will be.
func TestDeliveryRoundHasTheDeadlineOfTheFirstDirective(t *testing.T) {
	const epochAge, roundTrip = 60 * time.Millisecond, 3 * time.Millisecond
	for _, delay := range []time.Duration{0, 40 * time.Millisecond} {
		runGateTest(t, func(t *testing.T, f *fixture) {
			f.directiveDelay, f.delayError = delay, roundTrip
			f.stopForHit(nil)
			f.passTime(epochAge - delay)
			f.directiveDelay, f.isEnvelopePending = epochAge, true
			round := &pb.DeliveryRound{Awaited: []*pb.LinkPosition{{FromShard: 1, LinkSequence: 1}}}
			f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence + 1, Mode: pb.Mode_MODE_STOP, DeliveryRound: round}, false, time.Now())
			f.requirePhaseAfter(t, coalescingTimeout-epochAge-delay-roundTrip, Closed)
			f.requireLimit(t, pb.CoalescingLimit_COALESCING_LIMIT_TIME)
			require.Equal(t, delay+roundTrip, f.gate.coalescing.maxDirectiveDelay)
		})
	}
}

func TestTurnsAfterALateDirectiveLeaveTimeForTheReport(t *testing.T) {
	for delay, expected := range map[time.Duration]time.Duration{
		148 * time.Millisecond: 20 * time.Millisecond,
		210 * time.Millisecond: minClosingTime,
		// This stop is partial in any case.
		time.Second: coalescingTimeout - coalescingWindow,
	} {
		runGateTest(t, func(t *testing.T, f *fixture) {
			f.scheduler.NewTask(nil, nil).LeaveSafePoint(true)
			f.directiveDelay = delay
			f.stopForHit(nil)
			f.requirePhaseAfter(t, coalescingWindow, Closing)
			require.Equal(t, 1, f.turnCancellationCount)
			f.requirePhaseAfter(t, expected, Closed)
		})
	}
}

func TestNodeWithoutHitCandidatesAwaitsNoMarker(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.lacksHitCandidates = true
		f.stopForHit(new(uint32(1)))
		f.requirePhaseAfter(t, coalescingWindow, Closed)
		f.requireLimit(t, pb.CoalescingLimit_COALESCING_LIMIT_UNSPECIFIED)
	})
}

func TestNodeOfTheWakerStaysOpenUntilTheDirective(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.lacksHitCandidates = true
		f.gate.AddHit(&pb.Hit{Thread: 1}, new(uint32(0)))
		f.gate.AdvanceStop()
		f.passTime(coalescingTimeout / 2)
		require.Equal(t, Coalescing, f.gate.GetPhase())
		f.stopForHit(new(uint32(0)))
		require.Equal(t, Closed, f.gate.GetPhase())
		require.Len(t, f.sentMarkers, 1)
	})
}

func TestMarkerDoesNotWaitForLaterTraffic(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.hasUnreleasedEnvelopes = true
		f.stopForHit(new(uint32(0)))
		f.passTime(coalescingWindow)
		f.scheduler.NewTask(nil, nil).LeaveSafePoint(true)
		f.hasUnreleasedEnvelopes = false
		f.gate.AdvanceStop()
		require.Len(t, f.sentMarkers, 1)
	})
}

func TestSleepOfAThreadThatCannotHitIsNeitherAwaitedNorEnded(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		clock := f.gate.config.Clock
		alarm := clock.SetAlarmAfter(clock.ReadInstant(), int64(maxWindowExtension), func() {})
		alarm.IsRelevantToStop = func() bool { return false }
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: 2, Mode: pb.Mode_MODE_STOP, Coalesce: true, ClockNs: int64(maxWindowExtension)}, false, time.Now())
		f.requirePhaseAfter(t, coalescingWindow, Closed)
		f.requireLimit(t, pb.CoalescingLimit_COALESCING_LIMIT_UNSPECIFIED)
		require.False(t, alarm.HasFired())
	})
}
