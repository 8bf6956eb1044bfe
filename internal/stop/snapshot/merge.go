package snapshot

import (
	"cmp"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

const stateStopped = pb.ThreadState_THREAD_STATE_STOPPED

// Shard is what the coordinator knows of one shard at a stop.
type Shard struct {
	// Node is an index into Snapshot.nodes.
	Node uint32
	// State is stopped if the shard's owner has reported and is in contact, even if a thread in that report is not stopped.
	State pb.ThreadState
	// Report may be present in a shard that is not stopped, if its node fell silent afterwards.
	// A stopped shard without one has not been opened, so its threads are queued.
	Report *ShardReport
	// KnownThreads comes from the thread table, for a shard without a report.
	KnownThreads []*pb.ThreadInfo
	// IsUnlisted is set if the thread table has had no list from the shard since the coordinator changed.
	IsUnlisted bool
	// IsUnplaced is set if the shard has never had an owner. Its State is lost, but its threads are only unconfirmed.
	IsUnplaced bool
	// HasRetainedMessages is set if the coordinator has a copy of the messages that Report counts.
	HasRetainedMessages bool
}

// isComplete is the one definition of a complete stop: every shard has reported, and every thread in those reports is stopped.
// A node that reports before it has opened a new shard thereby reports that shard as empty.
func isComplete(shards []Shard) bool {
	return !slices.ContainsFunc(shards, func(shard Shard) bool {
		return shard.State != stateStopped || shard.Report != nil && shard.Report.hasUnstoppedThread
	})
}

// hasCurrentReport reports whether the shard's report describes its present state.
func (s *Shard) hasCurrentReport() bool { return s.State == stateStopped && s.Report != nil }

// canListMessages reports whether the messages that the shard's report counts can be read.
func (s *Shard) canListMessages() bool { return s.hasCurrentReport() || s.HasRetainedMessages }

// Revision is a snapshot with the reports behind it. It is immutable, and safe for concurrent
// use, once it is published and ListThreads has returned.
type Revision struct {
	Snapshot *pb.Snapshot
	// Shards is indexed by shard id.
	Shards     []Shard
	Violations []Violation

	// client is nil unless the build has a client agent.
	client   *clientState
	inFlight []inFlightEnvelope
	isListed bool
	// threadIDs and sources are parallel to Snapshot.Threads.
	threadIDs []ids.Thread
	sources   []threadSource
	// holdsMessages records for each shard whether it holds a pending message.
	holdsMessages []bool
	// unavailableMessages holds the pending messages that have no value, in the order of CompareMessages.
	unavailableMessages []*pb.PendingMessage
}

// NewRevision retains shards and hits, and fills the snapshot's cut and completeness. ListThreads fills its threads, stacks
// and focus; the caller fills the rest.
func NewRevision(shards []Shard, hits []*pb.Hit) *Revision {
	slices.SortFunc(hits, func(a, b *pb.Hit) int { return cmp.Or(cmp.Compare(a.Thread, b.Thread), cmp.Compare(a.Id, b.Id)) })
	r := &Revision{Snapshot: &pb.Snapshot{Complete: isComplete(shards), Hits: hits}, Shards: shards}
	r.inFlight = r.listInFlight()
	r.Violations = checkCut(shards, r.countInFlight())
	for _, violation := range r.Violations[:min(len(r.Violations), maxViolationCount)] {
		r.Snapshot.CutViolations = append(r.Snapshot.CutViolations, violation.String())
	}
	return r
}

// ListThreads completes the revision, once. It keeps the hits whose thread it lists or has ended in a step.
func (r *Revision) ListThreads() *Revision {
	if !r.isListed {
		r.isListed, r.holdsMessages = true, make([]bool, len(r.Shards))
		r.mergeThreads()
		r.countPendingInFlight()
		r.unblockCreditedSenders()
		r.markHits()
		r.chooseFocus()
	}
	return r
}

// FindThread returns nil if the revision does not list the thread.
func (r *Revision) FindThread(id ids.Thread) *pb.SnapshotThread {
	if index, found := slices.BinarySearch(r.ListThreads().threadIDs, id); found {
		return r.Snapshot.Threads[index]
	}
	return nil
}

// FindReportingShard returns the shard whose report lists the thread. There is none for a spawn in flight.
func (r *Revision) FindReportingShard(id ids.Thread) (shard ids.Shard, found bool) {
	index, found := slices.BinarySearch(r.ListThreads().threadIDs, id)
	if !found || !r.sources[index].reported {
		return 0, false
	}
	return r.sources[index].shard, true
}

// isInFlight reports whether the receiver, as far as is known, has not accepted the envelope.
func (r *Revision) isInFlight(fromShard, toShard ids.Shard, linkSequence uint64) bool {
	if int(toShard) >= len(r.Shards) {
		return false
	}
	receiver := r.Shards[toShard].Report
	return receiver == nil || linkSequence > getCounter(receiver.Accepted, fromShard)
}

// inFlightEnvelope is an envelope that its receiver has not accepted.
type inFlightEnvelope struct {
	*reportedEnvelope
	fromShard ids.Shard
}

func (r *Revision) listInFlight() (inFlight []inFlightEnvelope) {
	for from := range r.Shards {
		report := r.Shards[from].Report
		if report == nil {
			continue
		}
		for index := range report.envelopes {
			if envelope := &report.envelopes[index]; r.isInFlight(ids.Shard(from), envelope.toShard, envelope.linkSequence) {
				inFlight = append(inFlight, inFlightEnvelope{envelope, ids.Shard(from)})
			}
		}
	}
	return inFlight
}

// countInFlight counts the envelopes that stopped senders hold, and returns the sum of their links' weights.
func (r *Revision) countInFlight() (balance uint64) {
	for _, envelope := range r.inFlight {
		if r.Shards[envelope.fromShard].hasCurrentReport() {
			r.Snapshot.InFlightCount++
			balance += computeLinkWeight(envelope.fromShard, envelope.toShard)
		}
	}
	return balance
}

// countPendingInFlight adds the messages in those envelopes to the pending counts of their receivers.
func (r *Revision) countPendingInFlight() {
	for from, envelope := range r.iteratePendingEnvelopes {
		if r.Shards[from].canListMessages() {
			r.FindThread(envelope.receiverID).PendingCount += envelope.messageCount
			r.holdsMessages[from] = true
		}
	}
	r.addUnavailableMessages()
}

// iteratePendingEnvelopes yields each reported envelope with messages in flight to a listed thread, and the shard that holds it.
func (r *Revision) iteratePendingEnvelopes(yield func(ids.Shard, *reportedEnvelope) bool) {
	for from := range r.Shards {
		report := r.Shards[from].Report
		if report == nil {
			continue
		}
		for index := range report.envelopes {
			envelope := &report.envelopes[index]
			isPending := envelope.messageCount > 0 && r.isMessageInFlight(ids.Shard(from), envelope) && r.FindThread(envelope.receiverID) != nil
			if isPending && !yield(ids.Shard(from), envelope) {
				return
			}
		}
	}
}

// isMessageInFlight is isInFlight for the messages of an envelope. The shard of a moved thread's address forwards its
// messages. If that shard is not stopped, its copies are not listed, and the report of the thread itself decides.
func (r *Revision) isMessageInFlight(fromShard ids.Shard, envelope *reportedEnvelope) bool {
	if int(envelope.toShard) < len(r.Shards) && !r.Shards[envelope.toShard].canListMessages() && envelope.messageSequence != 0 {
		if index, found := slices.BinarySearch(r.threadIDs, envelope.receiverID); found {
			if source := r.sources[index]; source.reported && r.Shards[source.shard].hasCurrentReport() {
				return envelope.messageSequence > r.Shards[source.shard].Report.Threads[source.index].AcceptedSequences[uint32(envelope.senderID)]
			}
		}
	}
	return r.isInFlight(fromShard, envelope.toShard, envelope.linkSequence)
}

// unblockCreditedSenders clears Blocked of each thread that waits in a send while credit is in flight to it.
func (r *Revision) unblockCreditedSenders() {
	for _, envelope := range r.inFlight {
		if !envelope.isCredit {
			continue
		}
		if sender := r.FindThread(envelope.receiverID); sender.GetActivity() == pb.Activity_ACTIVITY_SEND {
			sender.Blocked = false
		}
	}
}

func hasEndedThread(hit *pb.Hit) bool { return hit.Reason == pb.HitReason_HIT_REASON_STEP_ENDED }

// HasLastThreadEnded reports whether a thread has ended in a step, and the reports prove that no other exists.
func (r *Revision) HasLastThreadEnded() bool {
	return r.Snapshot.Complete && slices.ContainsFunc(r.Snapshot.Hits, hasEndedThread) && len(r.ListThreads().Snapshot.Threads) == 0
}

func (r *Revision) markHits() {
	r.Snapshot.Hits = slices.DeleteFunc(r.Snapshot.Hits, func(hit *pb.Hit) bool { return !hasEndedThread(hit) && r.FindThread(ids.Thread(hit.Thread)) == nil })
	for _, hit := range r.Snapshot.Hits {
		if !hasEndedThread(hit) {
			r.FindThread(ids.Thread(hit.Thread)).Hit = true
		}
	}
}

func (r *Revision) chooseFocus() {
	snapshot := r.Snapshot
	snapshot.FocusThread = chooseFocusAmongHits(snapshot.Hits, func(id ids.Thread) bool { return r.FindThread(id).GetState() == stateStopped })
	if snapshot.FocusThread != 0 {
		return
	}
	if index := slices.IndexFunc(snapshot.Threads, func(thread *pb.SnapshotThread) bool { return thread.State == stateStopped }); index >= 0 {
		snapshot.FocusThread = uint32(r.threadIDs[index])
	}
}

// chooseFocusAmongHits returns the stopped thread of the first hit with the highest rank, or 0.
func chooseFocusAmongHits(hits []*pb.Hit, isStopped func(ids.Thread) bool) (focus uint32) {
	focusRank := -1
	for _, hit := range hits {
		if rank := RankHit(hit); rank > focusRank && isStopped(ids.Thread(hit.Thread)) {
			focus, focusRank = hit.Thread, rank
		}
	}
	return focus
}

// RankHit returns how well hit explains a stop. A failure outranks the end of a step, because the next resume ends its thread.
func RankHit(hit *pb.Hit) (rank int) {
	if hit.Reason == pb.HitReason_HIT_REASON_FAILURE {
		rank += 2
	}
	if hit.StepId != 0 {
		rank++
	}
	return rank
}
