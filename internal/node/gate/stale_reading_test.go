package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/buildclock"
	"allstop/internal/stop/epoch"
	"allstop/test/harness/knownbug"
)

const directiveAge = 2 * time.Second

// measureSleepAcrossCorrection returns the duration of a sleep of 1 s that begins as soon as the gate is open.
// The last directive to run, in epochNumber, was 2 s old on arrival, and its correction arrives 10 ms later.
func (f *fixture) measureSleepAcrossCorrection(t *testing.T, epochNumber ids.Epoch) (duration time.Duration) {
	t.Helper()
	const roundTripTime = 10 * time.Millisecond
	clock := f.gate.config.Clock
	var alarm *buildclock.Alarm
	beginSleepIfOpen := func() {
		if alarm == nil && f.gate.phase == Open {
			startTime := time.Now()
			alarm = clock.SetAlarmAfter(clock.ReadNs(), int64(time.Second), func() { duration = time.Since(startTime) })
		}
	}
	f.hasThreads = true
	beginSleepIfOpen()
	f.passTime(roundTripTime)
	correction := &pb.Directive{Sequence: f.sequence + 1, Mode: pb.Mode_MODE_RUN, Epoch: epochNumber, ClockNs: int64(directiveAge + roundTripTime)}
	f.directiveDelay = 0
	f.gate.ApplyDirective(1, correction, false, time.Now())
	beginSleepIfOpen()
	require.NotNil(t, alarm)
	f.passTime(time.Minute)
	require.True(t, alarm.HasFired())
	return duration
}

// sendLateDirectives sends one directive for each of modes, with the reading 0 and the delay directiveAge.
func (f *fixture) sendLateDirectives(epochNumber ids.Epoch, modes ...pb.Mode) {
	f.directiveDelay = directiveAge
	for _, mode := range modes {
		f.sequence++
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence, Mode: mode, Epoch: epochNumber}, false, time.Now())
	}
}

func TestSleepAfterALateResumeHasItsFullDuration(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.sendLateDirectives(1, pb.Mode_MODE_STOP, pb.Mode_MODE_RUN)
		require.Equal(t, time.Second, f.measureSleepAcrossCorrection(t, 1))
	})
}

func TestSleepAfterALateFirstDirectiveHasItsFullDuration(t *testing.T) {
	runClosedGateTest(t, func(t *testing.T, f *fixture) {
		f.sendLateDirectives(0, pb.Mode_MODE_RUN)
		require.True(t, f.lastStatus.NeedsClockReading)
		require.Equal(t, time.Second, f.measureSleepAcrossCorrection(t, 0))
		require.False(t, f.lastStatus.NeedsClockReading)
	})
}

func TestSleepAfterALateDirectiveHasSetTheClockBackHasItsFullDuration(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.passTime(directiveAge)
		f.sendLateDirectives(0, pb.Mode_MODE_RUN)
		require.Equal(t, time.Second, f.measureSleepAcrossCorrection(t, 0))
	})
}

func TestSleepsAroundAStopThatHasAlreadyEndedHaveTheirFullDuration(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		clock, firedCount := f.gate.config.Clock, 0
		f.passTime(directiveAge)
		for _, mode := range []pb.Mode{pb.Mode_MODE_STOP, pb.Mode_MODE_RUN} {
			clock.SetAlarmAfter(clock.ReadNs(), int64(time.Second), func() { firedCount++ })
			f.sequence, f.directiveDelay = f.sequence+1, directiveAge
			f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence, Mode: mode, Epoch: 1, ClockNs: 1}, false, time.Now())
		}
		f.directiveDelay = 0
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence + 1, Mode: pb.Mode_MODE_RUN, Epoch: 1, ClockNs: int64(directiveAge)}, false, time.Now())
		f.passTime(time.Second - 1)
		require.Zero(t, firedCount)
		f.passTime(1)
		require.Equal(t, 2, firedCount)
	})
}

func TestLateRepeatedDirectiveLeavesTheGateOpen(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.hasThreads = true
		f.passTime(directiveAge)
		f.sendLateDirectives(0, pb.Mode_MODE_RUN)
		require.Equal(t, Open, f.gate.phase)
	})
}

func TestGateOpensOnALinkThatDelaysEveryDirective(t *testing.T) {
	runClosedGateTest(t, func(t *testing.T, f *fixture) {
		for range 20 {
			f.sendLateDirectives(0, pb.Mode_MODE_RUN)
		}
		require.Equal(t, Closed, f.gate.phase)
		f.directiveDelay = 900 * time.Millisecond
		f.passTime(f.directiveDelay)
		require.Equal(t, Closed, f.gate.phase)
		f.sendDirective(pb.Mode_MODE_RUN, nil)
		require.Equal(t, Open, f.gate.phase)
	})
}

func TestGateOpensIfTheRequestForAReadingHasNoAnswer(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.sendLateDirectives(1, pb.Mode_MODE_STOP, pb.Mode_MODE_RUN)
		f.passTime(time.Second)
		require.Equal(t, Open, f.gate.phase)
		require.EqualValues(t, time.Second, f.gate.config.Clock.ReadNs())
	})
}

func TestDeferredResumeDoesNotOverrideALaterDirective(t *testing.T) {
	for _, mode := range []pb.Mode{pb.Mode_MODE_STOP, pb.Mode_MODE_STEP, pb.Mode_MODE_PROBE} {
		runGateTest(t, func(t *testing.T, f *fixture) {
			f.sendLateDirectives(1, pb.Mode_MODE_STOP, pb.Mode_MODE_RUN, mode)
			f.passTime(time.Minute)
			require.Equal(t, Closed, f.gate.phase)
		})
	}
}

func TestStopForAHitCoalescesAfterALateResume(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		alarm := f.gate.config.Clock.SetAlarmAt(int64(time.Second), func() {})
		f.sendLateDirectives(1, pb.Mode_MODE_STOP, pb.Mode_MODE_RUN)
		close(f.confirmation)
		f.directiveDelay = epoch.StopTimeout - 1
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence + 1, Mode: pb.Mode_MODE_STOP, Epoch: 2, Coalesce: true, ClockNs: int64(time.Second)}, false, time.Now())
		require.Equal(t, Coalescing, f.gate.phase)
		f.passTime(coalescingWindow)
		require.True(t, alarm.HasFired())
		require.Equal(t, 1, f.reportCount)
	})
}

func TestSustainedDelayDefersNoResumeAndShortensNoSleep(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.passTime(time.Millisecond)
		f.sustainedDelay = directiveAge - maxDirectiveDelay
		f.sendLateDirectives(1, pb.Mode_MODE_STOP, pb.Mode_MODE_RUN)
		require.Equal(t, Open, f.gate.phase)
		require.Equal(t, time.Second, f.measureSleepAcrossCorrection(t, 1).Truncate(10*time.Millisecond))
	})
}

func TestResumeAfterAnotherStopIsNoAnswerToARequestForAReading(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.sendLateDirectives(1, pb.Mode_MODE_STOP, pb.Mode_MODE_RUN)
		f.sendLateDirectives(2, pb.Mode_MODE_STOP)
		f.passTime(time.Minute)
		f.sendLateDirectives(2, pb.Mode_MODE_RUN, pb.Mode_MODE_RUN)
		require.Equal(t, Closed, f.gate.phase)
	})
}

func TestStopThatMayHaveEndedAdmitsNoEnvelopesAfterALateResume(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.sendLateDirectives(1, pb.Mode_MODE_STOP, pb.Mode_MODE_RUN)
		close(f.confirmation)
		f.directiveDelay = epoch.StopTimeout
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence + 1, Mode: pb.Mode_MODE_STOP, Epoch: 2, Coalesce: true, WakerShard: new(uint32(0))}, false, time.Now())
		require.Equal(t, Closed, f.gate.phase)
		f.passTime(0)
		require.Equal(t, 1, f.reportCount)
		require.Len(t, f.sentMarkers, 1)
	})
}

func TestClockHasNoLagAfterAResumeWithASustainedDelay(t *testing.T) {
	var reading time.Duration
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.sustainedDelay = directiveAge
		f.sendLateDirectives(1, pb.Mode_MODE_STOP, pb.Mode_MODE_RUN)
		require.Equal(t, Open, f.gate.phase)
		reading = time.Duration(f.gate.config.Clock.ReadNs())
	})
	knownbug.ExpectFailure(t, "stops-13", directiveAge, reading)
}

func TestLateResumeAddsNoDelay(t *testing.T) {
	var phase Phase
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.sendLateDirectives(1, pb.Mode_MODE_STOP, pb.Mode_MODE_RUN)
		require.Equal(t, f.sequence, f.lastStatus.Sequence)
		phase = f.gate.phase
	})
	knownbug.ExpectFailure(t, "stops-18", Open, phase)
}

// sendTwoLateResumes sends two resumes that arrive interval apart, each 300 ms late and after a stop.
// If hasAnswer is set, a timely directive follows the first. It returns the phase after the second.
func sendTwoLateResumes(t *testing.T, interval time.Duration, hasAnswer bool) (phase Phase) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		sendDirectives := func(epochNumber ids.Epoch, delay time.Duration, modes ...pb.Mode) {
			for _, mode := range modes {
				f.sequence, f.directiveDelay = f.sequence+1, delay
				f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence, Mode: mode, Epoch: epochNumber}, false, time.Now())
			}
		}
		sendDirectives(1, 300*time.Millisecond, pb.Mode_MODE_STOP, pb.Mode_MODE_RUN)
		require.True(t, f.lastStatus.NeedsClockReading)
		if hasAnswer {
			sendDirectives(1, 0, pb.Mode_MODE_RUN)
			require.Equal(t, Open, f.gate.phase)
		}
		sendDirectives(2, 300*time.Millisecond, pb.Mode_MODE_STOP)
		f.passTime(interval)
		sendDirectives(2, 300*time.Millisecond, pb.Mode_MODE_RUN)
		require.Equal(t, f.sequence, f.lastStatus.Sequence)
		phase = f.gate.phase
	})
	return phase
}

func TestSecondLateResumeDoesNotOpenTheGateAtAStaleReading(t *testing.T) {
	require.Equal(t, Closed, sendTwoLateResumes(t, 400*time.Millisecond, false), "the request preceded the stop")
	require.Equal(t, Closed, sendTwoLateResumes(t, 299*time.Millisecond, false), "the resume was sent before the request")
	require.Equal(t, Closed, sendTwoLateResumes(t, 400*time.Millisecond, true), "the request had already been answered")
}

func TestResumeAfterALongStopIsNotDeferredAgain(t *testing.T) {
	knownbug.ExpectFailure(t, "stops-23", Open, sendTwoLateResumes(t, deferralTimeout, false))
}

func TestSleepFromALaggingReadingEndsAtItsDeadline(t *testing.T) {
	const deadline, lag = 3 * time.Second, 400 * time.Millisecond
	var wakeupReading time.Duration
	runGateTest(t, func(t *testing.T, f *fixture) {
		clock := f.gate.config.Clock
		f.passTime(time.Millisecond)
		f.sendLateDirectives(1, pb.Mode_MODE_STOP)
		f.directiveDelay, f.sustainedDelay = lag, lag
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence + 1, Mode: pb.Mode_MODE_RUN, Epoch: 1, ClockNs: clock.ReadNs()}, false, time.Now())
		require.Equal(t, Open, f.gate.phase)
		startNs := clock.ReadNs()
		clock.SetAlarmAfter(startNs, int64(deadline)-startNs, func() { wakeupReading = time.Duration(clock.ReadNs()) })
		f.directiveDelay, f.hasThreads = 0, true
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence + 2, Mode: pb.Mode_MODE_RUN, Epoch: 1, ClockNs: startNs + int64(lag)}, false, time.Now())
		f.passTime(time.Minute)
		require.GreaterOrEqual(t, wakeupReading, deadline)
	})
	knownbug.ExpectFailure(t, "stops-24", deadline, wakeupReading)
}
