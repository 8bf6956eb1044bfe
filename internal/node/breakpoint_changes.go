package node

import (
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/node/scheduler"
)

// A recovered thread goes on from its logged position with the present breakpoints. Each thread therefore logs its position
// when a breakpoint is added or edited, so that a recovery does not apply that breakpoint to the passes before the change.

// positionBatchSize bounds the threads that log their positions in one hold of the build's lock.
const positionBatchSize = 256

// recordBreakpointChange follows the replacement of previous, which may be nil, with b.breakpoints.
func (b *build) recordBreakpointChange(previous *pb.BreakpointSet) {
	var lastID uint32
	for _, breakpoint := range previous.GetBreakpoints() {
		lastID = max(lastID, breakpoint.Id)
	}
	isNew := func(breakpoint *pb.Breakpoint) bool { return breakpoint.Id > lastID && !breakpoint.IsNative }
	if b.program == nil || !slices.ContainsFunc(b.breakpoints.Breakpoints, isNew) {
		return
	}
	var dueThreads []*thread
	for _, t := range b.threads {
		if t.storedState == stateLive && !t.isPositionRecorded && b.program.MayReachBreakpoint(t.getEntry().Function) {
			t.isPositionDue, dueThreads = true, append(dueThreads, t)
		}
	}
	go func() {
		for batch := range slices.Chunk(dueThreads, positionBatchSize) {
			b.runLocked(func() { recordIdlePositions(batch) })
		}
	}()
}

// recordIdlePositions skips the active ones of threads, which log their positions at their next safe points.
func recordIdlePositions(threads []*thread) {
	for _, t := range threads {
		if t.task.GetStatus() != scheduler.Active {
			t.recordDuePosition(t.activity)
		}
	}
}

// recordDuePosition is for a thread at a safe point. The image of a frozen shard has all positions already.
func (t *thread) recordDuePosition(activity pb.Activity) {
	if t.isPositionDue && !t.host.handover.isFrozen() {
		t.isPositionDue = false
		t.recordPositionIn(activity)
	}
}
