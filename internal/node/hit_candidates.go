package node

import "allstop/internal/base/pb"

// Coalescing waits only for candidates: the threads that may still add a hit to the stop. journal/coalescing.md has the reasons.

// isHitCandidate reports whether t has no hit, and may reach a breakpoint, end a step or, in a stop for a failure, fail too.
func (t *thread) isHitCandidate() bool {
	b := t.build
	return t.hit == nil && t.storedState != stateClosed &&
		(b.gate.IsStopForFailure() || b.program == nil || b.program.MayReachBreakpoint(t.getEntry().Function) || t.isSubjectOfStep(b.participant.GetStep()))
}

// HasHitCandidates implements gate.Host.
func (b *build) HasHitCandidates() bool {
	for _, t := range b.threads {
		if t.isHitCandidate() {
			return true
		}
	}
	return false
}

// CancelUnrelatedTurns implements gate.Host. A running thread finishes its turn, since it may have taken a message
// that it is about to pass on. The message of any other is still in its mailbox, where a delivery round finds it.
func (b *build) CancelUnrelatedTurns() {
	if b.scheduler.CountFreshTasks() == 0 && !b.HasConcurrentPasses() {
		return
	}
	for _, t := range b.threads {
		if (t.task.IsFresh() || t.isPassConcurrent) && (!t.task.HasPermit() || t.task.IsWaitingToRun()) && !t.isHitCandidate() {
			t.task.SetFresh(false)
			t.setPassConcurrent(false)
			t.turn.isCancelled = true
		}
	}
}

// listHittingEntries returns pb.ShardReport.HittingEntries.
func (b *build) listHittingEntries(host *shardHost) []uint32 {
	if b.program == nil || len(b.program.ListHittingEntries()) == 0 {
		return nil
	}
	for _, t := range host.threads {
		if reason := t.hit.GetReason(); reason == pb.HitReason_HIT_REASON_BREAKPOINT || reason == pb.HitReason_HIT_REASON_BUILTIN {
			return b.program.ListHittingEntries()
		}
	}
	return nil
}
