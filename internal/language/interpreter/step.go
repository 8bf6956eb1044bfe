package interpreter

import (
	"math"

	"allstop/internal/base/pb"
)

// SetStep makes the thread trap once, with CompletesStep: at the next statement of any function
// (in), at the next of this function (over), or in the caller as soon as this function returns (all
// kinds). Before RunEntry, it traps at the first statement.
func (t *Thread) SetStep(kind pb.StepKind) { t.SetStepFromDepth(kind, t.GetCallDepth()) }

// GetCallDepth returns the depth of the innermost Starlark function in the call stack, or 0. It is valid when AppendFrames is.
func (t *Thread) GetCallDepth() int {
	if t.pinnedFrames != nil {
		return t.pinnedFrames[0].CallDepth
	}
	callDepth := t.meter.Thread.CallStackDepth()
	for depth := 0; callDepth > 0; depth++ {
		if _, isFunction := t.meter.GetFrame(depth); isFunction {
			break
		}
		callDepth--
	}
	return callDepth
}

// SetStepFromDepth is SetStep for a step that began at callDepth, perhaps in an earlier run that this one replays.
func (t *Thread) SetStepFromDepth(kind pb.StepKind, callDepth int) {
	if t.stepDepth = callDepth; t.stepDepth == 0 {
		kind, t.stepDepth = pb.StepKind_STEP_KIND_OVER, math.MaxInt
	} else {
		t.meter.SetInstructionHook(t.trapAfterReturn)
	}
	t.stepKind.Store(int32(kind))
}

// ClearStep cancels the step. Any goroutine may call it at any time.
func (t *Thread) ClearStep() { t.stepKind.Store(int32(pb.StepKind_STEP_KIND_UNSPECIFIED)) }

func (t *Thread) getStepKind() pb.StepKind { return pb.StepKind(t.stepKind.Load()) }

func (t *Thread) endStep() {
	t.ClearStep()
	t.meter.SetInstructionHook(nil)
}

func (t *Thread) doesStepEndAt(site int) bool {
	// A target is one statement.
	if !t.program.IsStepTarget(site) || t.target >= 0 && t.stepDepth != math.MaxInt {
		return false
	}
	kind := t.getStepKind()
	return kind == pb.StepKind_STEP_KIND_IN || kind == pb.StepKind_STEP_KIND_OVER && t.meter.Thread.CallStackDepth() <= t.stepDepth
}

// trapAfterReturn runs before each instruction of a step.
func (t *Thread) trapAfterReturn() error {
	if t.getStepKind() == pb.StepKind_STEP_KIND_UNSPECIFIED || t.target >= 0 {
		t.meter.SetInstructionHook(nil)
		return nil
	}
	if t.meter.Thread.CallStackDepth() >= t.stepDepth || t.isReplaying() {
		return nil
	}
	t.endStep()
	return t.trapToHost(Trap{Reason: pb.HitReason_HIT_REASON_STEP, CompletesStep: true})
}
