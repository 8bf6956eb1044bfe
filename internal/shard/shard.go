package shard

import (
	"fmt"
	"iter"
	"maps"

	"allstop/internal/pb"
)

// Host connects a shard to its event log, to other shards and to its threads.
// No method may call back into the shard.
type Host interface {
	// AppendRecord encodes record, appends it to the event log, and returns its index.
	AppendRecord(record *pb.Record) uint64
	// FlushLog asks for a prompt commit, because an effect waits for one.
	FlushLog()
	// SendBatch sends batch on a best-effort basis. It does not keep batch.
	SendBatch(batch *pb.EnvelopeBatch)
	// SendBatchLazily does the same for an acknowledgement that may wait for a few ticks.
	SendBatchLazily(batch *pb.EnvelopeBatch)
	// SendEvents sends committed events to the coordinator.
	SendEvents(events *pb.ShardEvents)
	// StartThread runs a thread that has arrived.
	StartThread(thread *pb.ThreadImage)
	// WakeThread notifies a thread of a message, credit or its cancellation.
	WakeThread(id uint32)
	// WakeJoiners notifies the threads that wait for the result of thread id that it is known.
	// resultIndex is that of GetResultIndex.
	WakeJoiners(id, resultIndex uint32)
}

// Shard is a state together with what need not survive a crash: the progress of its event log and of its links.
type Shard struct {
	host  Host
	state *state

	// open is the gate. A closed shard accepts, acknowledges and releases no envelope.
	open bool
	// active is set while recovery would read the present event log, so that its commits count.
	active                    bool
	lastIndex, committedIndex uint64
	// pendingEnvelopes and pendingEvents wait for a commit, in order of index.
	pendingEnvelopes []pendingEnvelope
	pendingEvents    []pendingEvent

	// peers is indexed by the other shard's id.
	peers []peer
	// waitingPeers lists the peers whose inbox is not empty.
	waitingPeers []uint32
	// releasedPeers is scratch space for releaseEnvelopes.
	releasedPeers []uint32
	needsTick     bool
}

// New returns an empty shard that is closed and inactive.
func New(id uint32, host Host) *Shard {
	return &Shard{host: host, state: newState(id)}
}

// RestoreShard returns the shard that an event log describes, closed and inactive. The host starts its threads.
func RestoreShard(id uint32, host Host, snapshot []byte, entries [][]byte) (*Shard, error) {
	restored, err := decodeState(id, snapshot, entries)
	if err != nil {
		return nil, err
	}
	s := &Shard{host: host, state: restored}
	for peerID, link := range restored.links {
		peer := s.getPeer(uint32(peerID))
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

// EncodeSnapshot returns the state after the last record.
func (s *Shard) EncodeSnapshot() []byte {
	snapshot, err := s.state.buildImage().MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode shard %d: %v", s.state.id, err))
	}
	return snapshot
}

// IterateThreads yields the threads that have not ended, in no particular order.
// Their images belong to the shard; callers only read them.
func (s *Shard) IterateThreads() iter.Seq[*pb.ThreadImage] {
	return maps.Values(s.state.threads)
}

// NewMainInfo describes the first thread of a build.
func NewMainInfo() *pb.ThreadInfo { return &pb.ThreadInfo{Id: MainThreadID, Name: "main"} }

// StartMain creates the first thread of a build, unless the shard has done so before. Its entry is absent.
func (s *Shard) StartMain() {
	if s.state.threads[MainThreadID] != nil || s.state.ended[MainThreadID] {
		return
	}
	s.appendRecord(&pb.Record{Kind: &pb.Record_Start{Start: &pb.ThreadImage{Info: NewMainInfo(), Attempt: 1}}})
}

// RecordCall completes a call of thread and returns its outcome.
func (s *Shard) RecordCall(thread uint32, call *pb.CallRecord) *pb.Outcome {
	return s.recordAndDeliver(&pb.Record{Thread: thread, Kind: &pb.Record_Call{Call: call}})
}

// RecordRedo completes a call that FindRedoStep found to repeat an earlier one.
func (s *Shard) RecordRedo(thread uint32, redo *pb.RedoRecord) *pb.Outcome {
	return s.appendRecord(&pb.Record{Thread: thread, Kind: &pb.Record_Redo{Redo: redo}})
}

// RecordTrap notes that thread has hit a breakpoint, so that it does not hit it again after a recovery.
func (s *Shard) RecordTrap(thread uint32) {
	if !s.state.threads[thread].Trapped {
		s.appendRecord(&pb.Record{Thread: thread, Kind: &pb.Record_Trap{Trap: true}})
	}
}

// RecordWait notes that thread waits for something, which clears it of any crash of its node.
func (s *Shard) RecordWait(thread *pb.ThreadImage) {
	if thread.CrashCount > 0 {
		s.appendRecord(&pb.Record{Thread: thread.Info.Id, Kind: &pb.Record_Settle{Settle: true}})
	}
}

// RewindThread truncates the history of thread. rewind comes from PlanRewind, and belongs to the shard afterwards.
func (s *Shard) RewindThread(thread uint32, rewind *pb.RewindRecord) {
	s.appendRecord(&pb.Record{Thread: thread, Kind: &pb.Record_Rewind{Rewind: rewind}})
}

// EndThread ends result.Thread.
func (s *Shard) EndThread(result *pb.ThreadResult) {
	s.recordAndDeliver(&pb.Record{Thread: result.Thread, Kind: &pb.Record_End{End: result}})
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
	return thread.Info.Shard == s.state.id && thread.Info.Id != MainThreadID && len(thread.Channels) == 0
}

// MoveThread hands thread, which must have this shard's address, to another shard.
func (s *Shard) MoveThread(thread, toShard uint32) {
	s.appendRecord(&pb.Record{Thread: thread, Kind: &pb.Record_Move{Move: toShard}})
}

// GetUnsavedLogSize returns the size of the log lines that the coordinator has not saved.
func (s *Shard) GetUnsavedLogSize() int { return s.state.unsavedLogSize }

// DiscardLines drops the first savedCount log lines of the shard.
func (s *Shard) DiscardLines(savedCount uint64) {
	if lines := s.state.lines; len(lines) > 0 && lines[0].Sequence <= savedCount {
		s.appendRecord(&pb.Record{Kind: &pb.Record_SavedLineCount{SavedLineCount: savedCount}})
	}
}

// recordAndDeliver also accepts what the record sends to this same shard. That needs no commit,
// since a crash loses the sending and the accepting together.
func (s *Shard) recordAndDeliver(record *pb.Record) *pb.Outcome {
	outcome := s.appendRecord(record)
	s.acceptOwnEnvelopes()
	return outcome
}

// appendRecord is the only way in which the state changes, apart from CountCrash.
func (s *Shard) appendRecord(record *pb.Record) *pb.Outcome {
	if s.lastIndex == 0 {
		record.FormatVersion = imageFormatVersion
	}
	s.lastIndex = s.host.AppendRecord(record)
	s.state.applyRecord(record)
	changes := &s.state.changes
	urgent := false
	for _, toShard := range changes.sentTo {
		if toShard != s.state.id {
			s.pendingEnvelopes = append(s.pendingEnvelopes, pendingEnvelope{index: s.lastIndex, peer: toShard})
			urgent = true
		}
	}
	if changes.events != nil {
		s.pendingEvents = append(s.pendingEvents, pendingEvent{index: s.lastIndex, events: changes.events})
		urgent = true
	}
	if urgent {
		s.host.FlushLog()
	}
	if changes.started != nil {
		s.host.StartThread(changes.started)
	}
	if changes.woken != 0 {
		s.host.WakeThread(changes.woken)
	}
	if changes.resolved != 0 {
		s.host.WakeJoiners(changes.resolved, s.state.resultIndexes[changes.resolved])
	}
	return changes.outcome
}
