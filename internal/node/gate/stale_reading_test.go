package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/buildclock"
	"allstop/test/harness/knownbug"
)

// measureSleepAcrossCorrection returns the duration of a sleep of 1 s that begins as soon as the gate is open.
// The last directive to run, in epochNumber, was 2 s old on arrival, and its correction arrives 10 ms later.
func (f *fixture) measureSleepAcrossCorrection(t *testing.T, epochNumber ids.Epoch) (duration time.Duration) {
	t.Helper()
	const directiveAge, roundTripTime = 2 * time.Second, 10 * time.Millisecond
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
	f.gate.ApplyDirective(1, correction, false, time.Now())
	beginSleepIfOpen()
	require.NotNil(t, alarm)
	f.passTime(time.Minute)
	require.True(t, alarm.HasFired())
	return duration
}

func TestSleepAfterALateResumeHasItsFullDuration(t *testing.T) {
	var duration time.Duration
	runGateTest(t, func(t *testing.T, f *fixture) {
		for _, mode := range []pb.Mode{pb.Mode_MODE_STOP, pb.Mode_MODE_RUN} {
			f.sequence++
			f.gate.ApplyDirective(1, &pb.Directive{Sequence: f.sequence, Mode: mode, Epoch: 1}, false, time.Now())
		}
		duration = f.measureSleepAcrossCorrection(t, 1)
	})
	knownbug.ExpectFailure(t, "stops-13", time.Second, min(duration, time.Second))
}

func TestSleepAfterALateFirstDirectiveHasItsFullDuration(t *testing.T) {
	var duration time.Duration
	runGateTest(t, func(t *testing.T, f *fixture) { duration = f.measureSleepAcrossCorrection(t, 0) })
	knownbug.ExpectFailure(t, "stops-14", time.Second, min(duration, time.Second))
}
