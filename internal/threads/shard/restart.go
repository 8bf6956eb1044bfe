package shard

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// A new attempt, for a retry or a restart, is the only event that removes committed steps from a history before a continue_as.
// Other threads have seen the effects of those steps, so the effects and the inputs that led to them become redo steps.

// PlanAttempt returns the record that takes thread back to its checkpoint.
func PlanAttempt(thread *pb.ThreadImage, store tieredlog.Store) (*pb.AttemptRecord, error) {
	attempt, earlier := &pb.AttemptRecord{Printed: &pb.PrintedSequence{}}, thread.Redo
	redo := &pb.Redo{Steps: &pb.TieredLog{}}
	err := VisitSteps(thread.History, thread.CheckpointOffset, store, func(step *pb.HistoryStep, _ uint64) error {
		if printed := attempt.Printed; step.TextHash != 0 {
			printed.Sites, printed.Hashes = append(printed.Sites, step.Site), append(printed.Hashes, step.TextHash)
		}
		if hasPendingEffects(thread) {
			return nil
		}
		return appendRedoStep(redo, step, store)
	})
	if err != nil {
		return nil, err
	}
	if hasPendingEffects(thread) {
		// The present attempt has had no new effect, so the next one repeats the same steps.
		attempt.Redo = earlier.CloneVT()
		attempt.Redo.Offset = 0
		return attempt, nil
	}
	err = VisitSteps(earlier.GetSteps(), earlier.GetOffset(), store, func(step *pb.HistoryStep, _ uint64) error { return appendRedoStep(redo, step, store) })
	if err != nil {
		return nil, err
	}
	// The messages after the last effect return to the mailbox. Spilled ones stay where they are, since the mailbox is in memory.
	end := max(redo.EffectOffset, redo.Steps.TailOffset)
	err = VisitSteps(redo.Steps, end, store, func(step *pb.HistoryStep, _ uint64) error {
		if step.Message != nil {
			step.Message.Credited = true
			attempt.Returned = append(attempt.Returned, step.Message)
			redo.MessageCount--
		}
		return nil
	})
	if redo.Steps = tieredlog.TruncateLog(redo.Steps, end); !isRedoComplete(redo) {
		attempt.Redo = redo
	}
	return attempt, err
}

// appendRedoStep adds the part of step that a later attempt may need, if any.
func appendRedoStep(redo *pb.Redo, step *pb.HistoryStep, store tieredlog.Store) error {
	if !isOrderedStep(step) && !isInputStep(step) {
		return nil
	}
	if result := step.Outcome.GetCommand(); result != nil {
		step = &pb.HistoryStep{Operation: step.Operation, Site: step.Site, Outcome: &pb.Outcome{Command: &pb.CommandResult{}}}
		CopyCommandMetadata(step.Outcome.Command, result)
	}
	if len(redo.Steps.Tail) >= spillSize {
		stored, err := tieredlog.SpillTails([]*pb.TieredLog{redo.Steps}, store)
		if err != nil {
			return err
		}
		tieredlog.ApplySpill(redo.Steps, stored[0])
	}
	tieredlog.AppendEntry(redo.Steps, step)
	if step.Request != nil {
		redo.EffectOffset, redo.MessageCount = tieredlog.GetSize(redo.Steps), 0
	} else if step.Message != nil {
		redo.MessageCount++
	}
	return nil
}

// CopyCommandMetadata copies the fields that a program can read, and that differ between two runs of a deterministic command.
func CopyCommandMetadata(destination, source *pb.CommandResult) {
	destination.Cached, destination.RunReason = source.GetCached(), source.GetRunReason()
	destination.Tools, destination.DurationMs = source.GetTools(), source.GetDurationMs()
}

// hasPendingEffects reports whether thread has yet to repeat a send, spawn or cancel of an earlier attempt.
func hasPendingEffects(thread *pb.ThreadImage) bool {
	return thread.Redo.GetOffset() < thread.Redo.GetEffectOffset()
}

func isRedoComplete(redo *pb.Redo) bool {
	return redo.Offset >= redo.EffectOffset && redo.MessageCount == 0
}

// BeginAttempt takes thread back to its checkpoint. attempt comes from PlanAttempt, and belongs to the shard afterwards.
func (s *Shard) BeginAttempt(thread ids.Thread, attempt *pb.AttemptRecord) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_Attempt{Attempt: attempt}})
}

func (s *state) beginAttempt(thread *pb.ThreadImage, attempt *pb.AttemptRecord) {
	s.countThreadLogs(thread, -1)
	thread.History = tieredlog.TruncateLog(thread.History, thread.CheckpointOffset)
	thread.Redo = attempt.Redo
	s.countThreadLogs(thread, 1)
	addPrintedLines(thread, attempt.Printed)
	thread.Mailbox = slices.Concat(attempt.Returned, thread.Mailbox)
	resetPosition(thread, thread.CheckpointPosition)
	thread.HasHitSinceCommand, thread.WaitStartNs, thread.OpenClientCall = false, nil, pb.Operation_OPERATION_UNSPECIFIED
	thread.Attempt, thread.IsRestartRequested = thread.Attempt+1, false
	if attempt.UsesRetry {
		thread.RetriesLeft--
	}
}

// RecordRedo completes a call with Match.Redo.
func (s *Shard) RecordRedo(thread ids.Thread, redo *pb.RedoRecord) Effects {
	return s.executeRecord(&pb.Record{Thread: uint32(thread), Kind: &pb.Record_Redo{Redo: redo}})
}

// applyRedo copies a redo step into the history, without its effect.
func (s *state) applyRedo(thread *pb.ThreadImage, record *pb.RedoRecord) {
	redo := thread.Redo
	if record.NextOffset > redo.EffectOffset {
		redo.MessageCount--
	}
	if redo.Offset = record.NextOffset; isRedoComplete(redo) {
		s.countLog(redo.Steps, -1)
		thread.Redo = nil
	}
	s.changes.outcome = GetOutcome(record.Step)
	s.appendStep(thread, record.Step, record.Position)
}
