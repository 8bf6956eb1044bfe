// Package shard holds the state of a group of threads, and exchanges envelopes with other shards.
// It has no I/O, goroutines or clock, and is not safe for concurrent use.
//
// A shard's state is a function of its event log: every change is a pb.Record, which is appended
// to the log and applied. The log records effects as well as inputs, so a recovered shard has its
// mailboxes and outboxes at once, and replay only has to rebuild the threads' Starlark stacks.
//
// Nothing leaves a shard before the log has committed the record that caused it. Recovery can
// therefore lose only records that no other shard or member has seen.
package shard

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// imageFormatVersion is the version of pb.ShardImage and of the records that follow it.
const imageFormatVersion = 2

// state is the part of a shard that its event log determines.
type state struct {
	id      ids.Shard
	threads map[ids.Thread]*pb.ThreadImage
	// results holds the results of this shard's threads and of the watched ones, in order of arrival.
	// resultIndexes maps a thread to its index in resultThreads, resultOffsets and resultEndClocks.
	results         *pb.TieredLog
	resultThreads   []uint32
	resultOffsets   []uint64
	resultEndClocks []int64
	resultIndexes   map[ids.Thread]uint32
	reportedResults []*pb.ThreadResult
	// reportedFailureSize is the size of the errors in reportedResults.
	reportedFailureSize int
	// ended, watched, unansweredWatches and collected are as in pb.ShardImage.
	ended                                 []uint32
	watched, unansweredWatches, collected map[ids.Thread]bool
	// forwardedWatches is as in pb.ShardImage.
	forwardedWatches map[ids.Thread][]ids.Shard
	// forwards maps each thread that has moved away to its new shard.
	forwards map[ids.Thread]ids.Shard
	// links is indexed by the other shard's id.
	links               []*pb.LinkImage
	lines               []*pb.LogLine
	lineCount           uint64
	unsavedLogSize      int
	droppedMessageCount uint64
	// spans has the last of the shard's spanCount spans, including all that the coordinator has not saved.
	spans     []*pb.SpanBatch
	spanCount uint64
	// lineageOffsets maps a key of listLineageKeys to its offset in lineage.
	lineage        *pb.TieredLog
	lineageOffsets map[string]uint64
	archive        *pb.RecordingArchive
	// publishedKeys holds the keys of all pb.PublicationRecords.
	publishedKeys map[uint64]bool
	// spillableSize is the size of the tails worth spilling, and outboxSize that of the spawns, results and messages in outboxes.
	spillableSize, outboxSize int

	// passCounts, answeredPassCounts and satisfiedPassCounts are as in pb.ShardImage.
	passCounts, answeredPassCounts, satisfiedPassCounts map[uint32]uint64

	// changes describes the last record applied.
	changes changes
}

// changes is what one record means to the rest of the node and of the build.
type changes struct {
	// sentTo lists the receiving shard of each new envelope.
	sentTo []ids.Shard
	// events is nil if the coordinator need not know.
	events *pb.ShardEvents
	// started is a thread that arrived.
	started *pb.ThreadImage
	// woken is a thread that got a message, credit or cancellation; 0 if none.
	woken ids.Thread
	// resolved is a thread whose result became known; 0 if none.
	resolved ids.Thread
	// confirmed is a watched thread that its shard has reported as running; 0 if none.
	confirmed ids.Thread
	// forwarded is a watched thread whose watch has followed it to another shard; 0 if none.
	forwarded ids.Thread
	// outcome completes a call.
	outcome *pb.Outcome
}

func newState(id ids.Shard) *state {
	return &state{
		id:                id,
		threads:           map[ids.Thread]*pb.ThreadImage{},
		results:           &pb.TieredLog{},
		resultIndexes:     map[ids.Thread]uint32{},
		watched:           map[ids.Thread]bool{},
		unansweredWatches: map[ids.Thread]bool{},
		forwardedWatches:  map[ids.Thread][]ids.Shard{},
		collected:         map[ids.Thread]bool{},
		forwards:          map[ids.Thread]ids.Shard{},
		lineage:           &pb.TieredLog{},
		lineageOffsets:    map[string]uint64{},
		publishedKeys:     map[uint64]bool{},
		archive:           &pb.RecordingArchive{Log: &pb.TieredLog{}},

		passCounts: map[uint32]uint64{}, answeredPassCounts: map[uint32]uint64{}, satisfiedPassCounts: map[uint32]uint64{},
	}
}

// applyRecord changes the state by one record and sets s.changes.
func (s *state) applyRecord(record *pb.Record) {
	s.changes = changes{sentTo: s.changes.sentTo[:0]}
	if record.Spans != nil {
		s.applySpans(record)
	}
	thread := s.threads[ids.Thread(record.Thread)]
	switch kind := record.Kind.(type) {
	case *pb.Record_Call:
		s.applyCall(thread, kind.Call)
	case *pb.Record_Redo:
		s.applyRedo(thread, kind.Redo)
	case *pb.Record_Accept:
		s.applyAccept(kind.Accept)
	case *pb.Record_Acknowledge:
		s.discardEnvelopes(ids.Shard(kind.Acknowledge.ToShard), kind.Acknowledge.Sequence)
	case *pb.Record_End:
		s.archiveThread(thread, kind.End, record.Recording)
		s.endThread(thread, kind.End)
	case *pb.Record_Attempt:
		s.beginAttempt(thread, kind.Attempt)
	case *pb.Record_Watch:
		s.watched[ids.Thread(kind.Watch.Id)], s.unansweredWatches[ids.Thread(kind.Watch.Id)] = true, true
		s.enqueueEnvelope(ids.Shard(kind.Watch.Shard), &pb.Envelope{Thread: kind.Watch.Id, Kind: &pb.Envelope_Watch{Watch: uint32(s.id)}})
	case *pb.Record_SavedLineCount:
		s.discardLines(kind.SavedLineCount)
	case *pb.Record_Start:
		s.startThread(kind.Start)
	case *pb.Record_Recover:
		for _, thread := range s.threads {
			thread.CrashCount++
		}
	case *pb.Record_Settle:
		thread.CrashCount = 0
	case *pb.Record_WaitStartNs:
		thread.WaitStartNs = &kind.WaitStartNs
	case *pb.Record_Trap:
		applyPosition(thread, kind.Trap)
		thread.UnconsumedHit, thread.HasHitSinceCommand = record.Hit, true
		thread.IsFailureTrapped = record.Hit.GetReason() == pb.HitReason_HIT_REASON_FAILURE
	case *pb.Record_Position:
		applyPosition(thread, kind.Position)
	case *pb.Record_Consume:
		thread.UnconsumedHit = nil
	case *pb.Record_Pass:
		s.applyPass(thread, kind.Pass)
	case *pb.Record_ShownCrash:
		thread.ShownCrashes = MergeCrash(thread.ShownCrashes, kind.ShownCrash)
	case *pb.Record_Restart:
		thread.IsRestartRequested = true
	case *pb.Record_ClientCall:
		s.openClientCall(thread, kind.ClientCall)
	case *pb.Record_Move:
		s.moveThread(thread, ids.Shard(kind.Move))
	case *pb.Record_Publication:
		s.addPublications(kind.Publication.Keys)
	case *pb.Record_Spill:
		s.applySpill(ids.Thread(record.Thread), kind.Spill)
	}
	if woken := s.threads[s.changes.woken]; woken.GetWait() != nil {
		woken.Wait.Blocked = false
	}
}

func (s *state) startThread(thread *pb.ThreadImage) {
	s.threads[GetThreadID(thread)] = thread
	s.countThreadLogs(thread, 1)
	s.changes.started = thread
	s.getEvents().Started = []*pb.ThreadInfo{thread.Info}
}

func (s *state) endThread(thread *pb.ThreadImage, result *pb.ThreadResult) {
	id := GetThreadID(thread)
	delete(s.threads, id)
	s.countThreadLogs(thread, -1)
	s.ended = append(s.ended, uint32(id))
	entry := &pb.ResultEntry{Thread: uint32(id), Result: result}
	s.addResult(entry)
	for _, watcher := range thread.Watchers {
		s.sendResult(ids.Shard(watcher), entry)
	}
	s.dropMessages(id, thread.Mailbox...)
	s.droppedMessageCount += thread.Redo.GetMessageCount()
	events := s.getEvents()
	events.Ended = []uint32{uint32(id)}
	if isReported(result) {
		s.addReportedResult(result)
		events.Results = []*pb.ThreadResult{result}
	}
}

// moveThread sends a thread to another shard. Its address stays, so its envelopes keep passing
// through this shard, behind the thread itself and in their original order.
func (s *state) moveThread(thread *pb.ThreadImage, toShard ids.Shard) {
	id := GetThreadID(thread)
	delete(s.threads, id)
	s.countThreadLogs(thread, -1)
	s.forwards[id] = toShard
	if !slices.Contains(thread.Watchers, uint32(s.id)) {
		thread.Watchers = append(thread.Watchers, uint32(s.id))
	}
	s.watched[id] = true
	overflow := trimMailbox(thread)
	s.enqueueEnvelope(toShard, &pb.Envelope{Kind: &pb.Envelope_Spawn{Spawn: thread}})
	for _, message := range overflow {
		s.enqueueEnvelope(toShard, &pb.Envelope{Thread: uint32(id), Kind: &pb.Envelope_Message{Message: message}})
	}
	s.getEvents().Moved = []*pb.MovedThread{{Info: thread.Info, ToShard: uint32(toShard)}}
}

func (s *state) discardLines(savedCount uint64) {
	count := 0
	for ; count < len(s.lines) && s.lines[count].Sequence <= savedCount; count++ {
		s.unsavedLogSize -= GetStoredLineSize(s.lines[count])
	}
	s.lines = dropPrefix(s.lines, count)
}

func (s *state) getEvents() *pb.ShardEvents {
	if s.changes.events == nil {
		s.changes.events = &pb.ShardEvents{}
	}
	return s.changes.events
}

// GetLineSize returns what line counts against the limits on logs.
func GetLineSize(line *pb.LogLine) int {
	const lineOverhead = 64
	return len(line.Text) + line.Attachment.SizeVT() + lineOverhead
}

// dropPrefix removes the first count elements of a queue, so that they can be collected.
func dropPrefix[T any](queue []T, count int) []T {
	clear(queue[:count])
	if count == len(queue) && cap(queue) <= 64 {
		return queue[:0]
	}
	return queue[count:]
}
