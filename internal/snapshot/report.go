// Package snapshot merges the reports of nodes into one immutable revision of a stop, and checks
// that they form a consistent cut.
//
// PrepareReport does the work that concerns one report, concurrently and as reports arrive. Merge
// does the rest in time linear in threads, shards and unacknowledged envelopes. In a revision:
//
//   - Each thread appears once: from its shard's report, else from a spawn in flight, else from the
//     coordinator's thread table.
//   - A thread is stopped only if its shard is, and only a stopped thread has a stack.
//   - A thread's pending count equals the number of messages to it that SelectMessages keeps.
package snapshot

import (
	"encoding/binary"
	"slices"

	"allstop/internal/pb"
)

// Report is a node's report, prepared for merging. It is immutable.
type Report struct {
	*pb.Report
	// UnconfirmedCount is the number of threads that were slow to stop.
	UnconfirmedCount int
	shards           []ShardReport
}

// ShardReport is the part of a Report about one shard.
type ShardReport struct {
	*pb.ShardReport
	// stacks holds the distinct stacks, and stackIndexes the index in it of each thread's.
	stacks       []keyedStack
	stackIndexes []uint32
	threadIDs    []uint32
	// linkBalance is this shard's term of the cut's checksum.
	linkBalance uint64
}

type keyedStack struct {
	key    string
	frames []uint32
}

// PrepareReport takes ownership of report.
func PrepareReport(report *pb.Report) *Report {
	prepared := &Report{Report: report, shards: make([]ShardReport, len(report.Shards))}
	for index, shard := range report.Shards {
		prepared.shards[index] = prepareShard(shard)
		for _, thread := range shard.Threads {
			if thread.State == pb.ThreadState_THREAD_STATE_UNCONFIRMED {
				prepared.UnconfirmedCount++
			}
		}
	}
	return prepared
}

// FindShard returns nil if the report does not cover the shard.
func (r *Report) FindShard(shard uint32) *ShardReport {
	for index := range r.shards {
		if r.shards[index].Shard == shard {
			return &r.shards[index]
		}
	}
	return nil
}

func prepareShard(shard *pb.ShardReport) ShardReport {
	prepared := ShardReport{
		ShardReport:  shard,
		stackIndexes: make([]uint32, len(shard.Threads)),
		threadIDs:    make([]uint32, len(shard.Threads)),
		linkBalance:  computeLinkBalance(shard),
	}
	indexesByKey := map[string]uint32{}
	var key []byte
	for index, thread := range shard.Threads {
		var frames []uint32
		if thread.State == pb.ThreadState_THREAD_STATE_STOPPED {
			frames = thread.Frames
		}
		key = key[:0]
		for _, value := range frames {
			key = binary.LittleEndian.AppendUint32(key, value)
		}
		stackIndex, found := indexesByKey[string(key)]
		if !found {
			stackIndex = uint32(len(prepared.stacks))
			stack := keyedStack{string(key), frames}
			indexesByKey[stack.key] = stackIndex
			prepared.stacks = append(prepared.stacks, stack)
		}
		prepared.stackIndexes[index] = stackIndex
		prepared.threadIDs[index] = thread.Info.GetId()
	}
	return prepared
}

// HasThread reports whether the report, which may be nil, lists the thread.
func (r *ShardReport) HasThread(id uint32) bool {
	return r != nil && slices.Contains(r.threadIDs, id)
}
