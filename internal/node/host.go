package node

import (
	"allstop/internal/interpreter"
	"allstop/internal/pb"
	"allstop/internal/shard"
)

// This file implements interpreter.Host: the safe points and hits of a thread.

// interruptedOutcome answers a call of a thread whose interpreter has been aborted. Nothing records it.
var interruptedOutcome = &pb.Outcome{Error: "the thread was interrupted"}

func (t *thread) Call(request *pb.Request) *pb.Outcome {
	t.build.mu.Lock()
	defer t.build.unlock()
	t.pinned = t.pinned || isPinning(request)
	outcome, replayed := t.replayCall(request)
	if !replayed {
		outcome = t.performCall(request)
	}
	if outcome == nil {
		return interruptedOutcome
	}
	return outcome
}

func (t *thread) Yield() {
	t.build.mu.Lock()
	defer t.build.unlock()
	t.wokenByPeer = false
	t.setFresh(false)
	t.releaseSlot()
	t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{})
}

func (t *thread) Trap(trap interpreter.Trap) {
	b := t.build
	b.mu.Lock()
	defer b.unlock()
	activity := pb.Activity_ACTIVITY_CODE
	if trap.Reason == pb.HitReason_HIT_REASON_FAILURE {
		activity = pb.Activity_ACTIVITY_FAILED
	}
	hit := &pb.Hit{Thread: t.getID(), Reason: trap.Reason, BreakpointIds: trap.BreakpointIDs, Text: trap.Text}
	if trap.CompletesStep {
		if t.stepID == entryStepID {
			hit.Reason = pb.HitReason_HIT_REASON_ENTRY
		} else {
			hit.StepId = t.stepID
		}
		if b.gate.stepper == t {
			b.gate.stepper = nil
		}
	}
	if !t.isInterrupted() {
		t.hit = hit
		b.addHit(hit)
		t.host.shard.RecordTrap(t.getID())
	}
	t.waitUntil(activity, condition{})
}

// hitCount is a question to the coordinator, which counts the passes of a breakpoint on all nodes.
type hitCount struct {
	request  *pb.HitCountRequest
	response *pb.HitCountResponse
	thread   *thread
}

func (t *thread) CountHit(breakpointID uint32) bool {
	b := t.build
	b.mu.Lock()
	defer b.unlock()
	b.lastRequestID++
	count := &hitCount{request: &pb.HitCountRequest{Id: b.lastRequestID, BreakpointId: breakpointID}, thread: t}
	b.hitCounts[count.request.Id] = count
	defer delete(b.hitCounts, count.request.Id)
	b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_HitCountRequest{HitCountRequest: count.request}})
	return t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{isMet: func() bool { return count.response != nil }}) && count.response.Satisfied
}

func (b *build) applyHitCount(response *pb.HitCountResponse) {
	if count := b.hitCounts[response.Id]; count != nil {
		count.response = response
		count.thread.signal()
	}
}

func (t *thread) WriteLogpoint(breakpointID uint32, text string) {
	t.build.mu.Lock()
	defer t.build.unlock()
	if t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{}) {
		output := &pb.LogpointOutput{BreakpointId: breakpointID, Thread: t.getID(), Text: text}
		t.build.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_LogpointOutput{LogpointOutput: output}})
	}
}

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
