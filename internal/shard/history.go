package shard

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"allstop/internal/pb"
)

// appendStep extends the history of thread. A history is one byte slice, so that a million steps
// cost the garbage collector nothing.
func appendStep(thread *pb.ThreadImage, step *pb.HistoryStep) {
	size := step.SizeVT()
	history := slices.Grow(protowire.AppendVarint(thread.History, uint64(size)), size)
	end := len(history) + size
	if _, err := step.MarshalToSizedBufferVT(history[len(history):end]); err != nil {
		panic(fmt.Sprintf("encode step of thread %d: %v", thread.Info.Id, err))
	}
	thread.History = history[:end]
	thread.Trapped, thread.CrashCount = false, 0
	if step.Request != nil {
		thread.EffectOffset = uint64(end)
	}
}

// ReadStep decodes the step at offset in history, and returns the offset of the next one.
func ReadStep(history []byte, offset uint64) (*pb.HistoryStep, uint64) {
	encoded, size := protowire.ConsumeBytes(history[offset:])
	step := &pb.HistoryStep{}
	if err := step.UnmarshalVT(encoded); err != nil || size < 0 {
		panic(fmt.Sprintf("history is corrupt at offset %d: size %d, error %v", offset, size, err))
	}
	return step, offset + uint64(size)
}

func iterateSteps(history []byte) iter.Seq[*pb.HistoryStep] {
	return func(yield func(*pb.HistoryStep) bool) {
		for offset := uint64(0); offset < uint64(len(history)); {
			var step *pb.HistoryStep
			if step, offset = ReadStep(history, offset); !yield(step) {
				return
			}
		}
	}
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

// ListArtifactsSinceCheckpoint returns the artifacts that thread has produced or received since
// its checkpoint, possibly with repeats.
func ListArtifactsSinceCheckpoint(thread *pb.ThreadImage) []*pb.ArtifactRef {
	var artifacts []*pb.ArtifactRef
	if thread.CheckpointOffset == 0 {
		artifacts = append(artifacts, thread.Entry.GetArguments().GetArtifacts()...)
	}
	for step := range iterateSteps(thread.History[thread.CheckpointOffset:]) {
		artifacts = appendArtifacts(artifacts, step)
	}
	return artifacts
}

func appendArtifacts(artifacts []*pb.ArtifactRef, step *pb.HistoryStep) []*pb.ArtifactRef {
	outcome := GetOutcome(step)
	artifacts = append(artifacts, outcome.Value.GetArtifacts()...)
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
// ref. found is false if there is none, or if the thread has passed one of its outputs to another.
func FindPrivateOutput(thread *pb.ThreadImage, ref *pb.ArtifactRef) (offset uint64, found bool) {
	for offset = thread.CheckpointOffset; offset < uint64(len(thread.History)); {
		step, nextOffset := ReadStep(thread.History, offset)
		if outputs := step.Outcome.GetCommand().GetOutputs(); hasOutput(outputs, ref) {
			laterSteps := slices.AppendSeq(slices.Clone(thread.Redo), iterateSteps(thread.History[nextOffset:]))
			return offset, !slices.ContainsFunc(laterSteps, func(later *pb.HistoryStep) bool {
				return slices.ContainsFunc(ListSentArtifacts(later.Request), func(sent *pb.ArtifactRef) bool { return hasOutput(outputs, sent) })
			})
		}
		offset = nextOffset
	}
	return 0, false
}

func hasOutput(outputs []*pb.CommandFile, ref *pb.ArtifactRef) bool {
	return slices.ContainsFunc(outputs, func(output *pb.CommandFile) bool { return bytes.Equal(output.Artifact.Digest, ref.Digest) })
}
