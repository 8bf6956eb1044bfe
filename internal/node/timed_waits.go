package node

import (
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/node/buildclock"
)

// This file determines the moment from which a sleep or the timeout of a receive counts, also in a replay or a new attempt.

const (
	// maxTimeReadingStepCount is the computation after get_time_ms, about 1 ms, up to which a sleep counts from that reading.
	maxTimeReadingStepCount = 1 << 16
	// redeliveryTimeout is how long a receive waits at least after a recovery, for messages that were sent to the thread's previous node.
	redeliveryTimeout = time.Second
)

// updateTimeReading follows every call, whether its outcome is new, from the history or from an earlier attempt.
func (t *threadRun) updateTimeReading(request *pb.Request, outcome *pb.Outcome) {
	if t.timeReadingNs = 0; request.GetGetTime() {
		t.timeReadingNs, t.timeReadingStepCount = int64(outcome.GetNumber()), t.interpreter.GetStepCount()
		t.lastTimeReadingNs = max(t.lastTimeReadingNs, t.timeReadingNs)
	}
}

// readTime returns a new result for get_time_ms. An image from an earlier release has its highest reading only in the history.
func (t *threadRun) readTime() int64 {
	t.timeReadingInstant = t.build.clock.ReadInstant()
	return max(t.timeReadingInstant.ReadingNs, t.lastTimeReadingNs, t.image.MaxTimeReadingNs)
}

func (t *threadRun) sleepFor(durationNs int64) error {
	return t.waitForAlarm(t.build.clock.SetAlarmAfter(t.beginSleep(durationNs), durationNs, t.wakeIfRunnable))
}

func (t *threadRun) sleepUntil(deadlineNs int64) error {
	return t.waitForAlarm(t.build.clock.SetAlarmAt(deadlineNs, t.wakeIfRunnable))
}

func (t *threadRun) waitForAlarm(alarm *buildclock.Alarm) error {
	defer t.build.clock.CancelAlarm(alarm)
	if t.build.clock.IsDue(alarm) {
		return t.passGate(pb.Activity_ACTIVITY_CODE)
	}
	alarm.IsRelevantToStop = t.isHitCandidate
	return t.waitUntil(pb.Activity_ACTIVITY_SLEEP, condition{isMet: alarm.HasFired, needsBuild: true})
}

// beginSleep returns the moment from which a sleep of durationNs counts.
func (t *threadRun) beginSleep(durationNs int64) buildclock.Instant {
	clock := t.build.clock
	switch {
	case durationNs == 0:
		return clock.ReadInstant()
	case t.timeReadingNs == 0 || t.interpreter.GetStepCount()-t.timeReadingStepCount > maxTimeReadingStepCount:
		return clock.EstimateInstant(t.beginTimedWait(clock.ReadNs()))
	case t.timeReadingNs == t.timeReadingInstant.ReadingNs:
		return t.timeReadingInstant
	}
	return clock.EstimateInstant(t.timeReadingNs)
}

// beginReceiveTimeout returns the part of timeoutNs that remains.
func (t *threadRun) beginReceiveTimeout(timeoutNs int64) int64 {
	nowNs := t.build.clock.ReadNs()
	elapsedNs := nowNs - t.beginTimedWait(nowNs)
	return max(timeoutNs-elapsedNs, min(timeoutNs, int64(redeliveryTimeout)))
}

// beginTimedWait returns the reading at which the present call began to wait, on any node. For a new wait it logs nowNs.
func (t *threadRun) beginTimedWait(nowNs int64) int64 {
	if startNs := t.image.WaitStartNs; startNs != nil {
		return min(*startNs, nowNs)
	}
	if !t.isInterrupted() {
		t.host.applyEffects(t.host.shard.RecordWaitStart(t.id, nowNs))
	}
	return nowNs
}
