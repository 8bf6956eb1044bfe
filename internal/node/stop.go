package node

import (
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/mesh"
	"allstop/internal/node/gate"
	"allstop/internal/stop/epoch"
)

// This file connects the threads and shards of a build to its gate. With report.go and hits.go, it implements gate.Host.

func (b *build) applyDirective(term ids.Term, directive *pb.Directive, receiveTime time.Time) {
	stepper := b.threads[ids.Thread(directive.Step.GetThread())]
	if stepper != nil && directive.Mode == pb.Mode_MODE_STEP {
		stepper.recordStepOrigin(directive.Step)
	}
	b.gate.ApplyDirective(term, directive, stepper != nil, receiveTime)
	if stepper != nil && stepper.needsBuild && b.gate.IsStepping(stepper.id) {
		b.gate.BlockStep()
	}
}

// AcceptDirective installs the directive's breakpoints, and clears the hits whose epoch has ended and an abandoned step.
func (b *build) AcceptDirective(directive *pb.Directive, consumed []*pb.Hit) {
	if directive.Breakpoints != nil {
		previous := b.breakpoints
		b.breakpoints = directive.Breakpoints
		b.configureProgram()
		b.recordBreakpointChange(previous)
		b.setNativeBreakpoints()
	}
	if directive.Mode == pb.Mode_MODE_STOP {
		b.expediteLogLines()
	}
	b.applyNativeStep()
	b.heldHits.ReleaseHits(consumed)
	for _, hit := range consumed {
		if t := b.threads[ids.Thread(hit.Thread)]; t != nil && t.hit == hit {
			if t.hit = nil; t.image.UnconsumedHit != nil && !t.host.handover.isFrozen() {
				t.host.applyEffects(t.host.shard.RecordConsumption(t.id))
			}
		}
	}
	if b.participant.GetGate() != epoch.GateClosed && b.stepper != nil && b.stepper.stepID != b.participant.GetStep().GetId() {
		// The debugger has abandoned that step.
		b.stepper.interpreter.ClearStep()
		b.stepper = nil
	}
}

// ApplyPhase tells the interpreter whether threads must stop at their next statement, and opens or closes the shards.
func (b *build) ApplyPhase(phase gate.Phase) {
	b.pendingMessages = nil
	b.configureProgram()
	if b.shards.followsPeerClocks = phase == gate.Open; phase == gate.Open {
		b.dropInheritance()
		b.commands.GetBreakpoints().HasCoalescingTimedOut.Store(false)
		b.commandClock.StartAt(b.commandClock.ReadNs())
	} else {
		b.commandClock.StopClock()
	}
	b.updateShardAdmission()
	b.replays.waiters.RetryTasks()
}

// updateShardAdmission also closes the shards of a suspended build, whose mailboxes would otherwise keep growing.
func (b *build) updateShardAdmission() {
	b.shards.setOpen(b.gate.AdmitsEnvelopes() && b.suspension.resumed == nil && !b.suspension.isPermanent)
}

// waker is the shard whose envelope wakes a thread. It is not set for other wakeups, such as a timer's.
type waker struct {
	shard ids.Shard
	isSet bool
}

func (b *build) EstimateDelay(directive *pb.Directive) time.Duration {
	return b.link.session.EstimateDelay(directive.SendTimeNs)
}

func (b *build) GetDelayError() time.Duration { return b.link.session.GetDelayError() }

func (b *build) HasThreads() bool { return len(b.threads) > 0 }

func (b *build) HasMovingThreads() bool {
	for _, t := range b.threads {
		if t.isAtLoggedPosition() || t.storedState == stateRestarting || t.isHeldByHandover() {
			return true
		}
	}
	return slices.ContainsFunc(b.shards.hosts, (*shardHost).isRestoring)
}

// turn is a thread's run from a wakeup or a send. It lasts for gate.TurnStepCount, however long the host takes for that.
type turn struct {
	// hasYielded is false until the first yield, since the interpreter's count of steps is not known at the wakeup.
	hasYielded                    bool
	firstStepCount, lastStepCount uint64
	// isCancelled is set from CancelUnrelatedTurns until the thread runs.
	isCancelled bool
	// readCount is the number of calls of read_artifact.
	readCount int
}

// maxTurnReadCount bounds the small artifacts that one turn reads, since a read takes much time for its steps.
const maxTurnReadCount = 8

// waitWithinTurn makes the safe points of wait part of the thread's turn, so that concurrent hits after it share an epoch.
func (t *thread) waitWithinTurn(wait func() error) error {
	waker, isFresh, turn := t.waker, t.task.IsFresh(), t.turn
	t.setPassConcurrent(isFresh)
	err := wait()
	t.waker, t.turn = waker, turn
	t.task.SetFresh(isFresh)
	t.setPassConcurrent(false)
	return err
}

// advanceTurn counts the thread's work at a yield, and ends its turn when that is due.
func (t *threadRun) advanceTurn() {
	stepCount := t.interpreter.GetStepCount()
	if t.task.IsFresh() {
		// A new run of the interpreter counts from 0.
		t.build.gate.CountWork(stepCount - min(t.turn.lastStepCount, stepCount))
	}
	if !t.turn.hasYielded {
		t.turn.hasYielded, t.turn.firstStepCount = true, stepCount
	} else if stepCount-t.turn.firstStepCount >= gate.TurnStepCount {
		t.waker = waker{}
		t.task.SetFresh(false)
	}
	t.turn.lastStepCount = stepCount
	t.build.gate.AdvanceStop()
}

// IsRestoringForCut implements gate.Host. A live stop asks again once a shard has been restored, but a cut is requested only once.
func (b *build) IsRestoringForCut() bool {
	return b.participant.GetSequence() == epoch.CutSequence && slices.ContainsFunc(b.shards.hosts, (*shardHost).isRestoring)
}

func (b *build) HostsShard(id ids.Shard) bool { return b.shards.findHost(id) != nil }

func (h *shardHost) hasUnreleasedEnvelopes() bool {
	return h.isRunning && !h.handover.holdsThreads() && h.shard.HasUnreleasedEnvelopes()
}

func (b *build) TrackUnreleasedEnvelopes() (isAnyUnreleased func() bool) {
	lastIndexes := map[*shardHost]uint64{}
	for _, host := range b.shards.hosts {
		if host.hasUnreleasedEnvelopes() {
			lastIndexes[host] = host.shard.GetLastIndex()
		}
	}
	return func() bool {
		return slices.ContainsFunc(b.shards.hosts, func(host *shardHost) bool {
			lastIndex, isTracked := lastIndexes[host]
			return isTracked && host.hasUnreleasedEnvelopes() && !host.shard.IsCommitted(lastIndex)
		})
	}
}

func (b *build) IsEnvelopePending(position *pb.LinkPosition) bool {
	host := b.shards.findRunningHost(ids.Shard(position.ToShard))
	return host != nil && !host.handover.holdsThreads() && host.shard.GetAcceptedCount(ids.Shard(position.FromShard)) < position.LinkSequence
}

func (b *build) ExpediteCommits() {
	b.shards.mesh.SuspendThrottles()
	for host := range b.shards.iterateRunningHosts {
		host.writer.ExpediteFlush()
	}
}

// expediteLogLines precedes a report, which counts only once the coordinator has the log lines before it.
func (b *build) expediteLogLines() {
	if slices.ContainsFunc(b.shards.hosts, func(host *shardHost) bool { return host.isRunning && host.shard.HasUncommittedLines() }) {
		b.ExpediteCommits()
	}
}

func (b *build) BroadcastMarker(marker uint64) {
	batch, isSent := &pb.EnvelopeBatch{Build: b.id, Marker: marker}, map[ids.Node]bool{b.shards.self.Name: true}
	for id := range b.shards.table {
		if owner := b.shards.getOwner(id); owner != nil && !isSent[owner.Name] {
			isSent[owner.Name] = true
			b.shards.mesh.SendImmediately(owner.Name, mesh.ProtocolEnvelopes, batch)
		}
	}
}
