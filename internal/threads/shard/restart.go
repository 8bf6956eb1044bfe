package shard

import (
	"bytes"
	"maps"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// isRequiredInRedo reports whether a restarted thread must repeat such calls in their original order.
func isRequiredInRedo(operation pb.Operation) bool {
	switch operation {
	case pb.Operation_OPERATION_SPAWN_THREAD, pb.Operation_OPERATION_CANCEL_THREAD, pb.Operation_OPERATION_SEND_MESSAGE,
		pb.Operation_OPERATION_RECEIVE_MESSAGE, pb.Operation_OPERATION_WAIT_ANY_THREAD:
		return true
	}
	return false
}

// isOptionalInRedo reports whether such calls replay if a restarted thread makes them in their original order.
func isOptionalInRedo(operation pb.Operation) bool {
	return operation == pb.Operation_OPERATION_GET_TIME_MS || operation == pb.Operation_OPERATION_GET_NODE
}

// FindRedoStep returns the step of an earlier attempt that a call of thread with operation must repeat, or
// nil if the call is to run normally. The step has another operation if the thread diverges. The end of the
// thread is OPERATION_UNSPECIFIED. reader reads the thread's redo steps, which must exist. isBlocking is set for a receive without a timeout.
func FindRedoStep(thread *pb.ThreadImage, operation pb.Operation, isBlocking bool, reader *RedoReader) (*pb.RedoRecord, error) {
	if offset, found := reader.missOffsets[operation]; found && offset == thread.Redo.Offset {
		return nil, nil
	}
	record, err := searchRedoSteps(thread.Redo, operation, isBlocking, reader.Reader)
	if record == nil && err == nil && !isOrderedInRedo(operation) {
		reader.missOffsets[operation] = thread.Redo.Offset
	}
	return record, err
}

func searchRedoSteps(redo *pb.Redo, operation pb.Operation, isBlocking bool, reader *tieredlog.Reader) (*pb.RedoRecord, error) {
	hasEffects := redo.Offset < redo.EffectOffset
	if operation == pb.Operation_OPERATION_SLEEP_MS && hasEffects && redo.HasSleepSteps {
		return findSleepStep(redo, reader)
	}
	isCommand := operation == pb.Operation_OPERATION_RUN_COMMAND
	if !hasEffects && operation != pb.Operation_OPERATION_RECEIVE_MESSAGE || !isOrderedInRedo(operation) && !isOptionalInRedo(operation) && !isCommand {
		return nil, nil
	}
	for offset := redo.Offset; ; {
		if hasEffects && offset >= redo.EffectOffset {
			// The thread skips the times that preceded its last printed line.
			if hasEffects = false; operation != pb.Operation_OPERATION_RECEIVE_MESSAGE || redo.MessageCount == 0 {
				return nil, nil
			}
		}
		step := &pb.HistoryStep{}
		var err error
		if offset, err = reader.ReadEntry(offset, step); err != nil {
			return nil, err
		}
		hasTimedOut := step.Operation == pb.Operation_OPERATION_RECEIVE_MESSAGE && step.Message == nil
		switch {
		case !hasEffects && step.Message == nil, step.Operation == pb.Operation_OPERATION_MATH:
		// A receive that timed out took no message, so its omission is no divergence.
		case hasTimedOut && isOrderedInRedo(operation) && (operation != step.Operation || isBlocking):
		case step.Operation == operation, isRequiredInRedo(step.Operation) && isOrderedInRedo(operation):
			return &pb.RedoRecord{Step: step, NextOffset: offset}, nil
		// A command that the earlier attempt did not run must not skip the times that the thread has yet to read.
		case isRequiredInRedo(step.Operation), isCommand:
			return nil, nil
		}
	}
}

// findSleepStep returns a record whose NextOffset skips the optional steps that a sleep makes stale: those before
// the next sleep of the earlier run, or all if it has none. It returns nil if a required step comes first.
func findSleepStep(redo *pb.Redo, reader *tieredlog.Reader) (record *pb.RedoRecord, err error) {
	record = &pb.RedoRecord{Step: &pb.HistoryStep{Operation: pb.Operation_OPERATION_SLEEP_MS}, NextOffset: redo.Offset}
	for record.NextOffset < redo.EffectOffset {
		step := &pb.HistoryStep{}
		if record.NextOffset, err = reader.ReadEntry(record.NextOffset, step); err != nil || isRequiredInRedo(step.Operation) {
			return nil, err
		}
		if step.Operation == pb.Operation_OPERATION_SLEEP_MS {
			break
		}
	}
	return record, nil
}

// isOrderedInRedo reports whether such a call may not overtake a step that the thread must repeat.
func isOrderedInRedo(operation pb.Operation) bool {
	return isRequiredInRedo(operation) || operation == pb.Operation_OPERATION_UNSPECIFIED ||
		operation == pb.Operation_OPERATION_SAVE_CHECKPOINT || operation == pb.Operation_OPERATION_CONTINUE_AS
}

func isRedoComplete(redo *pb.Redo) bool {
	return redo.Offset >= redo.EffectOffset && redo.MessageCount == 0
}

// IsRepetition reports whether request repeats step. For a wait_any_thread, the caller checks that it
// waits for the thread of the step's outcome.
func IsRepetition(request *pb.Request, step *pb.HistoryStep) bool {
	if GetOperation(request) != step.Operation {
		return false
	}
	switch kind := request.Kind.(type) {
	case *pb.Request_Send:
		earlier := step.Request.GetSend()
		return kind.Send.To.Id == earlier.To.Id && areValuesEqual(kind.Send.Value, earlier.Value)
	case *pb.Request_Spawn:
		spawn, earlier := kind.Spawn, step.Request.GetSpawn()
		return spawn.Entry.Function == earlier.Entry.Function && areValuesEqual(spawn.Entry.Arguments, earlier.Entry.Arguments) &&
			spawn.Name == earlier.Name && spawn.Retries == earlier.Retries && maps.Equal(spawn.Labels, earlier.Labels)
	case *pb.Request_Cancel:
		return kind.Cancel.Id == step.Request.GetCancel().Id
	}
	return true
}

// areValuesEqual ignores where the values' artifacts were produced.
func areValuesEqual(left, right *pb.Value) bool {
	return bytes.Equal(left.GetData(), right.GetData()) &&
		slices.EqualFunc(listDistinctArtifacts(left), listDistinctArtifacts(right), func(left, right *pb.ArtifactRef) bool {
			return bytes.Equal(left.Digest, right.Digest) && left.Executable == right.Executable
		})
}

// listDistinctArtifacts returns the artifacts of encoded that its data refers to.
func listDistinctArtifacts(encoded *pb.Value) []*pb.ArtifactRef {
	for _, index := range encoded.GetVariantIndexes() {
		if index > 0 {
			return encoded.Artifacts[:index]
		}
	}
	return encoded.GetArtifacts()
}

// applyRedo moves a redo step back into the history, without its effect.
func (s *state) applyRedo(thread *pb.ThreadImage, record *pb.RedoRecord) {
	redo := thread.Redo
	if record.NextOffset > redo.EffectOffset {
		redo.MessageCount--
	}
	s.advanceRedo(thread, record.NextOffset)
	s.changes.outcome = GetOutcome(record.Step)
	s.appendStep(thread, record.Step)
	if record.NextOffset <= redo.EffectOffset {
		// A further rewind must keep this step too.
		thread.ShownOffset = GetHistorySize(thread)
	}
}

// advanceRedo discards the redo steps of thread before offset.
func (s *state) advanceRedo(thread *pb.ThreadImage, offset uint64) {
	if offset >= thread.Redo.EffectOffset {
		s.commitRewind(thread)
	}
	if thread.Redo.Offset = offset; isRedoComplete(thread.Redo) {
		s.countLog(thread.Redo.Steps, -1)
		thread.Redo = nil
	}
}
