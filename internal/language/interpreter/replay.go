package interpreter

import (
	"math"

	"allstop/internal/base/pb"
)

// This file ends the replay of a live thread at a point that an earlier run has reached.

// replayTarget is the arguments of ReplayTo.
type replayTarget struct {
	point *pb.ExecutionPoint
	// handleEnd is nil once it has been called.
	handleEnd func()
	// isBeforeSite is set if the replay has ended between two statements.
	isBeforeSite bool
	// passes is the argument of RestorePasses.
	passes []*pb.BreakpointPass
}

func (r *replayTarget) isPending() bool { return r.handleEnd != nil }

// ReplayTo makes the thread ignore stops, steps and breakpoints up to point. There it calls handleEnd, which is like a method
// of Host. A run that misses point calls it at the first later site, or at its end. ReplayTo must precede RunEntry.
//
// Only the host knows where the history ends, so it calls PinFrames in the last call before a point
// of KIND_RESULT, and EndReplay in the first call that the history lacks.
func (t *Thread) ReplayTo(point *pb.ExecutionPoint, handleEnd func()) {
	t.replay = replayTarget{point: point, handleEnd: handleEnd}
}

// GetResultPoint returns the point of KIND_RESULT for the present call. It is valid during Host.CallBuiltin.
func (t *Thread) GetResultPoint() *pb.ExecutionPoint {
	frames := make([]uint32, 0, 2*min(t.meter.Thread.CallStackDepth(), 16))
	return &pb.ExecutionPoint{Kind: pb.ExecutionPoint_KIND_RESULT, SiteCount: t.point.siteCount, Frames: t.AppendFrames(frames)}
}

// PinFrames keeps the present frames as the thread's stack, while their variables follow the rest of the statement.
func (t *Thread) PinFrames() {
	t.UnpinFrames()
	frames := t.pinnedFrames
	for frame := range t.listFrames() {
		frames = append(frames, frame.Detach())
	}
	t.pinnedFrames = frames
}

// UnpinFrames undoes PinFrames. The end of a replay does so too.
func (t *Thread) UnpinFrames() { t.pinnedFrames = nil }

// EndReplay calls the argument of ReplayTo, unless it has been called. It returns an error if the run must end.
func (t *Thread) EndReplay() error {
	handleEnd := t.replay.handleEnd
	if handleEnd == nil {
		return nil
	}
	t.replay.handleEnd = nil
	if t.getStepKind() != pb.StepKind_STEP_KIND_UNSPECIFIED && t.stepDepth != math.MaxInt {
		t.meter.SetInstructionHook(t.trapAfterReturn)
	} else {
		t.meter.SetInstructionHook(nil)
	}
	if !t.isAborted.Load() {
		handleEnd()
	}
	t.UnpinFrames()
	t.isYieldDue = true
	return t.checkAborted()
}

// ContinueToSite is for the argument of ReplayTo. It unpins the frames, and reports whether the thread yields before it executes anything else.
func (t *Thread) ContinueToSite() bool {
	t.UnpinFrames()
	return t.replay.isBeforeSite
}

// replaySite counts a site of a pending replay.
func (t *Thread) replaySite() error {
	point := t.replay.point
	if t.point.siteCount >= point.SiteCount {
		t.replay.isBeforeSite = true
		err := t.EndReplay()
		t.point.siteCount++
		return err
	}
	if t.point.siteCount++; t.point.siteCount == point.SiteCount && point.Kind == pb.ExecutionPoint_KIND_INSTRUCTION {
		t.meter.SetInstructionHook(t.endReplayAtInstruction)
	}
	return t.endReplayAtInstruction()
}

func (t *Thread) endReplayAtInstruction() error {
	if !t.isInTargetStatement() || t.meter.CountStatementSteps() < t.replay.point.InstructionCount {
		return nil
	}
	t.recordInstructionPoint()
	t.point.precedesBreakpoints, t.point.lastBreakpointID = t.replay.point.PrecedesBreakpoints, t.replay.point.LastBreakpointId
	return t.EndReplay()
}

func (t *Thread) isInTargetStatement() bool {
	return t.replay.point.GetKind() == pb.ExecutionPoint_KIND_INSTRUCTION && t.point.siteCount == t.replay.point.SiteCount
}

// hasReplayedFailure reports whether the present failure is the one at which an earlier run has trapped.
func (t *Thread) hasReplayedFailure() bool {
	return t.replay.point.GetKind() == pb.ExecutionPoint_KIND_FAILURE && t.point.siteCount == t.replay.point.SiteCount
}

// isReplaying extends Host.IsReplaying to the point of ReplayTo, and to the breakpoints that the earlier run has passed there.
func (t *Thread) isReplaying() bool {
	return t.replay.isPending() || t.host.IsReplaying() ||
		t.isInTargetStatement() && !t.replay.point.PrecedesBreakpoints && t.meter.CountStatementSteps() <= t.replay.point.InstructionCount
}
