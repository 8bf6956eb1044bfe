package node

import (
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/scheduler"
	"allstop/internal/threads/shard"
)

// CanReport is false while the text of a hit awaits a commit. It is also false while a command without a
// thread, such as a regeneration, has not frozen, because a report can name only threads as unconfirmed.
// The coordinator shows a node that does not report as unconfirmed as a whole.
func (b *build) CanReport() bool {
	if slices.ContainsFunc(b.shards.hosts, (*shardHost).hasHeldOutput) {
		return false
	}
	if b.gate.IsFrozen() {
		return true
	}
	unowned := b.commands.ListUnconfirmedCommands()
	for _, t := range b.threads {
		delete(unowned, t.job.GetCommand())
	}
	return len(unowned) == 0
}

// DescribeState adds every running shard to report, with all its threads and unacknowledged envelopes. It leaves out
// a shard that is still opening or being recovered; describeShard in package epoch decides what that means.
func (b *build) DescribeState(report *pb.Report) {
	b.pendingMessages = nil
	for host := range b.shards.iterateRunningHosts {
		host.isReported = true
		shardReport := host.newReport()
		shardReport.HittingEntries = b.listHittingEntries(host)
		report.Shards = append(report.Shards, shardReport)
	}
	if b.commands.GetBreakpoints().HasCoalescingTimedOut.Load() {
		report.CoalescingLimit = max(report.CoalescingLimit, pb.CoalescingLimit_COALESCING_LIMIT_TIME)
	}
	b.schedulePositions()
}

func (t *thread) newReport() *pb.ThreadReport {
	report := &pb.ThreadReport{
		Info: t.image.Info, State: t.getReportedState(), Activity: t.activity, Attempt: t.image.Attempt,
		MailboxCount: uint32(shard.CountUnreceivedMessages(t.image)), IsOnClient: t.image.OpenClientCall == pb.Operation_OPERATION_RUN_ON_CLIENT,
		IsLastCommandOnClient: t.image.IsLastCommandOnClient, IsTurnCancelled: t.turn.isCancelled,
	}
	if ids.Shard(t.image.Info.Shard) != t.host.id {
		report.AcceptedSequences = maps.Clone(t.image.AcceptedSequences)
	}
	if report.State == pb.ThreadState_THREAD_STATE_STOPPED {
		t.describeStack(report)
	}
	return report
}

// describeStack completes the report of a stopped thread.
func (t *thread) describeStack(report *pb.ThreadReport) {
	switch stateRules[t.storedState].stack {
	case noStack:
		// A queued thread has its own activity, which may be its failure to start.
		if t.storedState != stateQueued {
			report.Activity = pb.Activity_ACTIVITY_QUEUED
		}
	case stackFromLog:
		t.describePosition(report)
	case stackFromInterpreter:
		if t.hasFunctionEnded() {
			if t.describePosition(report); t.isSyncingResult() {
				report.Activity = t.activity
			}
			break
		}
		report.Frames, report.Blocked, report.WaitsForSlot, report.WaitsFor = t.getFrames(), t.isBlocked, t.waitsForSlot(), t.listAwaitedThreads()
	}
	if t.image.IsFailureTrapped {
		// A failure before the first statement or after the last has no position in the log.
		report.Activity = pb.Activity_ACTIVITY_FAILED
	}
}

// listAwaitedThreads returns pb.ThreadReport.WaitsFor.
func (t *thread) listAwaitedThreads() (threads []uint32) {
	if t.isBlocked && t.condition.listAwaited != nil {
		for _, id := range t.condition.listAwaited() {
			threads = append(threads, uint32(id))
		}
	}
	return threads
}

// getReportedState returns stopped only if the thread can have no effect without passing the gate, and its command cannot run.
func (t *thread) getReportedState() pb.ThreadState {
	if t.task.GetStatus() == scheduler.Active && !stateRules[t.storedState].bypassesGate || !t.build.gate.IsFrozen() && t.hasUnconfirmedCommand() {
		return pb.ThreadState_THREAD_STATE_UNCONFIRMED
	}
	return pb.ThreadState_THREAD_STATE_STOPPED
}

func (t *thread) hasUnconfirmedCommand() bool {
	_, found := t.build.commands.ListUnconfirmedCommands()[t.job.GetCommand()]
	return found
}

// getFrames returns the stack of a thread at a safe point. It is captured again only after the thread has run.
func (t *thread) getFrames() []uint32 {
	if len(t.frames) == 0 && t.interpreter != nil {
		if t.frames = t.interpreter.AppendFrames(t.frames); len(t.frames) == 0 {
			// The thread is between two runs of the interpreter, and has logged no position.
			function := t.getEntry().Function
			t.frames = append(t.frames, function, t.build.source.Functions[function].Line)
		}
	}
	return t.frames
}
