package shard

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// appendStep extends the history of thread.
func (s *state) appendStep(thread *pb.ThreadImage, step *pb.HistoryStep) {
	if thread.History == nil {
		thread.History = &pb.TieredLog{}
	}
	s.appendEntry(thread.History, step)
	clearBreakpointState(thread)
	if step.Operation == pb.Operation_OPERATION_RUN_COMMAND || step.Operation == pb.Operation_OPERATION_RUN_ON_CLIENT {
		thread.HasHitSinceCommand = false
	}
	thread.CrashCount, thread.WaitStartNs = 0, nil
	thread.OpenClientCall = pb.Operation_OPERATION_UNSPECIFIED
	if step.Request != nil {
		thread.EffectOffset = GetHistorySize(thread)
	}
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

// ListSentArtifacts returns the artifacts that request passes to another thread. request may be nil.
func ListSentArtifacts(request *pb.Request) []*pb.ArtifactRef {
	if spawn := request.GetSpawn(); spawn != nil {
		return spawn.Entry.GetArguments().GetArtifacts()
	}
	return request.GetSend().GetValue().GetArtifacts()
}

// FindPrivateOutput returns the offset of the command since the checkpoint of thread that produced
// ref. found is false if there is none, if UndoRewind has excluded it, or if the thread has since called the client, or has passed to another
// thread either ref, or an output of that command that repeatedOutputs does not show to be reproducible.
func FindPrivateOutput(thread *pb.ThreadImage, ref *pb.ArtifactRef, repeatedOutputs []*pb.CommandFile, store tieredlog.Store) (offset uint64, found bool, err error) {
	var outputs []*pb.CommandFile
	isSent := false
	err = visitAllAttempts(thread, thread.CheckpointOffset, store, func(step *pb.HistoryStep, stepOffset uint64) error {
		// Redo steps include no outputs, so stepOffset is one of the history.
		if stepOutputs := step.Outcome.GetCommand().GetOutputs(); outputs == nil && hasOutput(stepOutputs, ref) {
			outputs, offset = stepOutputs, stepOffset
		}
		isSent = isSent || slices.ContainsFunc(ListSentArtifacts(step.Request), func(sent *pb.ArtifactRef) bool {
			return !hasOutput(repeatedOutputs, sent) && slices.ContainsFunc(outputs, func(output *pb.CommandFile) bool {
				return bytes.Equal(newOutputKey(output.Artifact), newOutputKey(sent))
			})
		})
		return nil
	})
	return offset, err == nil && outputs != nil && !isSent && offset >= max(thread.ClientCallOffset, thread.MinRewindOffset), err
}

// HasSentContent reports whether a message or spawn of thread since its checkpoint has the digest of ref, or the content that the
// thread has read from ref, apart from surrounding white space. The history has only small content.
func HasSentContent(thread *pb.ThreadImage, ref *pb.ArtifactRef, store tieredlog.Store) (isSent bool, err error) {
	var content []byte
	digest := fmt.Appendf(nil, "%x", ref.Digest)
	err = visitAllAttempts(thread, thread.CheckpointOffset, store, func(step *pb.HistoryStep, _ uint64) error {
		if read := step.Outcome.GetContent(); int64(len(read)) == ref.Size {
			if readDigest := sha256.Sum256(read); bytes.Equal(readDigest[:], ref.Digest) {
				content = bytes.TrimSpace(read)
			}
		}
		sent := cmp.Or(step.Request.GetSend().GetValue(), step.Request.GetSpawn().GetEntry().GetArguments()).GetData()
		isSent = isSent || bytes.Contains(sent, digest) || len(content) > 0 && bytes.Contains(sent, content)
		return nil
	})
	return isSent, err
}

// visitAllAttempts visits the history of thread from offset on, and then its redo steps.
func visitAllAttempts(thread *pb.ThreadImage, offset uint64, store tieredlog.Store, visit func(*pb.HistoryStep, uint64) error) error {
	if err := VisitSteps(thread.History, offset, store, visit); err != nil {
		return err
	}
	return VisitSteps(thread.Redo.GetSteps(), thread.Redo.GetOffset(), store, visit)
}

func hasOutput(outputs []*pb.CommandFile, ref *pb.ArtifactRef) bool {
	return slices.ContainsFunc(outputs, func(output *pb.CommandFile) bool { return bytes.Equal(output.Artifact.Digest, ref.Digest) })
}
