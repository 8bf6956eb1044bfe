package node

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// entryStepID stands for the step that stops main at its first statement.
const entryStepID = ^uint64(0)

// maxStepPollCount is the number of times that a stepping thread may read the clock or find its mailbox empty
// before it counts as waiting. Neither changes while the rest of the build is stopped.
const maxStepPollCount = 100

// stepProgress is what the node knows about a step that has begun here.
type stepProgress struct {
	id        uint64
	origin    *pb.StepOrigin
	pollCount int
}

// recordStepOrigin precedes the directive that lets t, which is at a safe point, begin step.
func (t *thread) recordStepOrigin(step *pb.Step) {
	if b := t.build; b.step.id != step.Id {
		b.step = stepProgress{id: step.Id, origin: &pb.StepOrigin{Attempt: t.image.Attempt, ContinuationCount: t.image.ContinuationCount}}
		if t.hasCurrentStack() && t.getReportedState() == pb.ThreadState_THREAD_STATE_STOPPED {
			t.setStepOrigin()
		}
	}
}

// completeStepOrigin follows a replay, before which the depth of the step's origin was not known.
func (t *thread) completeStepOrigin() {
	if b := t.build; b.gate.IsStepping(t.id) && b.step.origin != nil && b.step.origin.Depth == 0 {
		t.setStepOrigin()
	}
}

func (t *thread) setStepOrigin() {
	// A frame for the coordinator may share the previous origin.
	step := &t.build.step
	step.origin = &pb.StepOrigin{
		Attempt: step.origin.Attempt, ContinuationCount: step.origin.ContinuationCount,
		Depth: uint32(t.interpreter.GetCallDepth()), SiteCount: t.interpreter.GetSiteCount(),
	}
}

// GetStepOrigin implements gate.Host.
func (b *build) GetStepOrigin() *pb.StepOrigin { return b.step.origin }

// countPoll resumes the whole build for a stepping thread that waits by polling.
func (t *thread) countPoll() {
	if b := t.build; b.gate.IsStepping(t.id) {
		if b.step.pollCount++; b.step.pollCount >= maxStepPollCount {
			b.gate.BlockStep()
		}
	}
}

// beginStep hands the interpreter a step that the coordinator has ordered for this thread.
func (t *thread) beginStep() {
	b := t.build
	if step := b.participant.GetStep(); ids.Thread(step.GetThread()) == t.id && step.Id != t.stepID && t.interpreter != nil {
		t.stepID, b.stepper = step.Id, t
		// The thread of a native step gets here if its command has ended first.
		if t.hasCurrentStack() && step.Native == nil {
			t.interpreter.SetStep(step.Kind)
		} else {
			t.interpreter.SetStep(pb.StepKind_STEP_KIND_IN)
		}
	}
}

// beginEntryStep makes a new interpreter stop at its first statement, if a debugger expects that.
// A thread that has changed its node during a step instead continues that step, after its replay.
func (t *thread) beginEntryStep(isFirstRun bool) {
	b := t.build
	step := b.participant.GetStep()
	switch origin := step.GetOrigin(); {
	case origin.GetDepth() > 0 && step.Native == nil && ids.Thread(step.Thread) == t.id && step.Id != t.stepID && origin.Attempt == t.image.Attempt:
		t.stepID, b.stepper = step.Id, t
		// The step ends at the first statement of a later continuation, which counts its sites from 0.
		if origin.ContinuationCount == t.image.ContinuationCount {
			t.replay.passedSiteCount = max(t.replay.passedSiteCount, origin.SiteCount)
			t.interpreter.SetStepFromDepth(step.Kind, int(origin.Depth))
			return
		}
	case t.storedState == stateCatchingUp && b.stepper != t:
		// A step begins at the logged position.
		return
	case step != nil && (ids.Thread(step.Thread) == t.id && step.Id != t.stepID || b.stepper == t || isFirstRun && step.Id == t.image.EntryStepId):
		t.stepID, b.stepper = step.Id, t
	case isFirstRun && t.isAtEntryOfBuild() && b.breakpoints.GetStopOnEntry():
		t.stepID = entryStepID
	default:
		return
	}
	t.interpreter.SetStep(pb.StepKind_STEP_KIND_IN)
}

// isAtEntryOfBuild is for a thread without a logged position, which continue_as and a new attempt discard too.
func (t *thread) isAtEntryOfBuild() bool {
	return t.id == ids.MainThread && t.host.id == ids.MainShard && t.image.Attempt == 1 && t.image.ContinuationCount == 0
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

// isSubjectOfStep reports whether step is to end in t: as the stepping thread, or as the child that it has stepped into.
func (t *thread) isSubjectOfStep(step *pb.Step) bool {
	isExpected := ids.Thread(step.GetThread()) == t.id || t.image.EntryStepId == step.GetId()
	return step != nil && (t.build.stepper == t || isExpected && t.stepID != step.Id)
}
