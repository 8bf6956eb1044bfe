package node

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// entryStepID stands for the step that stops main at its first statement.
const entryStepID = ^uint64(0)

// beginStep hands the interpreter a step that the coordinator has ordered for this thread.
func (t *thread) beginStep() {
	b := t.build
	if step := b.participant.GetStep(); ids.Thread(step.GetThread()) == t.id && step.Id != t.stepID && t.interpreter != nil {
		t.stepID, b.stepper = step.Id, t
		t.interpreter.SetStep(step.Kind)
	}
}

// beginEntryStep makes a new interpreter stop at its first statement, if a debugger expects that.
func (t *thread) beginEntryStep(isFirstRun bool) {
	b := t.build
	step := b.participant.GetStep()
	switch {
	case step != nil && (ids.Thread(step.Thread) == t.id && step.Id != t.stepID || b.stepper == t || isFirstRun && step.Id == t.image.EntryStepId):
		t.stepID, b.stepper = step.Id, t
	case isFirstRun && t.id == ids.MainThread && b.breakpoints.GetStopOnEntry():
		t.stepID = entryStepID
	default:
		return
	}
	t.interpreter.SetStep(pb.StepKind_STEP_KIND_IN)
}

// passStepToChild turns a step into spawn_thread into a step to the child's first statement.
// It returns the id of that step, or 0.
func (t *threadRun) passStepToChild() uint64 {
	b := t.build
	step := b.participant.GetStep()
	if b.stepper != t.thread || step.GetId() != t.stepID || step.Kind != pb.StepKind_STEP_KIND_IN {
		return 0
	}
	t.interpreter.ClearStep()
	b.stepper = nil
	b.gate.BlockStep()
	return step.Id
}
