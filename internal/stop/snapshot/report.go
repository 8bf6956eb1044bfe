// Package snapshot merges the reports of nodes into one immutable revision of a stop, and checks
// that they form a consistent cut.
//
// PrepareReport does the work that concerns one report, concurrently and as reports arrive. NewRevision
// checks the cut in time linear in shards and unacknowledged envelopes, which suffices for a summary.
// ListThreads does the rest in time linear in threads. In a revision:
//
//   - Each thread appears once: from its shard's report, else from a spawn in flight, else from the
//     coordinator's thread table.
//   - A thread is stopped only if its shard is, and only a stopped thread has a stack.
//   - A thread's pending count equals the number of messages to it that MergeMessages emits.
package snapshot

import (
	"encoding/binary"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// Report is a node's report, prepared for merging. It is immutable.
type Report struct {
	*pb.Report
	// RetainedMessages holds all pending messages of the node, or is nil. They stay pending even if the node fails.
	RetainedMessages []*pb.PendingMessage
	// UnconfirmedCount is the number of threads that were slow to stop, or were still replaying.
	UnconfirmedCount int
	// Transit is nil for the report of a client agent.
	Transit *pb.ReportTransit
	shards  []ShardReport
}

// ShardReport is the part of a Report about one shard. It repeats what the merge reads in contiguous
// arrays, because cache misses on the decoded messages would dominate the merge.
type ShardReport struct {
	*pb.ShardReport
	threads   []reportedThread
	threadIDs []ids.Thread
	envelopes []reportedEnvelope
	// stacks holds the distinct stacks.
	stacks []keyedStack
	// linkBalance is this shard's term of the cut's checksum.
	linkBalance        uint64
	hasUnstoppedThread bool
}

type reportedThread struct {
	info                  threadInfo
	waitsFor              []uint32
	attempt, mailboxCount uint32
	// stack is an index into ShardReport.stacks.
	stack                             uint32
	state                             pb.ThreadState
	activity                          pb.Activity
	blocked, waitsForSlot             bool
	isOnClient, isLastCommandOnClient bool
	isTurnCancelled                   bool
}

// threadInfo holds the fields of a pb.ThreadInfo by value.
type threadInfo struct {
	name                                        string
	id, shard, parent, spawnFunction, spawnLine uint32
}

func newThreadInfo(info *pb.ThreadInfo) threadInfo {
	return threadInfo{info.GetName(), info.GetId(), info.GetShard(), info.GetParent(), info.GetSpawnFunction(), info.GetSpawnLine()}
}

func (t *threadInfo) copyTo(info *pb.ThreadInfo) *pb.ThreadInfo {
	info.Name, info.Id, info.Shard, info.Parent, info.SpawnFunction, info.SpawnLine = t.name, t.id, t.shard, t.parent, t.spawnFunction, t.spawnLine
	return info
}

// reportedEnvelope is an unacknowledged envelope that carries messageCount messages to the thread receiverID.
type reportedEnvelope struct {
	spawn        *pb.ThreadInfo
	linkSequence uint64
	toShard      ids.Shard
	receiverID   ids.Thread
	messageCount uint32
	// senderID and messageSequence are set for a single message.
	senderID        ids.Thread
	messageSequence uint64
	// isCredit is set if it carries flow-control credit to that thread instead.
	isCredit bool
	// endedThread and entryFunction are as in pb.EnvelopeHeader.
	endedThread   uint32
	entryFunction *uint32
}

type keyedStack struct {
	key    string
	frames []uint32
}

// PrepareReport takes ownership of report.
func PrepareReport(report *pb.Report) *Report {
	prepared := &Report{Report: report, UnconfirmedCount: len(report.UnconfirmedThreads), shards: make([]ShardReport, len(report.Shards))}
	for index, shard := range report.Shards {
		prepared.shards[index] = prepareShard(shard)
		for _, thread := range shard.Threads {
			if thread.State != pb.ThreadState_THREAD_STATE_STOPPED {
				prepared.UnconfirmedCount++
			}
		}
	}
	return prepared
}

// FindShard returns nil if the report does not cover the shard.
func (r *Report) FindShard(shard ids.Shard) *ShardReport {
	for index := range r.shards {
		if ids.Shard(r.shards[index].Shard) == shard {
			return &r.shards[index]
		}
	}
	return nil
}

// IsStopped reports whether the report exists, and all its threads are stopped.
func (r *ShardReport) IsStopped() bool { return r != nil && !r.hasUnstoppedThread }

// HasThread reports whether the report, which may be nil, lists the thread.
func (r *ShardReport) HasThread(id ids.Thread) bool {
	return r != nil && slices.Contains(r.threadIDs, id)
}

func prepareShard(shard *pb.ShardReport) ShardReport {
	prepared := ShardReport{
		ShardReport: shard,
		threads:     make([]reportedThread, len(shard.Threads)),
		envelopes:   make([]reportedEnvelope, len(shard.Unacknowledged)),
		threadIDs:   make([]ids.Thread, len(shard.Threads)),
		linkBalance: computeLinkBalance(shard),
	}
	indexesByKey := map[string]uint32{}
	var key []byte
	for index, thread := range shard.Threads {
		var frames []uint32
		if thread.State == stateStopped {
			frames = thread.Frames
		} else {
			prepared.hasUnstoppedThread = true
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
		prepared.threadIDs[index] = ids.Thread(thread.Info.GetId())
		prepared.threads[index] = reportedThread{
			info: newThreadInfo(thread.Info), waitsFor: thread.WaitsFor, attempt: thread.Attempt, mailboxCount: thread.MailboxCount,
			stack: stackIndex, state: thread.State, activity: thread.Activity, blocked: thread.Blocked, waitsForSlot: thread.WaitsForSlot,
			isOnClient: thread.IsOnClient, isLastCommandOnClient: thread.IsLastCommandOnClient, isTurnCancelled: thread.IsTurnCancelled,
		}
	}
	for index, header := range shard.Unacknowledged {
		envelope := reportedEnvelope{spawn: header.Spawn, linkSequence: header.LinkSequence, toShard: ids.Shard(header.ToShard)}
		envelope.endedThread, envelope.entryFunction = header.EndedThread, header.EntryFunction
		switch {
		case header.Spawn != nil:
			envelope.receiverID, envelope.messageCount = ids.Thread(header.Spawn.Id), header.MailboxCount
		case header.MessageSequence != 0:
			envelope.receiverID, envelope.messageCount = ids.Thread(header.ToThread), 1
			envelope.senderID, envelope.messageSequence = ids.Thread(header.FromThread), header.MessageSequence
		case header.ToThread != 0:
			envelope.receiverID, envelope.isCredit = ids.Thread(header.ToThread), true
		}
		prepared.envelopes[index] = envelope
	}
	return prepared
}
