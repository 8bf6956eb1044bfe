package shard

import (
	"errors"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// PlanRewind completes rewind, which truncates the history of thread at rewind.Offset, so that it runs that
// part again. Other threads have seen its effects, so the inputs up to the last effect, and the effects,
// become redo steps. Later messages return to the mailbox. Artifact operations run again, and so do commands,
// whose redo steps have only the metadata of their results. Within one attempt, a printed line or an inspection is an effect too.
// So it is in a retry of a rewind that can be undone, which therefore has to repeat the same steps as that rewind.
func PlanRewind(thread *pb.ThreadImage, rewind *pb.RewindRecord, store tieredlog.Store) error {
	isRecovery := !rewind.NewAttempt && !rewind.IsCommit || rewind.UsesRetry && CanUndoRewind(thread)
	redo := &pb.Redo{Steps: &pb.TieredLog{}, HasSleepSteps: isRecovery}
	var inputEndOffset uint64
	addStep := func(step *pb.HistoryStep, isObserved bool) (err error) {
		if step.TextHash != 0 {
			rewind.Printed = append(rewind.Printed, step.TextHash)
		}
		switch {
		case step.Outcome.GetError() != "":
		case step.Operation == pb.Operation_OPERATION_RUN_COMMAND:
			err = appendRedoStep(redo, newCommandRedoStep(step), store)
		case step.Operation == pb.Operation_OPERATION_SLEEP_MS && redo.HasSleepSteps, step.Operation == pb.Operation_OPERATION_MATH:
			err = appendRedoStep(redo, step, store)
		case isRequiredInRedo(step.Operation) || isOptionalInRedo(step.Operation):
			err = appendRedoStep(redo, step, store)
			inputEndOffset = tieredlog.GetSize(redo.Steps)
		}
		if isObserved && isRecovery {
			redo.EffectOffset, redo.MessageCount = inputEndOffset, 0
		}
		return err
	}
	err := VisitSteps(thread.History, rewind.Offset, store, func(step *pb.HistoryStep, offset uint64) error {
		return addStep(step, step.Operation == pb.Operation_OPERATION_PRINT || offset < thread.ShownOffset)
	})
	if earlier := thread.Redo; err == nil && earlier != nil {
		err = VisitSteps(earlier.Steps, earlier.Offset, store, func(step *pb.HistoryStep, offset uint64) error {
			if step.Operation == pb.Operation_OPERATION_MATH && offset < earlier.NumberOffset {
				return nil
			}
			return addStep(step, offset < earlier.EffectOffset)
		})
	}
	if err != nil {
		return err
	}
	// The messages that were spilled stay where they are, since the mailbox is in memory.
	end := max(redo.EffectOffset, redo.Steps.TailOffset)
	err = VisitSteps(redo.Steps, end, store, func(step *pb.HistoryStep, _ uint64) error {
		if step.Message != nil {
			step.Message.Credited = true
			rewind.Returned = append(rewind.Returned, step.Message)
			redo.MessageCount--
		}
		return nil
	})
	if redo.Steps = tieredlog.TruncateLog(redo.Steps, end); !isRedoComplete(redo) {
		rewind.Redo = redo
	}
	if err == nil && isRecovery && redo.EffectOffset > 0 {
		redo.Undo, err = planUndo(thread, rewind, store)
	}
	return err
}

var errInputFound = errors.New("the history has an input")

// HasInputSince reports whether the history of thread has, from offset on, a step whose outcome a second run need not repeat by itself.
// A get_node before a print does not count: PlanRewind keeps it, and a run that omits it does not diverge.
// The result of a command counts once a sync, a print or a debugger may have exposed it. write_tree syncs, and is recorded as a write_artifact.
func HasInputSince(thread *pb.ThreadImage, offset uint64, store tieredlog.Store) (bool, error) {
	if thread.ShownOffset >= offset {
		return true, nil
	}
	hasUnprintedNode, hasCommand := false, false
	err := VisitSteps(thread.History, offset, store, func(step *pb.HistoryStep, _ uint64) error {
		switch operation := step.Operation; {
		case operation == pb.Operation_OPERATION_RUN_COMMAND:
			hasCommand = true
		case operation == pb.Operation_OPERATION_SYNC_ARTIFACT, operation == pb.Operation_OPERATION_WRITE_ARTIFACT,
			operation == pb.Operation_OPERATION_PRINT && hasCommand:
			return errInputFound
		case operation == pb.Operation_OPERATION_GET_NODE || operation == pb.Operation_OPERATION_PRINT:
			hasUnprintedNode = operation == pb.Operation_OPERATION_GET_NODE
		case isRequiredInRedo(operation) || isOptionalInRedo(operation):
			return errInputFound
		}
		return nil
	})
	if errors.Is(err, errInputFound) {
		return true, nil
	}
	return hasUnprintedNode, err
}

// spillLongTail spills log, which must not belong to a shard yet, if its tail has at least tailSize bytes. log may be nil.
func spillLongTail(log *pb.TieredLog, tailSize int, store tieredlog.Store) error {
	if len(log.GetTail()) < tailSize {
		return nil
	}
	stored, err := tieredlog.SpillTails([]*pb.TieredLog{log}, store)
	if err == nil {
		tieredlog.ApplySpill(log, stored[0])
	}
	return err
}

func appendRedoStep(redo *pb.Redo, step *pb.HistoryStep, store tieredlog.Store) error {
	if err := spillLongTail(redo.Steps, spillSize, store); err != nil {
		return err
	}
	tieredlog.AppendEntry(redo.Steps, step)
	if step.Request != nil {
		redo.EffectOffset, redo.MessageCount = tieredlog.GetSize(redo.Steps), 0
	} else if step.Message != nil {
		redo.MessageCount++
	}
	return nil
}

func (s *state) rewindThread(thread *pb.ThreadImage, rewind *pb.RewindRecord) {
	if rewind.Redo.GetUndo() == nil {
		s.commitRewind(thread)
	}
	s.countThreadLogs(thread, -1)
	thread.History = tieredlog.TruncateLog(thread.History, rewind.Offset)
	thread.Redo = rewind.Redo
	s.countThreadLogs(thread, 1)
	thread.Printed = append(thread.Printed, rewind.Printed...)
	thread.Mailbox = slices.Concat(rewind.Returned, thread.Mailbox)
	thread.EffectOffset, thread.ShownOffset = min(thread.EffectOffset, rewind.Offset), min(thread.ShownOffset, rewind.Offset)
	thread.ClientCallOffset, thread.OpenClientCall = min(thread.ClientCallOffset, rewind.Offset), pb.Operation_OPERATION_UNSPECIFIED
	thread.MinRewindOffset = min(thread.MinRewindOffset, rewind.Offset)
	clearBreakpointState(thread)
	thread.HasHitSinceCommand, thread.WaitStartNs = false, nil
	if rewind.NewAttempt {
		thread.Attempt, thread.IsRestartRequested = thread.Attempt+1, false
	}
	if rewind.UsesRetry {
		thread.RetriesLeft--
	}
}
