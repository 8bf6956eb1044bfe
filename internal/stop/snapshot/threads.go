package snapshot

import (
	"slices"
	"strings"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// threadSource locates one description of a thread.
type threadSource struct {
	id    ids.Thread
	shard ids.Shard
	// index is into the threads of the shard's report if reported is set, else into the unreported threads.
	index    uint32
	reported bool
}

// listedThread keeps a thread beside its info. An array of these in the order of the snapshot
// is encoded without cache misses.
type listedThread struct {
	thread pb.SnapshotThread
	info   pb.ThreadInfo
}

// mergeThreads fills the snapshot's threads and stacks.
func (r *Revision) mergeThreads() {
	unreported, stackIndexes := r.collectSources(), r.internStacks()
	snapshot, storage := r.Snapshot, make([]listedThread, len(r.sources))
	snapshot.Threads, r.threadIDs = make([]*pb.SnapshotThread, len(storage)), make([]ids.Thread, len(storage))
	for index, source := range r.sources {
		thread, shard := &storage[index].thread, &r.Shards[source.shard]
		snapshot.Threads[index], r.threadIDs[index] = thread, source.id
		thread.Node, thread.State = shard.Node, shard.State
		if source.reported {
			reported := &shard.Report.threads[source.index]
			thread.Info = reported.info.copyTo(&storage[index].info)
			fillReportedThread(thread, reported, stackIndexes[source.shard])
			if reported.isOnClient && r.client != nil {
				r.client.placeThread(thread)
			}
			r.holdsMessages[source.shard] = r.holdsMessages[source.shard] || thread.PendingCount > 0
		} else if thread.Info = unreported[source.index]; shard.State == stateStopped {
			thread.Activity, thread.Attempt = pb.Activity_ACTIVITY_QUEUED, 1
		} else if shard.IsUnplaced {
			thread.State = pb.ThreadState_THREAD_STATE_UNCONFIRMED
		}
	}
}

// fillReportedThread completes thread, which has the state of its shard.
func fillReportedThread(thread *pb.SnapshotThread, reported *reportedThread, stackIndexes []uint32) {
	thread.Attempt = reported.attempt
	if thread.State != stateStopped {
		// The states are ordered from stopped to lost.
		thread.State = max(thread.State, reported.state)
		return
	}
	thread.State, thread.Activity, thread.PendingCount = reported.state, reported.activity, reported.mailboxCount
	if thread.State == stateStopped {
		thread.Stack, thread.WaitsFor, thread.Blocked = stackIndexes[reported.stack], reported.waitsFor, reported.blocked
		thread.WaitsForSlot, thread.IsLastCommandOnClient = reported.waitsForSlot, reported.isLastCommandOnClient
	}
}

// collectSources fills r.sources with the first description of each thread: from its report, its
// spawn in flight, or the thread table. It returns the unreported threads.
func (r *Revision) collectSources() (unreported []*pb.ThreadInfo) {
	capacity := len(r.inFlight)
	for _, shard := range r.Shards {
		if shard.Report != nil {
			capacity += len(shard.Report.threadIDs)
		}
	}
	sources := make([]threadSource, 0, capacity)
	for id, shard := range r.Shards {
		if shard.Report != nil {
			for index, threadID := range shard.Report.threadIDs {
				sources = append(sources, threadSource{threadID, ids.Shard(id), uint32(index), true})
			}
		}
	}
	addUnreported := func(info *pb.ThreadInfo, shard ids.Shard) {
		sources, unreported = append(sources, threadSource{ids.Thread(info.Id), shard, uint32(len(unreported)), false}), append(unreported, info)
	}
	for _, envelope := range r.inFlight {
		if envelope.spawn != nil {
			addUnreported(envelope.spawn, envelope.toShard)
		}
	}
	for id, shard := range r.Shards {
		if shard.Report == nil {
			for _, info := range shard.KnownThreads {
				addUnreported(info, ids.Shard(id))
			}
		}
	}
	r.sources = slices.CompactFunc(sortByID(sources), func(a, b threadSource) bool { return a.id == b.id })
	return unreported
}

// internStacks fills Snapshot.stacks, and returns for each stopped shard the index there of each of its stacks.
func (r *Revision) internStacks() [][]uint32 {
	stacks := []keyedStack{{}}
	indexesByKey, indexes := map[string]uint32{"": 0}, make([][]uint32, len(r.Shards))
	for id, shard := range r.Shards {
		if !shard.hasCurrentReport() {
			continue
		}
		indexes[id] = make([]uint32, len(shard.Report.stacks))
		for localIndex, stack := range shard.Report.stacks {
			index, found := indexesByKey[stack.key]
			if !found {
				index = uint32(len(stacks))
				indexesByKey[stack.key], stacks = index, append(stacks, stack)
			}
			indexes[id][localIndex] = index
		}
	}
	// Sorting makes the snapshot independent of the order of the threads in a report.
	slices.SortFunc(stacks, func(a, b keyedStack) int { return strings.Compare(a.key, b.key) })
	sortedIndexes := make([]uint32, len(stacks))
	for index, stack := range stacks {
		sortedIndexes[indexesByKey[stack.key]] = uint32(index)
		r.Snapshot.Stacks = append(r.Snapshot.Stacks, &pb.Stack{Frames: stack.frames})
	}
	for _, shardIndexes := range indexes {
		for localIndex, index := range shardIndexes {
			shardIndexes[localIndex] = sortedIndexes[index]
		}
	}
	return indexes
}

// sortByID is a stable radix sort. It may overwrite sources.
func sortByID(sources []threadSource) []threadSource {
	const digitBits = 11
	const digitMask = 1<<digitBits - 1
	var usedBits ids.Thread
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
