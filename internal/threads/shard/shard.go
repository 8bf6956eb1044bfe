package shard

import (
	"fmt"
	"iter"
	"maps"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// Effects is what the caller must do after a method that changes the shard. The shard calls nothing but the
// function that appends to its event log. Started and Woken are valid until the shard's next change.
type Effects struct {
	// Outcome is the result of the builtin, from RecordCall and RecordRedo.
	Outcome *pb.Outcome
	// NeedsFlush asks for a prompt commit of the event log, because an effect waits for one.
	NeedsFlush bool
	// Started lists the threads that have arrived, and are to be run.
	Started []*pb.ThreadImage
	// Woken lists the threads that got a message, credit, a result in their WaitSet or their cancellation.
	Woken []ids.Thread
	// Events are for the coordinator, in order.
	Events []*pb.ShardEvents
	// Batches are for other shards, on a best-effort basis. LazyBatches are acknowledgements that may wait for a few ticks.
	Batches, LazyBatches []*pb.EnvelopeBatch
}

// Shard is a state together with what need not survive a crash: the progress of its event log and of its links.
type Shard struct {
	state *state
	// appendToLog encodes a record, and appends it to the present event log.
	appendToLog func(*pb.Record)
	// effects accumulates during one call of a method.
	effects Effects
	// bufferSize is 0 until SetBufferSize.
	bufferSize int
	// joiners maps a thread to the sets that wait for its result.
	joiners map[ids.Thread][]*WaitSet
	// waitMemberCount is the number of members of all sets that are not closed.
	waitMemberCount int

	// open is the gate. A closed shard accepts, acknowledges and releases no envelope.
	open bool
	// active is set while recovery would read the present event log or an earlier one that gets all records, so that commits count.
	active bool
	// Records have indexes from 1, across the generations of the event log. The present log began with the image
	// after imageIndex, and a backup holds it up to backedUpIndex. Recovery would restore the records up to committedIndex.
	lastIndex, imageIndex, backedUpIndex, committedIndex uint64
	// previousBackedUpIndex is backedUpIndex for an earlier log that recovery may still read, or the maximum if there is none.
	previousBackedUpIndex uint64
	// lastVisibleIndex leaves out the records that have only spans.
	lastVisibleIndex uint64
	// lastPublicationIndex is that of the last pb.PublicationRecord.
	lastPublicationIndex uint64
	// changeCount rises whenever the passive state may change. The other two are its values at the last tick and at
	// the last report of that state.
	changeCount, tickChangeCount, reportedChangeCount uint64
	// pendingEnvelopes and pendingEvents wait for a commit, in order of index.
	pendingEnvelopes []pendingEnvelope
	pendingEvents    []pendingEvent
	// attachedSpans waits for the next record, and unsentSpans for the next event.
	attachedSpans  *pb.SpanBatch
	unsentSpans    []*pb.SpanBatch
	savedSpanCount uint64

	// peers is indexed by the other shard's id.
	peers []peer
	// waitingPeers lists the peers whose inbox is not empty.
	waitingPeers []ids.Shard
	// releasedPeers is scratch space for releaseEnvelopes.
	releasedPeers []ids.Shard
	needsTick     bool
	// hasStoppedSinceTick is set if the gate has closed since the last tick of an open gate.
	hasStoppedSinceTick bool
}

// New returns an empty shard that is closed and inactive.
func New(id ids.Shard, appendToLog func(*pb.Record)) *Shard {
	return &Shard{appendToLog: appendToLog, state: newState(id), joiners: map[ids.Thread][]*WaitSet{}}
}

// RestoreShard returns the shard that an event log describes, closed and inactive. The caller starts its threads.
func RestoreShard(id ids.Shard, appendToLog func(*pb.Record), encodedImage []byte, entries [][]byte) (*Shard, error) {
	restored, err := decodeState(id, encodedImage, entries)
	if err != nil {
		return nil, err
	}
	s := &Shard{appendToLog: appendToLog, state: restored, joiners: map[ids.Thread][]*WaitSet{}}
	for peerID, link := range restored.links {
		peer := s.getPeer(ids.Shard(peerID))
		peer.transmitted, peer.released = link.Acknowledged, getSentCount(link)
		peer.acknowledgeable = link.Accepted
	}
	return s, nil
}

// CountCrash counts the failure of the previous owner against every thread. It appends no record,
// so it is valid only between RestoreShard and SwitchLog.
func (s *Shard) CountCrash() {
	s.state.applyRecord(&pb.Record{Kind: &pb.Record_Recover{Recover: true}})
}

// EncodeImage returns the state after the last record.
func (s *Shard) EncodeImage() []byte {
	encodedImage, err := s.state.buildImage().MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode shard %d: %v", s.state.id, err))
	}
	return encodedImage
}

// IterateThreads yields the threads that have not ended, in no particular order.
// Their images belong to the shard; callers only read them.
func (s *Shard) IterateThreads() iter.Seq[*pb.ThreadImage] {
	return maps.Values(s.state.threads)
}

// NewMainInfo describes the first thread of a build.
func NewMainInfo(shard ids.Shard) *pb.ThreadInfo {
	return &pb.ThreadInfo{Id: uint32(ids.MainThread), Name: "main", Shard: uint32(shard)}
}

// StartMain creates the first thread of a build, unless the shard has done so before. Its entry is absent.
func (s *Shard) StartMain() Effects {
	if s.state.threads[ids.MainThread] != nil || s.HasResult(ids.MainThread) {
		return Effects{}
	}
	image := &pb.ThreadImage{Info: NewMainInfo(s.state.id), Attempt: 1, ClientCallCount: uint64(s.state.id) << mainShardShift}
	return s.executeRecord(&pb.Record{Kind: &pb.Record_Start{Start: image}})
}

// RecordCall completes a call of thread and returns its outcome. call belongs to the shard afterwards.
func (s *Shard) RecordCall(thread ids.Thread, call *pb.CallRecord) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_Call{Call: call}})
}

// RecordTrap notes a hit of thread at position. Until RecordConsumption, a recovery repeats hit, which may be nil.
func (s *Shard) RecordTrap(thread ids.Thread, position *pb.PositionRecord, hit *pb.Hit) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_Trap{Trap: position}, Hit: hit})
}

// RecordWait notes that thread waits for something. It is then not the cause of its node's crashes, whose count returns to 0.
func (s *Shard) RecordWait(thread ids.Thread) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_Settle{Settle: true}})
}

// RecordWaitStart notes that thread has begun a sleep or a receive with a timeout at clockNs. Its next step or attempt ends that.
func (s *Shard) RecordWaitStart(thread ids.Thread, clockNs int64) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_WaitStartNs{WaitStartNs: clockNs}})
}

// EndThread ends result.Thread. recording has the fields that only the node knows, and belongs to the shard afterwards.
func (s *Shard) EndThread(result *pb.ThreadResult, recording *pb.ThreadRecording) Effects {
	return s.executeRecord(&pb.Record{Thread: result.Thread, Kind: &pb.Record_End{End: result}, Recording: recording})
}

// CanMove reports whether thread may leave this shard. A thread moves at most once, and not after it
// has sent, or while it has unsaved lines: its next message or line could overtake those that leave
// from this shard.
func (s *Shard) CanMove(thread *pb.ThreadImage) bool {
	return s.CanMoveAfterLogSave(thread) && (len(s.state.lines) == 0 || s.state.lines[0].Sequence > thread.LastLineSequence)
}

// CanMoveAfterLogSave is CanMove, as it will be once the coordinator has saved the shard's log lines.
// A saved line precedes all later ones, under any coordinator.
func (s *Shard) CanMoveAfterLogSave(thread *pb.ThreadImage) bool {
	return ids.Shard(thread.Info.Shard) == s.state.id && GetThreadID(thread) != ids.MainThread && len(thread.Channels) == 0
}

// MoveThread hands thread, which must have this shard's address, to another shard.
func (s *Shard) MoveThread(thread ids.Thread, toShard ids.Shard) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_Move{Move: uint32(toShard)}})
}

// GetUnsavedLogSize returns the size of the log lines that the coordinator has not saved.
func (s *Shard) GetUnsavedLogSize() int { return s.state.unsavedLogSize }

// DiscardLines drops the first savedCount log lines of the shard.
func (s *Shard) DiscardLines(savedCount uint64) Effects {
	if lines := s.state.lines; len(lines) > 0 && lines[0].Sequence <= savedCount {
		return s.executeRecord(&pb.Record{Kind: &pb.Record_SavedLineCount{SavedLineCount: savedCount}})
	}
	return Effects{}
}

// executeRecord appends record, and accepts what it sends to this same shard. That needs no commit,
// since a crash loses the sending and the accepting together.
func (s *Shard) executeRecord(record *pb.Record) Effects {
	s.effects.Outcome = s.appendRecord(record)
	// Only a running thread sends, so this cannot change a shard that has been reported.
	if s.open || len(s.state.changes.sentTo) > 0 {
		s.acceptOwnEnvelopes()
	}
	return s.takeEffects()
}

// takeEffects ends every method that changes the shard.
func (s *Shard) takeEffects() Effects {
	if len(s.state.threads) == 0 {
		s.reportPassive()
	}
	taken := s.effects
	// Reusing Started would keep the images of ended threads, with their histories, reachable.
	s.effects = Effects{Woken: taken.Woken[:0]}
	return taken
}

// appendRecord is the only way in which the state changes, apart from CountCrash.
func (s *Shard) appendRecord(record *pb.Record) *pb.Outcome {
	if s.lastIndex == s.imageIndex {
		record.FormatVersion = imageFormatVersion
	}
	if s.lastIndex++; record.Kind != nil {
		if s.lastVisibleIndex = s.lastIndex; record.GetAcknowledge() == nil {
			s.changeCount++
		}
	}
	if s.attachedSpans != nil {
		record.Spans, record.SavedSpanCount = s.attachedSpans, s.savedSpanCount
		s.attachedSpans, s.unsentSpans = nil, append(s.unsentSpans, record.Spans)
	}
	s.appendToLog(record)
	s.state.applyRecord(record)
	changes := &s.state.changes
	for _, toShard := range changes.sentTo {
		if toShard != s.state.id {
			s.pendingEnvelopes = append(s.pendingEnvelopes, pendingEnvelope{index: s.lastIndex, peer: toShard})
			s.effects.NeedsFlush = true
		}
	}
	if changes.events != nil {
		s.queueEvents(changes.events)
		s.effects.NeedsFlush = true
	}
	if changes.started != nil {
		s.effects.Started = append(s.effects.Started, changes.started)
	}
	if changes.woken != 0 {
		s.effects.Woken = append(s.effects.Woken, changes.woken)
	}
	if changes.confirmed != 0 {
		s.confirmMembers(changes.confirmed)
	}
	if changes.forwarded != 0 {
		s.wakeSetsWithEnds(changes.forwarded)
	}
	if changes.resolved != 0 {
		s.wakeJoiners(changes.resolved)
	}
	return changes.outcome
}
