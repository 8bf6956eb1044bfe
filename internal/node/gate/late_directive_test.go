package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

const (
	stopMode, runMode = pb.Mode_MODE_STOP, pb.Mode_MODE_RUN
	directiveAge      = 2 * time.Second
)

// sendLateDirectives sends one directive for each of modes, which had the build clock at reading when it was sent, delay ago.
func (f *fixture) sendLateDirectives(epochNumber ids.Epoch, reading, delay time.Duration, modes ...pb.Mode) {
	for _, mode := range modes {
		f.sequence, f.directiveDelay, f.hasThreads = f.sequence+1, delay, true
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence, Mode: mode, Epoch: epochNumber, ClockNs: int64(reading)}, false, time.Now())
	}
}

// requireRemainingDelay requires that isDone becomes true after exactly expected.
func (f *fixture) requireRemainingDelay(t *testing.T, expected time.Duration, isDone func() bool) {
	t.Helper()
	f.passTime(expected - 1)
	require.False(t, isDone())
	f.passTime(1)
	require.True(t, isDone())
}

func TestEachLateResumeOpensTheGateAtThePresentReading(t *testing.T) {
	runClosedGateTest(t, func(t *testing.T, f *fixture) {
		for index := range ids.Epoch(3) {
			reading := time.Duration(index) * directiveAge
			f.sendLateDirectives(index+1, reading, directiveAge, stopMode, runMode)
			require.Equal(t, Open, f.gate.phase)
			require.EqualValues(t, reading+directiveAge, f.gate.config.Clock.ReadNs())
			require.EqualValues(t, reading+directiveAge, f.lastStatus.ClockNs)
		}
	})
}

func TestLateResumeShortensNoSleep(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		clock := f.gate.config.Clock
		sleep, deadline := clock.SetAlarm(int64(time.Second), func() {}), clock.SetAlarmAt(int64(time.Second), func() {})
		f.sendLateDirectives(1, 0, directiveAge, stopMode, runMode)
		require.True(t, deadline.HasFired())
		f.requireRemainingDelay(t, time.Second, sleep.HasFired)
	})
}

func TestCorrectionOfAnUnderestimatedDelayShortensNoSleep(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.sendLateDirectives(1, 0, 0, stopMode, runMode)
		sleep := f.gate.config.Clock.SetAlarm(int64(time.Second), func() {})
		f.sendLateDirectives(1, directiveAge, 0, runMode)
		f.requireRemainingDelay(t, time.Second, sleep.HasFired)
	})
}

func TestMissedStopAndResumeShortenNoSleep(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.passTime(time.Minute)
		sleep := f.gate.config.Clock.SetAlarm(int64(time.Second), func() {})
		f.sendLateDirectives(1, time.Second, directiveAge, stopMode, runMode)
		f.requireRemainingDelay(t, time.Second, sleep.HasFired)
	})
}

func TestRunningTimeInAMissedStopShortensNoSleep(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		sleep := f.gate.config.Clock.SetAlarm(int64(time.Minute), func() {})
		f.passTime(50 * time.Second)
		f.sendLateDirectives(1, time.Second, 0, stopMode, runMode)
		f.requireRemainingDelay(t, 59*time.Second, sleep.HasFired)
	})
}

func TestSleepToADeadlineAfterALateResumeIsExact(t *testing.T) {
	const deadline, delay = 3 * time.Second, 400 * time.Millisecond
	runGateTest(t, func(t *testing.T, f *fixture) {
		clock := f.gate.config.Clock
		f.sendLateDirectives(1, 0, delay, stopMode, runMode)
		start := clock.ReadInstant()
		sleep := clock.SetAlarmAfter(start, int64(deadline)-start.ReadingNs, func() {})
		f.sendLateDirectives(1, delay, 0, runMode)
		f.requireRemainingDelay(t, deadline-delay, sleep.HasFired)
		require.EqualValues(t, deadline, clock.ReadNs())
	})
}

func TestLateRepeatedDirectiveChangesNothing(t *testing.T) {
	runGateTest(t, func(t *testing.T, f *fixture) {
		f.passTime(directiveAge)
		f.sendLateDirectives(0, 0, directiveAge/2, runMode)
		require.Equal(t, Open, f.gate.phase)
		require.EqualValues(t, directiveAge, f.gate.config.Clock.ReadNs())
	})
}

func TestCoalescingWaitsForTheRunningTimeOfConcurrentSleeps(t *testing.T) {
	const delay = 20 * time.Millisecond
	runGateTest(t, func(t *testing.T, f *fixture) {
		clock := f.gate.config.Clock
		sleep := clock.SetAlarmAfter(clock.ReadInstant(), int64(time.Second), func() {})
		clock.SetAlarm(int64(time.Second+time.Millisecond), func() { t.Error("the stop waited for a timeout") })
		f.sendLateDirectives(1, 0, delay, stopMode, runMode)
		f.passTime(time.Second - delay)
		f.directiveDelay = 0
		f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence + 1, Mode: stopMode, Epoch: 2, Coalesce: true, ClockNs: int64(time.Second)}, false, time.Now())
		f.requireRemainingDelay(t, delay, sleep.HasFired)
		require.Equal(t, Closed, f.gate.phase)
		require.EqualValues(t, time.Second+coalescingWindow, clock.ReadNs())
	})
}
