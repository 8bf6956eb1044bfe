package snapshot

import (
	"cmp"
	"slices"

	"allstop/internal/pb"
)

const stateStopped = pb.ThreadState_THREAD_STATE_STOPPED

// Shard is what the coordinator knows of one shard at a stop.
type Shard struct {
	// Node is an index into Snapshot.nodes.
	Node  uint32
	State pb.ThreadState
	// Report may be present in a shard that is not stopped, if its node fell silent afterwards.
	// A stopped shard without one has not been opened, so its threads are queued.
	Report *ShardReport
	// KnownThreads comes from the thread table, for a shard without a report.
	KnownThreads []*pb.ThreadInfo
}

// isFrozen reports whether the shard's report describes its present state.
func (s *Shard) isFrozen() bool { return s.State == stateStopped && s.Report != nil }

// Revision is a snapshot with the reports behind it. It is immutable once it is published.
type Revision struct {
	Snapshot *pb.Snapshot
	// Shards is indexed by shard id.
	Shards     []Shard
	Violations []Violation

	// threadIDs and sources are parallel to Snapshot.Threads.
	threadIDs []uint32
	sources   []threadSource
	// holdsMessages records for each shard whether it holds a pending message.
	holdsMessages []bool
}

// MergeReports builds a revision from shards, which it retains, and from those hits whose thread it lists
// or has ended in a step. It fills the snapshot's threads, stacks, hits and cut; the caller fills the rest.
func MergeReports(shards []Shard, hits []*pb.Hit) *Revision {
	r := &Revision{Snapshot: &pb.Snapshot{}, Shards: shards, holdsMessages: make([]bool, len(shards))}
	inFlight := r.listInFlight()
	r.listThreads(inFlight)
	r.Violations = checkCut(shards, r.countInFlight(inFlight))
	for _, violation := range r.Violations[:min(len(r.Violations), maxViolationCount)] {
		r.Snapshot.CutViolations = append(r.Snapshot.CutViolations, violation.String())
	}
	r.markHits(hits)
	r.chooseFocus()
	return r
}

// FindThread returns nil if the revision does not list the thread.
func (r *Revision) FindThread(id uint32) *pb.SnapshotThread {
	if index, found := slices.BinarySearch(r.threadIDs, id); found {
		return r.Snapshot.Threads[index]
	}
	return nil
}

// FindReportingShard returns the shard whose report lists the thread. There is none for a spawn in flight.
func (r *Revision) FindReportingShard(id uint32) (shard uint32, found bool) {
	index, found := slices.BinarySearch(r.threadIDs, id)
	if !found || !r.sources[index].reported {
		return 0, false
	}
	return r.sources[index].shard, true
}

// isInFlight reports whether the receiver, as far as is known, has not accepted the envelope.
func (r *Revision) isInFlight(fromShard, toShard uint32, linkSequence uint64) bool {
	if int(toShard) >= len(r.Shards) {
		return false
	}
	receiver := r.Shards[toShard].Report
	return receiver == nil || linkSequence > getCounter(receiver.Accepted, fromShard)
}

// inFlightEnvelope is an envelope that its receiver has not accepted.
type inFlightEnvelope struct {
	*reportedEnvelope
	fromShard uint32
}

func (r *Revision) listInFlight() (inFlight []inFlightEnvelope) {
	for from := range r.Shards {
		report := r.Shards[from].Report
		if report == nil {
			continue
		}
		for index := range report.envelopes {
			if envelope := &report.envelopes[index]; r.isInFlight(uint32(from), envelope.toShard, envelope.linkSequence) {
				inFlight = append(inFlight, inFlightEnvelope{envelope, uint32(from)})
			}
		}
	}
	return inFlight
}

// countInFlight adds the envelopes that stopped senders hold to the counts, and returns the sum of their links' weights.
func (r *Revision) countInFlight(inFlight []inFlightEnvelope) (balance uint64) {
	for _, envelope := range inFlight {
		if !r.Shards[envelope.fromShard].isFrozen() {
			continue
		}
		r.Snapshot.InFlightCount++
		balance += computeLinkWeight(envelope.fromShard, envelope.toShard)
		if envelope.messageCount == 0 {
			continue
		}
		if receiver := r.FindThread(envelope.receiverID); receiver != nil {
			receiver.PendingCount += envelope.messageCount
			r.holdsMessages[envelope.fromShard] = true
		}
	}
	return balance
}

func (r *Revision) markHits(hits []*pb.Hit) {
	for _, hit := range hits {
		if hit.Reason != pb.HitReason_HIT_REASON_STEP_ENDED {
			thread := r.FindThread(hit.Thread)
			if thread == nil {
				continue
			}
			thread.Hit = true
		}
		r.Snapshot.Hits = append(r.Snapshot.Hits, hit)
	}
	slices.SortFunc(r.Snapshot.Hits, func(a, b *pb.Hit) int {
		return cmp.Or(cmp.Compare(a.Thread, b.Thread), cmp.Compare(a.Id, b.Id))
	})
}

func (r *Revision) chooseFocus() {
	snapshot := r.Snapshot
	for _, hit := range snapshot.Hits {
		if r.FindThread(hit.Thread).GetState() == stateStopped && (snapshot.FocusThread == 0 || hit.StepId != 0) {
			snapshot.FocusThread = hit.Thread
		}
	}
	if snapshot.FocusThread != 0 {
		return
	}
	if index := slices.IndexFunc(snapshot.Threads, func(thread *pb.SnapshotThread) bool { return thread.State == stateStopped }); index >= 0 {
		snapshot.FocusThread = r.threadIDs[index]
	}
}
