package node

import (
	"time"

	"allstop/internal/base/pb"
)

// This file determines the clock reading from which a sleep or the timeout of a receive counts, also in a replay or a new attempt.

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

// beginSleep returns the reading from which a sleep of durationNs counts.
func (t *threadRun) beginSleep(durationNs int64) int64 {
	nowNs := t.build.clock.ReadNs()
	switch {
	case durationNs == 0:
		return nowNs
	case t.timeReadingNs != 0 && t.interpreter.GetStepCount()-t.timeReadingStepCount <= maxTimeReadingStepCount:
		return min(t.timeReadingNs, nowNs)
	}
	return t.beginTimedWait(nowNs)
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
