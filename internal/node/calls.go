package node

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/store/artifact"
	"allstop/internal/threads/shard"
)

// maxUnsavedLogSize is the size of log lines, not yet saved by the coordinator, at which print waits.
const maxUnsavedLogSize = 2 << 20

// CallBuiltin implements interpreter.Host. It answers request from the thread's history while that lasts.
func (t *threadRun) CallBuiltin(request *pb.Request) *pb.Outcome {
	if t.replay.offset >= t.replay.end && t.interpreter.EndReplay() != nil {
		return newErrorOutcome(errInterrupted)
	}
	t.build.Lock()
	defer t.build.Unlock()
	t.isPinned = t.isPinned || isPinning(request)
	t.maxCPUCount, t.maxMemoryMiB = max(t.maxCPUCount, request.GetCommand().GetCpus()), max(t.maxMemoryMiB, request.GetCommand().GetMemoryMib())
	if waitAny := request.GetWaitAny(); waitAny != nil {
		t.updateWaitSet(waitAny)
	}
	answerCall := t.performCall
	if t.replay.offset < t.replay.end {
		answerCall = t.replayCall
	}
	outcome, err := answerCall(request)
	t.updateTimeReading(request, outcome)
	if failure := outcome.GetThreadError(); failure != "" {
		t.joinedFailures.AddFailure(failure)
	}
	if err != nil {
		return newErrorOutcome(err)
	}
	return outcome
}

func newErrorOutcome(err error) *pb.Outcome {
	return &pb.Outcome{Error: err.Error(), Lost: errors.Is(err, artifact.ErrLost)}
}

// performCall executes a builtin and records it. The failure of the builtin is an outcome like any other.
func (t *threadRun) performCall(request *pb.Request) (*pb.Outcome, error) {
	t.replay.passedSiteCount = 0
	if t.prepareFailedJob(request) != nil {
		return nil, errInterrupted
	}
	call := &pb.CallRecord{Operation: shard.GetOperation(request)}
	if shard.NeedsSite(request) {
		call.Site = t.interpreter.HashCallSite()
	}
	if call.Operation == pb.Operation_OPERATION_PRINT {
		call.TextHash = shard.HashLine(t.interpreter.HashCallExpression(), request.GetPrint())
	}
	match, err := t.matcher.MatchCall(shard.Call{Request: request, Site: call.Site, TextHash: call.TextHash, WaitSet: t.waitSet})
	if err != nil {
		return nil, t.checkStoreError(err)
	}
	switch {
	case call.Operation == pb.Operation_OPERATION_PRINT:
		err = t.printLine(request, call, match)
	case call.Operation == pb.Operation_OPERATION_RUN_COMMAND:
		err = t.prepareCommand(request, call, match)
	case match.MustTimeOut:
		if err = t.prepareCall(&pb.Request{Kind: &pb.Request_SleepNs{SleepNs: request.GetReceive().TimeoutNs}}, call); err == nil {
			t.countPoll()
		}
	case match.Verdict == shard.Fresh:
		err = t.prepareCall(request, call)
	default:
		return t.redoCall(request, match)
	}
	if errors.Is(err, errInterrupted) {
		return nil, err
	} else if err != nil {
		call = &pb.CallRecord{Operation: call.Operation, Outcome: newErrorOutcome(err)}
	}
	if call.Operation == pb.Operation_OPERATION_RUN_COMMAND {
		t.attachSpans()
	}
	if content := call.Outcome.GetContent(); len(content) > maxInlineSize {
		call.Outcome = nil
		t.recordCall(call)
		return &pb.Outcome{Content: content}, nil
	}
	return t.recordCall(call), nil
}

// prepareCall waits until request can complete and the thread has passed the gate, and fills in call.
func (t *threadRun) prepareCall(request *pb.Request, call *pb.CallRecord) (err error) {
	b := t.build
	switch kind := request.Kind.(type) {
	case *pb.Request_Send:
		call.Request = request
		return t.waitToSend(kind.Send)
	case *pb.Request_Receive:
		return t.waitToReceive(kind.Receive.TimeoutNs, call)
	case *pb.Request_Spawn:
		call.Request = request
		t.recordWakeup()
		return t.placeChild(kind.Spawn, call)
	case *pb.Request_Join:
		return t.waitToJoin(request, call)
	case *pb.Request_WaitAny:
		call.Outcome = &pb.Outcome{}
		call.Outcome.Thread, err = t.waitForAny(t.waitSet)
		return err
	case *pb.Request_SleepNs:
		return t.sleepFor(kind.SleepNs)
	case *pb.Request_SleepUntilNs:
		return t.sleepUntil(kind.SleepUntilNs)
	case *pb.Request_ClientCall:
		return t.callClient(kind.ClientCall, call)
	case *pb.Request_WriteArtifact:
		if err := t.syncTreeMembers(request.TreeMembers); err != nil {
			return err
		}
		ref, err := t.writeArtifact(kind.WriteArtifact)
		if call.Outcome = (&pb.Outcome{Artifact: ref}); len(kind.WriteArtifact) <= maxInlineSize {
			call.Request = &pb.Request{Kind: kind}
		}
		return err
	case *pb.Request_ReadArtifact:
		call.Outcome, err = t.readArtifact(kind.ReadArtifact)
		return err
	case *pb.Request_SyncArtifact:
		call.Request = request
		return t.syncArtifacts(kind.SyncArtifact)
	case *pb.Request_SaveCheckpoint, *pb.Request_ContinueAs:
		artifacts, err := shard.ListArtifactsSinceCheckpoint(t.image, threadStore{t.thread})
		if err != nil {
			return t.checkStoreError(err)
		}
		artifacts, err = t.syncCheckpointArtifacts(artifacts)
		call.Request, call.SyncedDigests = request, t.host.shard.ListRegenerableDigests(artifacts)
		return err
	case *pb.Request_RecordNumber:
		call.Outcome = &pb.Outcome{Number: kind.RecordNumber, MathCallHash: request.MathCallHash}
	}

	// The other builtins wait only for the gate. flush_artifact does no more, since any thread can read a stored artifact.
	err = t.passGate(pb.Activity_ACTIVITY_CODE)
	switch request.Kind.(type) {
	case *pb.Request_Cancel:
		call.Request = request
	case *pb.Request_GetTime:
		t.countPoll()
		call.Outcome = &pb.Outcome{Number: uint64(t.readTime())}
	case *pb.Request_GetNode:
		call.Outcome = &pb.Outcome{NodeName: b.node.record.Peer.Name, NodeLabels: b.node.record.Labels}
	}
	return err
}

// prepareCommand is prepareCall for a command, which runs even if it is a repetition.
func (t *threadRun) prepareCommand(request *pb.Request, call *pb.CallRecord, match shard.Match) error {
	result, err := t.runCommand(request.GetCommand())
	if err != nil {
		return err
	}
	if match.Verdict == shard.Repeat {
		result = proto.CloneOf(result) // The job and the action cache may share the result.
		shard.CopyCommandMetadata(result, match.Redo.Step.Outcome.Command)
	}
	call.TextHash = t.recordWarning(request.GetCommand(), result, call.Site)
	if call.Outcome = (&pb.Outcome{Command: result}); len(result.Outputs) > 0 {
		call.Request = request
	}
	return nil
}

// printLine is prepareCall for a print.
func (t *threadRun) printLine(request *pb.Request, call *pb.CallRecord, match shard.Match) error {
	if err := t.waitForLogCapacity(); err != nil {
		return err
	}
	call.Line = &pb.LogLine{Node: t.build.node.record.Peer.Name, ClockNs: t.build.clock.ReadNs(), Text: request.GetPrint(), Attachment: request.Attachment}
	if size := t.image.LogSize + uint64(shard.GetLineSize(call.Line)); size > limits.ThreadLogSize && match.Verdict == shard.Fresh {
		return fmt.Errorf("the thread's log would have %d bytes; the limit is %d", size, limits.ThreadLogSize)
	}
	return nil
}

// YieldProcessor implements interpreter.Host.
func (t *threadRun) YieldProcessor() {
	t.build.Lock()
	defer t.build.Unlock()
	t.advanceTurn()
	t.releasePermit()
	t.task.AgeReservation()
	if t.storedState == stateCatchingUp {
		_ = t.waitForReplayMemory(t.interpreter.GetAnnouncedSize())
		return
	}
	if t.interpreter.IsAssigningResult() && !t.isInterrupted() && !t.build.suspension.isPermanent {
		// The thread lets others run, but is not at a safe point, so a stop waits for it.
		t.awaitResumption()
		t.task.AcquirePermit()
		return
	}
	t.recordDuePosition(pb.Activity_ACTIVITY_CODE)
	if t.interpreter.GetStepCount()-t.failedJobStepCount > maxFailedJobStepCount && t.endFailedProcesses() != nil {
		return
	}
	if t.reserveMemory(pb.Activity_ACTIVITY_CODE, t.interpreter.GetAnnouncedSize()) == nil {
		_ = t.passGate(pb.Activity_ACTIVITY_CODE)
	}
}
