package node

import (
	"allstop/internal/pb"
	"allstop/internal/shard"
)

// entryStepID stands for the step that stops main at its first statement.
const entryStepID = ^uint64(0)

// beginStep hands the interpreter a step that the coordinator has ordered for this thread.
func (t *thread) beginStep() {
	g := &t.build.gate
	if step := g.participant.GetStep(); step.GetThread() == t.getID() && step.Id != t.stepID && t.interpreter != nil {
		t.stepID, g.stepper = step.Id, t
		t.interpreter.SetStep(step.Kind)
	}
}

// beginEntryStep makes a new interpreter stop at its first statement, if a debugger expects that.
func (t *thread) beginEntryStep(isFirstRun bool) {
	b := t.build
	step := b.gate.participant.GetStep()
	switch {
	case step != nil && (step.Thread == t.getID() && step.Id != t.stepID || b.gate.stepper == t || isFirstRun && step.Id == t.image.EntryStepId):
		t.stepID, b.gate.stepper = step.Id, t
	case isFirstRun && t.getID() == shard.MainThreadID && b.breakpoints.GetStopOnEntry():
		t.stepID = entryStepID
	default:
		return
	}
	t.interpreter.SetStep(pb.StepKind_STEP_KIND_IN)
}

// passStepToChild turns a step into spawn_thread into a step to the child's first statement.
// It returns the id of that step, or 0.
func (t *thread) passStepToChild() uint64 {
	g := &t.build.gate
	step := g.participant.GetStep()
	if g.stepper != t || step.GetId() != t.stepID || step.Kind != pb.StepKind_STEP_KIND_IN {
		return 0
	}
	t.interpreter.ClearStep()
	g.stepper = nil
	t.build.sendStepBlocked(g.participant.BlockStep())
	return step.Id
}

func (b *build) cancelStaleStep() {
	g := &b.gate
	if t := g.stepper; t != nil && t.stepID != g.participant.GetStep().GetId() {
		t.interpreter.ClearStep()
		g.stepper = nil
	}
}

func (b *build) sendStepBlocked(request *pb.StepBlocked) {
	if request != nil {
		b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_StepBlocked{StepBlocked: request}})
	}
}
