package node

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/executor"
	"allstop/internal/threads/shard"
)

// maxRewindCount bounds how often a thread goes back to one command for its lost outputs.
const maxRewindCount = 3

// outputState is what a thread knows about the loss of its own commands' outputs. While no other
// thread has the handle of a lost output, the thread can go back to the command and use whatever that
// produces then. The state belongs to the thread's goroutine.
type outputState struct {
	// unverified holds the digests of outputs from before a recovery or a move that have not left the thread.
	unverified map[string]bool
	// rewindCounts is keyed by the command's offset in the history.
	rewindCounts map[uint64]int
}

// recordRecoveredStep tracks the outputs that may have been lost with the thread's previous node.
func (o *outputState) recordRecoveredStep(step *pb.HistoryStep) {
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

// verifyOutputs checks refs before they leave the thread, after which it could not replace them. Its only error is errInterrupted.
func (t *threadRun) verifyOutputs(refs []*pb.ArtifactRef) error {
	for _, ref := range refs {
		if t.outputs.unverified[string(ref.Digest)] {
			delete(t.outputs.unverified, string(ref.Digest))
			// Any other error is for the thread that uses the artifact to report.
			if err := t.rewindToLostOutput(t.useArtifacts(t.build.node.artifacts.FetchArtifact, ref)); errors.Is(err, errInterrupted) {
				return err
			}
		}
	}
	return nil
}

// rewindToLostOutput returns cause, unless that reports the loss of an output that has not left the thread. It then
// truncates the history before the command of that output, aborts the interpreter and returns errInterrupted.
func (t *threadRun) rewindToLostOutput(cause error) error {
	lost, repeatedOutputs := executor.FindLostArtifact(cause)
	return t.rewindToPrivateOutput(lost, repeatedOutputs, cause)
}

// rewindToPrivateOutput is rewindToLostOutput with the arguments of shard.FindPrivateOutput. lost may be nil.
func (t *threadRun) rewindToPrivateOutput(lost *pb.ArtifactRef, repeatedOutputs []*pb.CommandFile, cause error) error {
	o := &t.outputs
	if lost == nil {
		return cause
	}
	offset, found, err := shard.FindPrivateOutput(t.image, lost, repeatedOutputs, threadStore{t.thread})
	if !found || o.rewindCounts[offset] == maxRewindCount {
		return cmp.Or(t.checkStoreError(err), cause)
	}
	if o.rewindCounts == nil {
		o.rewindCounts = map[uint64]int{}
	}
	o.rewindCounts[offset]++
	if t.rewindHistory(&pb.RewindRecord{Offset: offset, LossFrames: t.interpreter.AppendFrames(nil), ReadCommandHash: t.readCommandHash}, "") == nil {
		t.interpreter.AbortExecution()
	}
	return errInterrupted
}

// rewindBeforeCheckpoint is rewindToLostOutput for those of refs, in the order of the history, that checkpoint has found lost. The thread may
// never use one again, so it does not go back if it cannot use it, or if it would diverge. Its only error is errInterrupted.
func (t *threadRun) rewindBeforeCheckpoint(checkpoint *pb.Request, refs []*pb.ArtifactRef, losses map[*pb.ArtifactRef]error) error {
	var lost []*pb.ArtifactRef
	var exposed *pb.ArtifactRef
	// The first inputCount elements of lost may be inputs of a lost output that another thread has.
	inputCount := 0
	for _, ref := range refs {
		if losses[ref] == nil || ids.Thread(ref.Producer.GetId()) != t.id {
			continue
		}
		if _, repeatedOutputs := executor.FindLostArtifact(losses[ref]); len(repeatedOutputs) == 0 {
			// The command of ref has not completed again, so ref may be reproducible once its inputs exist.
			if _, isPrivate, err := shard.FindPrivateOutput(t.image, ref, nil, threadStore{t.thread}); err != nil {
				return t.checkStoreError(err)
			} else if isPrivate {
				lost = append(lost, ref)
			} else {
				inputCount = len(lost)
			}
		} else if isSent, err := shard.HasSentContent(t.image, ref, threadStore{t.thread}); err != nil {
			return t.checkStoreError(err)
		} else if isSent {
			lost, inputCount, exposed = nil, 0, ref
		} else if exposed == nil || exposed.CommandHash != ref.CommandHash {
			lost = append(lost, ref)
		}
	}
	entry := checkpoint.GetContinueAs()
	for index, ref := range lost {
		hasDigest := func(argument *pb.ArtifactRef) bool { return bytes.Equal(argument.Digest, ref.Digest) }
		isUsable := entry == nil || index < inputCount || slices.ContainsFunc(entry.GetArguments().GetArtifacts(), hasDigest)
		lostOutput, _ := executor.FindLostArtifact(losses[ref])
		if isUsable && errors.Is(t.rewindToPrivateOutput(lostOutput, nil, losses[ref]), errInterrupted) {
			return errInterrupted
		}
	}
	return nil
}

// rewindHistory truncates the history at rewind.Offset. failure is the cause of a retry. Its only error is errInterrupted.
func (t *thread) rewindHistory(rewind *pb.RewindRecord, failure string) error {
	if err := shard.PlanRewind(t.image, rewind, threadStore{t}); err != nil {
		return t.checkStoreError(err)
	}
	if rewind.UsesRetry {
		t.recordDiagnostic(pb.SpanKind_SPAN_KIND_RETRY, failure)
		t.attachSpans()
	}
	t.host.applyEffects(t.host.shard.RewindThread(t.id, rewind))
	return nil
}

// checkLossCall reports whether request repeats the call that found the loss of a rewind that can be undone,
// and whether that commits the rewind, because no required redo step is left.
func (t *threadRun) checkLossCall(request *pb.Request) (reachesLoss, commitsRewind bool, err error) {
	if !shard.CanUndoRewind(t.image) || !shard.IsLossCall(t.image, request, t.interpreter.AppendFrames(nil)) {
		return false, false, nil
	}
	// A receive with a timeout finds the next required step of any kind, or else a pending message.
	next, err := t.findRedoStep(&pb.Request{Kind: &pb.Request_Receive{}})
	return true, next == nil || next.NextOffset > t.image.Redo.EffectOffset, err
}

// hashReceiveCall returns Outcome.receive_call_hash for the present call, a receive with timeoutNs.
func (t *threadRun) hashReceiveCall(timeoutNs int64) uint32 {
	key := binary.AppendVarint(nil, timeoutNs)
	for _, number := range t.interpreter.AppendFrames(nil) {
		key = binary.BigEndian.AppendUint32(key, number)
	}
	return crc32.ChecksumIEEE(key)
}

// isOmittedPoll reports whether step is the timeout of another receive than request, and the thread has reached the call that found the loss.
func (t *threadRun) isOmittedPoll(request *pb.Request, step *pb.HistoryStep) bool {
	callHash := step.Outcome.GetReceiveCallHash()
	return callHash != 0 && t.image.Redo.GetUndo().GetHasReachedLoss() && callHash != t.hashReceiveCall(request.GetReceive().GetTimeoutNs())
}

// commitRewind makes a rewind final. Its only error is errInterrupted.
func (t *threadRun) commitRewind() error {
	t.replay.redoReader = nil
	return t.rewindHistory(&pb.RewindRecord{Offset: shard.GetHistorySize(t.image), IsCommit: true}, "")
}

// undoRewind reverts a rewind after which the thread has diverged or failed with no retry left, and reports whether it did so.
// The caller must end the run. In the next one, the call that found the output lost reports or skips that loss.
func (t *thread) undoRewind() bool {
	if t.image.RetriesLeft > 0 || !shard.CanUndoRewind(t.image) {
		return false
	}
	t.host.applyEffects(t.host.shard.UndoRewind(t.id))
	return true
}
