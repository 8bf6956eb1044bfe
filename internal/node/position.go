package node

import (
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/node/gate"
	"allstop/internal/node/scheduler"
)

// This file logs where a thread is. Each call does so for its result. A later position is logged when the thread moves,
// calls the client, passes a logpoint or a hit condition, gets a new breakpoint, or is seen by a debugger.

// positionDelay is the time from a report until the log gets the stacks in it. It keeps that work out of the stop, and out of quick steps.
const positionDelay = 250 * time.Millisecond

// recordCall logs call, and returns its outcome.
func (t *threadRun) recordCall(call *pb.CallRecord) *pb.Outcome {
	call.Position = t.interpreter.GetResultPoint()
	return t.host.applyEffects(t.host.shard.RecordCall(t.id, call))
}

// newPositionRecord describes a thread that is inside a method of interpreter.Host. It is empty if no replay could end there.
func (t *thread) newPositionRecord(activity pb.Activity) *pb.PositionRecord {
	if t.storedState != stateLive || !t.isInterpreting || t.replay.offset < t.replay.end {
		return &pb.PositionRecord{}
	}
	record := &pb.PositionRecord{Position: t.interpreter.GetExecutionPoint()}
	if activity != pb.Activity_ACTIVITY_CODE {
		record.Wait = &pb.ThreadWait{Activity: activity, Blocked: t.isBlocked, WaitsFor: t.listAwaitedThreads()}
	}
	return record
}

// recordPositionIn logs the position of a thread that is inside a method of interpreter.Host, unless the log has it.
func (t *thread) recordPositionIn(activity pb.Activity) {
	if record := t.newPositionRecord(activity); record.Position != nil && (!record.Position.EqualVT(t.image.Position) || !record.Wait.EqualVT(t.image.Wait)) {
		t.host.applyEffects(t.host.shard.RecordPosition(t.id, record))
	}
}

// hasFunctionEnded reports whether the thread waits after its function has ended: for the processes of its last command, the sync of
// the build's result or a spill. No position describes that, so a stop shows the logged one, as it would after a change of the node.
// A failure at the return is shown with the frame that has returned.
func (t *thread) hasFunctionEnded() bool {
	return t.storedState == stateLive && !t.isInterpreting && t.activity != pb.Activity_ACTIVITY_FAILED && t.image.Position != nil
}

func (t *thread) isSyncingResult() bool {
	return t.hasFunctionEnded() && t.activity == pb.Activity_ACTIVITY_ARTIFACT
}

// recordPosition makes a replay of t end at its present safe point, if it is at one.
func (t *thread) recordPosition() {
	switch {
	case t.isAtLoggedPosition():
		if t.build.replays.setAwaited(t, false); mayCompleteStatement(t.image) {
			t.recordActivity(pb.Activity_ACTIVITY_CODE)
		}
	case t.isSyncingResult():
		if t.image.Wait.GetActivity() != t.activity {
			t.recordActivity(t.activity)
		}
	case !t.isPositionRecorded && t.task.GetStatus() != scheduler.Active:
		t.recordPositionIn(t.activity)
		t.isPositionRecorded = true
	}
}

// recordActivity logs activity as the thread's wait at its logged position.
func (t *thread) recordActivity(activity pb.Activity) {
	record := &pb.PositionRecord{Position: t.image.Position, Wait: &pb.ThreadWait{Activity: activity}}
	t.host.applyEffects(t.host.shard.RecordPosition(t.id, record))
}

// mayCompleteStatement reports whether a replay may go on to the next statement, because only a call has logged the position of thread.
func mayCompleteStatement(thread *pb.ThreadImage) bool {
	return thread.Position.Kind == pb.ExecutionPoint_KIND_RESULT && thread.Wait == nil
}

// recordPositions makes a recovery during this stop show the same stacks.
func (b *build) recordPositions() {
	if b.gate.GetPhase() == gate.Closed {
		for host := range b.shards.iterateRunningHosts {
			host.recordPositions()
		}
	}
}

func (h *shardHost) recordPositions() {
	for _, t := range h.threads {
		t.recordPosition()
	}
}

// describePosition completes the report of a thread that is at its logged position.
func (t *thread) describePosition(report *pb.ThreadReport) {
	t.build.replays.setAwaited(t, false)
	report.Frames, report.Activity = t.image.Position.Frames, pb.Activity_ACTIVITY_CODE
	if wait := t.image.Wait; wait != nil {
		// The command of a thread that has changed its node has yet to start there.
		report.Activity, report.WaitsForSlot = wait.Activity, wait.Activity == pb.Activity_ACTIVITY_COMMAND && !report.IsOnClient
		if report.Blocked = t.host.shard.IsBlockedAtPosition(t.image); report.Blocked {
			report.WaitsFor = wait.WaitsFor
		}
	}
}
