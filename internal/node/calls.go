package node

import (
	"cmp"
	"fmt"

	"allstop/internal/limits"
	"allstop/internal/node/buildclock"
	"allstop/internal/pb"
	"allstop/internal/shard"
)

// maxUnsavedLogSize is the size of log lines, not yet saved by the coordinator, at which print waits.
const maxUnsavedLogSize = 2 << 20

// interruptedOutcome answers a call of a thread whose interpreter has been aborted. Nothing records it.
var interruptedOutcome = &pb.Outcome{Error: errInterrupted.Error()}

func (t *threadRun) CallBuiltin(request *pb.Request) *pb.Outcome {
	t.build.Lock()
	defer t.build.Unlock()
	t.isPinned = t.isPinned || isPinning(request)
	if waitAny := request.GetWaitAny(); waitAny != nil {
		t.updateWaitSet(waitAny)
	}
	outcome, replayed := t.replayCall(request)
	if !replayed {
		outcome = t.performCall(request)
	}
	if _, isTimeReading := request.Kind.(*pb.Request_GetTime); !isTimeReading {
		t.timeReadingNs = 0
	}
	if outcome == nil {
		return interruptedOutcome
	}
	return outcome
}

// performCall executes a builtin and records it. It returns nil if the thread is interrupted or rewound.
func (t *threadRun) performCall(request *pb.Request) *pb.Outcome {
	if !preservesFailedJob(request) && !t.releaseFailedJob(false) {
		return nil
	}
	h, operation := t.host, shard.GetOperation(request)
	if redo, isRead := t.findRedoStep(operation); !isRead {
		return nil
	} else if redo != nil {
		return t.redoCall(request, redo)
	}
	call := &pb.CallRecord{Operation: operation}
	if !t.verifyOutputs(shard.ListSentArtifacts(request)) || !t.prepareCall(request, call) || t.rewindToLostOutput() {
		return nil
	}
	if content := call.Outcome.GetContent(); len(content) > maxInlineSize {
		call.Outcome = nil
		h.applyEffects(h.shard.RecordCall(t.id, call))
		return &pb.Outcome{Content: content}
	}
	return h.applyEffects(h.shard.RecordCall(t.id, call))
}

// prepareCall waits until request can complete and the thread has passed the gate, and fills in
// call. It returns false if the thread is interrupted.
func (t *threadRun) prepareCall(request *pb.Request, call *pb.CallRecord) bool {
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
		call.Request = request
		return t.waitToJoin(kind.Join.Thread, call)
	case *pb.Request_WaitAny:
		call.Outcome = &pb.Outcome{Thread: t.waitForAny(t.waitSet)}
		return call.Outcome.Thread != nil
	case *pb.Request_Cancel:
		call.Request = request
		return t.passGate(pb.Activity_ACTIVITY_CODE)
	case *pb.Request_SleepNs:
		return t.sleepUntil(buildclock.AddDelayNs(cmp.Or(t.timeReadingNs, b.clock.ReadNs()), kind.SleepNs))
	case *pb.Request_SleepUntilNs:
		return t.sleepUntil(kind.SleepUntilNs)
	case *pb.Request_Print:
		return t.printLine(request, call)
	case *pb.Request_GetTime:
		passed := t.passGate(pb.Activity_ACTIVITY_CODE)
		t.timeReadingNs = b.clock.ReadNs()
		call.Outcome = &pb.Outcome{Number: uint64(t.timeReadingNs)}
		return passed
	case *pb.Request_GetNode:
		call.Outcome = &pb.Outcome{NodeName: b.node.record.Peer.Name, NodeLabels: b.node.record.Labels}
		return t.passGate(pb.Activity_ACTIVITY_CODE)
	case *pb.Request_RecordNumber:
		call.Outcome = &pb.Outcome{Number: kind.RecordNumber}
		return t.passGate(pb.Activity_ACTIVITY_CODE)
	case *pb.Request_FlushArtifact:
		// A stored artifact is readable by every thread that has its handle.
		return t.passGate(pb.Activity_ACTIVITY_CODE)
	case *pb.Request_Command:
		call.Request, call.Outcome = request, t.runCommand(kind.Command)
		if len(call.Outcome.GetCommand().GetOutputs()) == 0 {
			call.Request = nil
		}
	case *pb.Request_WriteArtifact:
		if call.Outcome = t.writeArtifact(kind.WriteArtifact); len(kind.WriteArtifact) <= maxInlineSize {
			call.Request = request
		}
	case *pb.Request_ReadArtifact:
		call.Outcome = t.readArtifact(kind.ReadArtifact)
	case *pb.Request_SyncArtifact:
		call.Request, call.Outcome = request, t.syncArtifacts([]*pb.ArtifactRef{kind.SyncArtifact})
	case *pb.Request_SaveCheckpoint, *pb.Request_ContinueAs:
		artifacts, err := shard.ListArtifactsSinceCheckpoint(t.image, threadStore{t.thread})
		if t.checkStoreError(err) {
			call.Request, call.Outcome = request, t.syncArtifacts(artifacts)
			call.SyncedDigests = t.host.shard.ListRecipeDigests(artifacts)
		}
	}
	return call.Outcome != nil
}

// waitForSavedLines waits until isMet, which only the saving of the shard's log lines can make true.
func (t *threadRun) waitForSavedLines(activity pb.Activity, needsBuild bool, isMet func() bool) bool {
	return t.waitUntil(activity, condition{needsBuild: needsBuild, isMet: func() bool {
		if isMet() {
			return true
		}
		t.host.lineWaiters = append(t.host.lineWaiters, t.thread)
		return false
	}})
}

func (t *threadRun) sleepUntil(deadlineNs int64) bool {
	if deadlineNs <= t.build.clock.ReadNs() {
		return t.passGate(pb.Activity_ACTIVITY_CODE)
	}
	timeout := t.build.clock.SetAlarmAt(deadlineNs, t.wakeIfRunnable)
	defer t.build.clock.CancelAlarm(timeout)
	return t.waitUntil(pb.Activity_ACTIVITY_SLEEP, condition{isMet: timeout.HasFired, needsBuild: true})
}

func (t *threadRun) printLine(request *pb.Request, call *pb.CallRecord) bool {
	hasCapacity := func() bool { return t.host.shard.GetUnsavedLogSize() < maxUnsavedLogSize }
	if !t.waitForSavedLines(pb.Activity_ACTIVITY_CODE, false, hasCapacity) {
		return false
	}
	line := &pb.LogLine{Node: t.build.node.record.Peer.Name, ClockNs: t.build.clock.ReadNs(), Text: request.GetPrint(), Attachment: request.Attachment}
	if size := t.image.LogSize + uint64(shard.GetLineSize(line)); size > limits.ThreadLogSize {
		call.Outcome = &pb.Outcome{Error: fmt.Sprintf("the thread's log would have %d bytes; the limit is %d", size, limits.ThreadLogSize)}
		return true
	}
	call.Line = line
	return true
}

// YieldProcessor implements interpreter.Host.
func (t *threadRun) YieldProcessor() {
	t.build.Lock()
	defer t.build.Unlock()
	t.timeReadingNs = 0
	if t.hasWholeSlice {
		t.waker = waker{}
		t.task.EndTimeSlice()
		t.build.gate.AdvanceStop()
	}
	defer func() { t.hasWholeSlice = true }()
	t.releasePermit()
	t.task.AgeReservation()
	if t.isReplayingPast() {
		t.awaitResumption()
		return
	}
	if t.reserveMemory(pb.Activity_ACTIVITY_CODE, t.interpreter.GetAnnouncedSize()) {
		t.passGate(pb.Activity_ACTIVITY_CODE)
	}
}
