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
	// holdsMessages says for each shard whether it holds a pending message.
	holdsMessages []bool
}

type sourceKind uint8

// The order is the precedence among the sources of one thread.
const (
	sourceReport sourceKind = iota
	sourceSpawn
	sourceTable
)

// threadSource locates the description of a thread: element index of a list of that kind in shard.
type threadSource struct {
	id, shard, index uint32
	kind             sourceKind
}

// Merge builds a revision from shards, which it retains, and from those hits whose thread it lists
// or has ended in a step. It fills the snapshot's threads, stacks, hits and cut; the caller fills the rest.
func Merge(shards []Shard, hits []*pb.Hit) *Revision {
	r := &Revision{Snapshot: &pb.Snapshot{}, Shards: shards, holdsMessages: make([]bool, len(shards))}
	r.collectSources()
	r.buildThreads()
	r.Violations = checkCut(shards, r.countInFlight())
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
	if !found || r.sources[index].kind != sourceReport {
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

func (r *Revision) collectSources() {
	capacity := 0
	for index := range r.Shards {
		if report := r.Shards[index].Report; report != nil {
			capacity += len(report.threadIDs)
		}
	}
	sources := make([]threadSource, 0, capacity)
	var spawns, known []threadSource
	for shardIndex := range r.Shards {
		shard, id := &r.Shards[shardIndex], uint32(shardIndex)
		if shard.Report == nil {
			for index, info := range shard.KnownThreads {
				known = append(known, threadSource{info.Id, id, uint32(index), sourceTable})
			}
			continue
		}
		for index, threadID := range shard.Report.threadIDs {
			sources = append(sources, threadSource{threadID, id, uint32(index), sourceReport})
		}
		for index, header := range shard.Report.Unacknowledged {
			if header.Spawn != nil && r.isInFlight(id, header.ToShard, header.LinkSequence) {
				spawns = append(spawns, threadSource{header.Spawn.Id, id, uint32(index), sourceSpawn})
			}
		}
	}
	sources = sortByID(append(append(sources, spawns...), known...))
	r.sources = slices.CompactFunc(sources, func(a, b threadSource) bool { return a.id == b.id })
}

// sortByID is a stable radix sort. It may overwrite sources.
func sortByID(sources []threadSource) []threadSource {
	const digitBits = 11
	const digitMask = 1<<digitBits - 1
	var usedBits uint32
	for _, source := range sources {
		usedBits |= source.id
	}
	sorted := make([]threadSource, len(sources))
	for shift := 0; usedBits>>shift != 0; shift += digitBits {
		var offsets [digitMask + 1]uint32
		for _, source := range sources {
			offsets[source.id>>shift&digitMask]++
		}
		var total uint32
		for digit, count := range offsets {
			offsets[digit] = total
			total += count
		}
		for _, source := range sources {
			digit := source.id >> shift & digitMask
			sorted[offsets[digit]] = source
			offsets[digit]++
		}
		sources, sorted = sorted, sources
	}
	return sources
}

// internStacks fills Snapshot.stacks, and returns for each stopped shard the index there of each of its stacks.
func (r *Revision) internStacks() [][]uint32 {
	r.Snapshot.Stacks = []*pb.Stack{{}}
	indexesByKey := map[string]uint32{"": 0}
	indexes := make([][]uint32, len(r.Shards))
	for shardIndex := range r.Shards {
		shard := &r.Shards[shardIndex]
		if !shard.isFrozen() {
			continue
		}
		indexes[shardIndex] = make([]uint32, len(shard.Report.stacks))
		for localIndex, stack := range shard.Report.stacks {
			index, found := indexesByKey[stack.key]
			if !found {
				index = uint32(len(r.Snapshot.Stacks))
				indexesByKey[stack.key] = index
				r.Snapshot.Stacks = append(r.Snapshot.Stacks, &pb.Stack{Frames: stack.frames})
			}
			indexes[shardIndex][localIndex] = index
		}
	}
	return indexes
}

func (r *Revision) buildThreads() {
	stackIndexes := r.internStacks()
	storage := make([]pb.SnapshotThread, len(r.sources))
	r.Snapshot.Threads = make([]*pb.SnapshotThread, len(r.sources))
	r.threadIDs = make([]uint32, len(r.sources))
	r.Snapshot.Complete = true
	for index, source := range r.sources {
		thread, shard := &storage[index], &r.Shards[source.shard]
		r.Snapshot.Threads[index], r.threadIDs[index] = thread, source.id
		switch source.kind {
		case sourceReport:
			reported := shard.Report.Threads[source.index]
			thread.Info, thread.Node, thread.Attempt = reported.Info, shard.Node, reported.Attempt
			thread.State = max(shard.State, reported.State)
			if shard.State == stateStopped && reported.MailboxCount > 0 {
				thread.PendingCount = reported.MailboxCount
				r.holdsMessages[source.shard] = true
			}
			if thread.State == stateStopped {
				thread.Stack = stackIndexes[source.shard][shard.Report.stackIndexes[source.index]]
				thread.WaitsFor, thread.Blocked = reported.WaitsFor, reported.Blocked
			}
			if shard.State == stateStopped {
				thread.Activity = reported.Activity
			}
		case sourceSpawn:
			header := shard.Report.Unacknowledged[source.index]
			fillUnreportedThread(thread, header.Spawn, &r.Shards[header.ToShard])
		case sourceTable:
			fillUnreportedThread(thread, shard.KnownThreads[source.index], shard)
		}
		if thread.State != stateStopped {
			r.Snapshot.Complete = false
		}
	}
}

func fillUnreportedThread(thread *pb.SnapshotThread, info *pb.ThreadInfo, shard *Shard) {
	thread.Info, thread.Node, thread.State = info, shard.Node, shard.State
	if shard.State == stateStopped {
		thread.Activity, thread.Attempt = pb.Activity_ACTIVITY_QUEUED, 1
	}
}

// countInFlight adds the envelopes that stopped senders hold to the counts, and returns the sum of their links' weights.
func (r *Revision) countInFlight() (balance uint64) {
	for shardIndex := range r.Shards {
		if !r.Shards[shardIndex].isFrozen() {
			continue
		}
		for _, header := range r.Shards[shardIndex].Report.Unacknowledged {
			if !r.isInFlight(uint32(shardIndex), header.ToShard, header.LinkSequence) {
				continue
			}
			r.Snapshot.InFlightCount++
			balance += computeLinkWeight(uint32(shardIndex), header.ToShard)
			receiverID, messageCount := header.ToThread, uint32(1)
			if header.Spawn != nil {
				receiverID, messageCount = header.Spawn.Id, header.MailboxCount
			} else if header.MessageSequence == 0 {
				continue
			}
			if receiver := r.FindThread(receiverID); receiver != nil && messageCount > 0 {
				receiver.PendingCount += messageCount
				r.holdsMessages[shardIndex] = true
			}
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
