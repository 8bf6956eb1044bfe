package node

import (
	"cmp"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/stop/epoch"
	"allstop/internal/store/eventlog"
)

// A hit is written to the event log when it happens, and the node's report waits for that commit. A recovery or a handover
// therefore restores each hit that a stop has shown, with its thread at that position. The id in the log identifies the hit from then on.

// HandleTrap parks the thread at a hit until the epoch that publishes the hit has ended.
func (t *threadRun) HandleTrap(trap interpreter.Trap) {
	b := t.build
	b.Lock()
	defer b.Unlock()
	activity := pb.Activity_ACTIVITY_CODE
	if trap.Reason == pb.HitReason_HIT_REASON_FAILURE {
		if t.crashes.isShown && b.stepper != t.thread {
			return
		}
		if activity = pb.Activity_ACTIVITY_FAILED; t.image.IsFailureTrapped {
			_ = t.passGate(activity)
			return
		}
	}
	hit := &pb.Hit{Thread: t.image.Info.Id, Reason: trap.Reason, BreakpointIds: trap.BreakpointIDs, Text: trap.Text}
	if trap.CompletesStep {
		if t.stepID == entryStepID {
			hit.Reason = pb.HitReason_HIT_REASON_ENTRY
		} else {
			hit.StepId = t.stepID
		}
		// An interrupted thread has no hit, so its end or its next run completes the step.
		if b.stepper == t.thread && !t.isInterrupted() {
			b.stepper = nil
		}
	}
	if !t.isInterrupted() {
		t.holdAtHit(hit, activity)
	}
	_ = t.passGate(activity)
}

// holdAtHit begins a stop for a new hit of t, and logs the hit. The caller passes the gate next, with activity.
func (t *thread) holdAtHit(hit *pb.Hit, activity pb.Activity) {
	t.hit = hit
	// The stop request goes first, so that its round trip overlaps that of the commit.
	t.addHit(hit)
	position, logged := t.newPositionRecord(activity), hit.CloneVT()
	if activity == pb.Activity_ACTIVITY_FAILED && t.isInterpreting && position.Position.GetKind() != pb.ExecutionPoint_KIND_FAILURE {
		// A replay does not repeat a failure for lack of memory.
		logged = nil
	}
	t.host.applyEffects(t.host.shard.RecordTrap(t.id, position, logged))
	t.host.commitHit()
}

// repeatHit gives a recovered thread the hit that its event log has. The replay need not have ended.
func (t *thread) repeatHit() {
	if earlier := t.image.UnconsumedHit; t.mustRepeatHit && earlier != nil && !t.isInterrupted() {
		t.hit = &pb.Hit{Thread: earlier.Thread, Reason: earlier.Reason, BreakpointIds: earlier.BreakpointIds, Text: earlier.Text}
		t.hit.StepId, t.hit.FirstId = earlier.StepId, cmp.Or(earlier.FirstId, earlier.Id)
		t.addHit(t.hit)
	}
	t.mustRepeatHit = false
}

// addHit begins a stop for a hit of t.
func (t *thread) addHit(hit *pb.Hit) {
	if hit.Text != "" {
		for host := range t.build.shards.iterateRunningHosts {
			// The text can quote any value, so the report waits until every shard has committed its records.
			host.holdReport()
		}
	}
	var wakerShard *uint32
	if t.waker.isSet && hit.StepId == 0 {
		wakerShard = new(uint32(t.waker.shard))
	}
	t.build.gate.AddHit(hit, wakerShard)
}

// commitHit follows the last record of a new hit.
func (h *shardHost) commitHit() {
	h.lastHitIndex = h.shard.GetLastIndex()
	h.writer.FlushUrgently()
}

// HasUncommittedHits implements gate.Host.
func (b *build) HasUncommittedHits() bool {
	return slices.ContainsFunc(b.shards.hosts, (*shardHost).hasUncommittedHit)
}

func (h *shardHost) hasUncommittedHit() bool {
	return h.isRunning && !h.shard.IsCommitted(h.lastHitIndex)
}

// MustAwaitHitCommits implements gate.Host. If the backups answer the controllers and not this node, the fault may be this node's,
// and its shard about to be recovered without the hit. Backups that are receiving a backlog before the hit show no such fault.
func (b *build) MustAwaitHitCommits() bool {
	return slices.ContainsFunc(b.shards.hosts, func(host *shardHost) bool {
		return host.hasUncommittedHit() && !host.writer.HasAdvancedWithin(epoch.ReportTimeout) &&
			b.hasLiveWriteQuorum(host.log) && (host.previousLog == nil || b.hasLiveWriteQuorum(host.previousLog))
	})
}

// hasLiveWriteQuorum is false for a log that needs all its backups, since the silence of one node must not delay a stop.
func (b *build) hasLiveWriteQuorum(log *hostedLog) bool {
	backups, liveCount := log.configuration.Backups, 0
	for _, node := range b.node.agent.ListNodes() {
		liveCount += toCount(node.Health == pb.NodeHealth_NODE_HEALTH_ALIVE && slices.ContainsFunc(backups, node.Record.Peer.EqualVT))
	}
	quorum := eventlog.GetWriteQuorum(len(backups), log.configuration.IsCopy)
	return quorum < len(backups) && quorum <= liveCount
}

// withdrawHits marks the hits of the threads and commands of a shard that leaves the node.
func (b *build) withdrawHits(host *shardHost) {
	b.participant.WithdrawHits(func(thread ids.Thread) bool { return host.threads[thread] != nil })
}
