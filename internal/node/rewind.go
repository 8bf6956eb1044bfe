package node

import (
	"cmp"
	"context"
	"slices"

	"allstop/internal/node/executor"
	"allstop/internal/pb"
	"allstop/internal/shard"
)

// maxRewindCount bounds how often a thread goes back to one command for its lost outputs.
const maxRewindCount = 3

// outputState is what a thread knows about the loss of its own commands' outputs. While no other
// thread has the handle of a lost output, the thread can go back to the command and use whatever that
// produces then. The state belongs to the thread's goroutine.
type outputState struct {
	// unverified holds the digests of outputs from before a recovery that have not left the thread.
	unverified map[string]bool
	// rewindCounts is keyed by the command's offset in the history.
	rewindCounts map[uint64]int
}

// noteLoss records the artifact that err reports as permanently lost, if any.
func (t *threadRun) noteLoss(err error) {
	t.lostArtifact = cmp.Or(executor.FindLostArtifact(err), t.lostArtifact)
}

// noteRecoveredStep tracks the outputs that may have been lost with the thread's previous node.
func (o *outputState) noteRecoveredStep(step *pb.HistoryStep) {
	for _, output := range step.Outcome.GetCommand().GetOutputs() {
		if o.unverified == nil {
			o.unverified = map[string]bool{}
		}
		o.unverified[string(output.Artifact.Digest)] = true
	}
	for _, ref := range shard.ListSentArtifacts(step.Request) {
		delete(o.unverified, string(ref.Digest))
	}
}

// verifyOutputs checks refs before they leave the thread, after which it could not replace them. It
// returns false if the thread is interrupted or has been rewound.
func (t *threadRun) verifyOutputs(refs []*pb.ArtifactRef) bool {
	b, o := t.build, &t.outputs
	if len(o.unverified) == 0 {
		return true
	}
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref *pb.ArtifactRef) bool { return !o.unverified[string(ref.Digest)] })
	for _, ref := range refs {
		delete(o.unverified, string(ref.Digest))
		outcome := t.runOperation(pb.Activity_ACTIVITY_ARTIFACT, func(ctx context.Context) *pb.Outcome {
			// Any other error is for the thread that uses the artifact to report.
			t.noteLoss(b.executor.UseArtifacts(ctx, b.node.artifacts.FetchArtifact, ref))
			return &pb.Outcome{}
		})
		if outcome == nil || t.rewindToLostOutput() {
			return false
		}
	}
	return true
}

// rewindToLostOutput aborts the interpreter and truncates the history before the command whose output
// the present call found lost. It returns false if there is no such command, or the output has left the thread.
// It also returns true if the thread is interrupted.
func (t *threadRun) rewindToLostOutput() bool {
	o := &t.outputs
	lost := t.lostArtifact
	if t.lostArtifact = nil; lost == nil {
		return false
	}
	offset, found, err := shard.FindPrivateOutput(t.image, lost, threadStore{t.thread})
	if !t.checkStoreError(err) {
		return true
	}
	if !found || o.rewindCounts[offset] == maxRewindCount {
		return false
	}
	if o.rewindCounts == nil {
		o.rewindCounts = map[uint64]int{}
	}
	o.rewindCounts[offset]++
	if rewind := t.planRewind(offset); rewind != nil {
		t.host.applyEffects(t.host.shard.RewindThread(t.id, rewind))
		t.interpreter.AbortExecution()
	}
	return true
}

// planRewind is shard.PlanRewind. It returns nil if the thread is interrupted.
func (t *thread) planRewind(offset uint64) *pb.RewindRecord {
	rewind, err := shard.PlanRewind(t.image, offset, threadStore{t})
	if !t.checkStoreError(err) {
		return nil
	}
	return rewind
}
