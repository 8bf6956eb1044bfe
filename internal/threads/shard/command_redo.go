package shard

import "allstop/internal/base/pb"

// The metadata of a command's result are the fields that a program can read, and that differ between two runs of a
// deterministic command. Like a time, they are an input that a restarted thread must get again until it has repeated its effects.

func copyCommandMetadata(destination, source *pb.CommandResult) {
	destination.Cached, destination.RunReason = source.GetCached(), source.GetRunReason()
	destination.Tools, destination.DurationMs = source.GetTools(), source.GetDurationMs()
}

// newCommandRedoStep returns the redo step of the command of step.
func newCommandRedoStep(step *pb.HistoryStep) *pb.HistoryStep {
	metadata := &pb.CommandResult{}
	copyCommandMetadata(metadata, step.Outcome.GetCommand())
	return &pb.HistoryStep{Operation: step.Operation, Outcome: &pb.Outcome{Command: metadata}}
}

// RepeatCommandMetadata gives the result of call the metadata of redo, which FindRedoStep has returned for it. It mutates that result.
func RepeatCommandMetadata(call *pb.CallRecord, redo *pb.RedoRecord) {
	if call.Outcome.GetCommand() == nil {
		return
	}
	call.NextRedoOffset = redo.NextOffset
	copyCommandMetadata(call.Outcome.Command, redo.Step.Outcome.GetCommand())
}
