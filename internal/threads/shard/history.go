package shard

import (
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// appendStep extends the history of thread.
func (s *state) appendStep(thread *pb.ThreadImage, step *pb.HistoryStep, position *pb.ExecutionPoint) {
	if thread.History == nil {
		thread.History = &pb.TieredLog{}
	}
	s.appendEntry(thread.History, step)
	resetPosition(thread, position)
	if step.Operation == pb.Operation_OPERATION_RUN_COMMAND || step.Operation == pb.Operation_OPERATION_RUN_ON_CLIENT {
		thread.HasHitSinceCommand, thread.IsLastCommandOnClient = false, step.Operation == pb.Operation_OPERATION_RUN_ON_CLIENT
	}
	if step.Operation == pb.Operation_OPERATION_GET_TIME_MS {
		thread.MaxTimeReadingNs = max(thread.MaxTimeReadingNs, int64(step.Outcome.GetNumber()))
	}
	thread.CrashCount, thread.WaitStartNs = 0, nil
	thread.OpenClientCall = pb.Operation_OPERATION_UNSPECIFIED
}

// GetHistorySize returns the offset of the next step of thread.
func GetHistorySize(thread *pb.ThreadImage) uint64 { return tieredlog.GetSize(thread.History) }

// VisitSteps calls visit for each step of log from offset on, with the offset of that step, until
// visit returns an error. log may be nil.
func VisitSteps(log *pb.TieredLog, offset uint64, store tieredlog.Store, visit func(step *pb.HistoryStep, offset uint64) error) error {
	for reader := tieredlog.NewReader(log, store); offset < tieredlog.GetSize(log); {
		step := &pb.HistoryStep{}
		nextOffset, err := reader.ReadEntry(offset, step)
		if err == nil {
			err = visit(step, offset)
		}
		if err != nil {
			return err
		}
		offset = nextOffset
	}
	return nil
}

// emptyOutcome answers calls that return nothing. Outcomes are never mutated.
var emptyOutcome = &pb.Outcome{}

// GetOutcome returns what the call of step returned.
func GetOutcome(step *pb.HistoryStep) *pb.Outcome {
	switch {
	case step.Message != nil:
		return &pb.Outcome{Value: step.Message.Value}
	case step.Outcome != nil:
		return step.Outcome
	}
	return emptyOutcome
}

// ListArtifactsSinceCheckpoint returns the distinct artifacts that thread has produced or received since its checkpoint.
func ListArtifactsSinceCheckpoint(thread *pb.ThreadImage, store tieredlog.Store) ([]*pb.ArtifactRef, error) {
	var artifacts []*pb.ArtifactRef
	isListed := map[string]bool{}
	addArtifacts := func(refs []*pb.ArtifactRef) {
		for _, ref := range refs {
			// Of two handles with one digest, only one may be regenerable.
			if key := string(newOutputKey(ref)); !isListed[key] {
				isListed[key] = true
				artifacts = append(artifacts, ref)
			}
		}
	}
	if thread.CheckpointOffset == 0 {
		addArtifacts(thread.Entry.GetArguments().GetArtifacts())
	}
	err := VisitSteps(thread.History, thread.CheckpointOffset, store, func(step *pb.HistoryStep, _ uint64) error {
		addArtifacts(listArtifacts(step))
		return nil
	})
	return artifacts, err
}

func listArtifacts(step *pb.HistoryStep) []*pb.ArtifactRef {
	outcome := GetOutcome(step)
	artifacts := slices.Clip(outcome.Value.GetArtifacts())
	if outcome.Artifact != nil {
		artifacts = append(artifacts, outcome.Artifact)
	}
	for _, output := range outcome.Command.GetOutputs() {
		artifacts = append(artifacts, output.Artifact)
	}
	return artifacts
}
