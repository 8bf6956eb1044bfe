package shard

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// Until a rewound thread has repeated its effects, it takes no message from its mailbox and saves no checkpoint, and no other
// thread observes it. If it cannot repeat them, it can therefore continue from the history that the rewind has truncated.
// An undo never discards a failure of the program that follows the call that found the loss: it may result from the replaced output.

// planUndo returns the state that reverts rewind, which must be complete otherwise.
// A rewind or retry during another rewind that can be undone shares that one's state.
func planUndo(thread *pb.ThreadImage, rewind *pb.RewindRecord, store tieredlog.Store) (*pb.RewindUndo, error) {
	if CanUndoRewind(thread) {
		undo := thread.Redo.Undo.CloneVT()
		undo.ReturnedCount += uint64(len(rewind.Returned))
		undo.HasReachedLoss = undo.HasReachedLoss && !rewind.NewAttempt
		return undo, nil
	}
	undo := &pb.RewindUndo{
		History: thread.History.CloneVT(), Redo: thread.Redo.CloneVT(), Printed: slices.Clone(thread.Printed),
		EffectOffset: thread.EffectOffset, ShownOffset: thread.ShownOffset, ClientCallOffset: thread.ClientCallOffset,
		RewindOffset: rewind.Offset, ReturnedCount: uint64(len(rewind.Returned)), RetriesLeft: thread.RetriesLeft,
		LossFrames: rewind.LossFrames, ReadCommandHash: rewind.ReadCommandHash,
	}
	// PlanSpill does not see these logs.
	for _, log := range []*pb.TieredLog{undo.History, undo.Redo.GetSteps()} {
		if err := spillLongTail(log, minTailSize, store); err != nil {
			return nil, err
		}
	}
	return undo, nil
}

// CanUndoRewind reports whether UndoRewind may be called for thread.
func CanUndoRewind(thread *pb.ThreadImage) bool { return thread.Redo.GetUndo() != nil }

// UndoRewind restores the history and the retries that thread had before its rewind. FindPrivateOutput then ignores the
// commands up to the offset of that rewind, since the thread would have to repeat the same steps after them.
func (s *Shard) UndoRewind(thread ids.Thread) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_UndoRewind{UndoRewind: true}})
}

func (s *state) undoRewind(thread *pb.ThreadImage) {
	undo := thread.Redo.Undo
	s.countThreadLogs(thread, -1)
	thread.History, thread.Redo, thread.Printed = undo.History, undo.Redo, undo.Printed
	s.countThreadLogs(thread, 1)
	thread.Mailbox = dropPrefix(thread.Mailbox, int(undo.ReturnedCount))
	thread.EffectOffset, thread.ShownOffset, thread.ClientCallOffset = undo.EffectOffset, undo.ShownOffset, undo.ClientCallOffset
	thread.MinRewindOffset, thread.RetriesLeft = undo.RewindOffset+1, undo.RetriesLeft
	clearBreakpointState(thread)
	thread.HasHitSinceCommand, thread.WaitStartNs = false, nil
}

// IsLossCall reports whether request, with the stack frames, may repeat the call that found the loss for which thread
// has a rewind that can be undone. It may also be true for a call that precedes that one.
func IsLossCall(thread *pb.ThreadImage, request *pb.Request, frames []uint32) bool {
	undo := thread.Redo.Undo
	return slices.Equal(undo.LossFrames, frames) || undo.ReadCommandHash != 0 && request.GetReadArtifact().GetCommandHash() == undo.ReadCommandHash
}

// commitRewind discards the state that reverts the rewind of thread, if it has any, and applies the effects that were deferred.
func (s *state) commitRewind(thread *pb.ThreadImage) {
	if !CanUndoRewind(thread) {
		return
	}
	for _, failed := range thread.Redo.Undo.JoinedFailures {
		s.collectFailure(ids.Thread(failed))
	}
	thread.Redo.Undo = nil
}
