package node

import (
	"cmp"
	"fmt"
	"slices"

	"allstop/internal/limits"
	"allstop/internal/pb"
	"allstop/internal/shard"
)

// interruptedOutcome answers a call of a thread whose interpreter has been aborted. Nothing records it.
var interruptedOutcome = &pb.Outcome{Error: "the thread was interrupted"}

func (t *thread) CallBuiltin(request *pb.Request) *pb.Outcome {
	t.build.mu.Lock()
	defer t.build.unlock()
	t.pinned = t.pinned || isPinning(request)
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
func (t *thread) performCall(request *pb.Request) *pb.Outcome {
	h, operation := t.host, shard.GetOperation(request)
	if h.writer.GetBacklogSize() > maxLogBacklog && !t.waitForCapacity(func() bool { return h.writer.GetBacklogSize() <= maxLogBacklog }) {
		return nil
	}
	if expected, matches := shard.MatchRedo(t.image, request); expected != nil {
		if !t.passGate() {
			return nil
		}
		if matches {
			return h.shard.RecordRedo(t.getID(), operation)
		}
		divergence := t.describeDivergence(expected, t.describeCall(operation, request))
		return h.shard.RecordCall(t.getID(), &pb.CallRecord{Operation: operation, Outcome: &pb.Outcome{Error: divergence}})
	}
	call := &pb.CallRecord{Operation: operation}
	if !t.verifyOutputs(shard.ListSentArtifacts(request)) || !t.prepareCall(request, call) || t.rewindToLostOutput() {
		return nil
	}
	if content := call.Outcome.GetContent(); len(content) > maxInlineSize {
		call.Outcome = nil
		h.shard.RecordCall(t.getID(), call)
		return &pb.Outcome{Content: content}
	}
	return h.shard.RecordCall(t.getID(), call)
}

// prepareCall waits until request can complete and the thread has passed the gate, and fills in
// call. It returns false if the thread is interrupted.
func (t *thread) prepareCall(request *pb.Request, call *pb.CallRecord) bool {
	b := t.build
	switch kind := request.Kind.(type) {
	case *pb.Request_Send:
		call.Request = request
		return t.waitToSend(kind.Send)
	case *pb.Request_Receive:
		return t.waitToReceive(kind.Receive.TimeoutNs, call)
	case *pb.Request_Spawn:
		call.Request = request
		return t.placeChild(kind.Spawn, call)
	case *pb.Request_Join:
		call.Request = request
		return t.waitForAny([]*pb.ThreadRef{kind.Join.Thread}) != nil
	case *pb.Request_WaitAny:
		call.Outcome = &pb.Outcome{Thread: t.waitForAny(kind.WaitAny.Threads)}
		return call.Outcome.Thread != nil
	case *pb.Request_Cancel:
		call.Request = request
		return t.passGate()
	case *pb.Request_SleepNs:
		return t.sleepUntil(addDelayNs(cmp.Or(t.timeReadingNs, b.clock.readNs()), kind.SleepNs))
	case *pb.Request_SleepUntilNs:
		return t.sleepUntil(kind.SleepUntilNs)
	case *pb.Request_Print:
		return t.printLine(kind.Print, call)
	case *pb.Request_GetTime:
		passed := t.passGate()
		t.timeReadingNs = b.clock.readNs()
		call.Outcome = &pb.Outcome{Number: uint64(t.timeReadingNs)}
		return passed
	case *pb.Request_GetNode:
		call.Outcome = &pb.Outcome{NodeName: b.node.record.Peer.Name, NodeLabels: b.node.record.Labels}
		return t.passGate()
	case *pb.Request_RecordNumber:
		call.Outcome = &pb.Outcome{Number: kind.RecordNumber}
		return t.passGate()
	case *pb.Request_FlushArtifact:
		// A stored artifact is readable by every thread that has its handle.
		return t.passGate()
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
		call.Request, call.Outcome = request, t.syncArtifacts(shard.ListArtifactsSinceCheckpoint(t.image))
	}
	return call.Outcome != nil
}

func (t *thread) passGate() bool {
	return t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{})
}

// waitForCapacity passes the gate once hasCapacity is true. The shard host signals the thread when that may have changed.
func (t *thread) waitForCapacity(hasCapacity func() bool) bool {
	return t.waitUntil(pb.Activity_ACTIVITY_CODE, condition{isMet: func() bool {
		if hasCapacity() {
			return true
		}
		if !t.throttled {
			t.throttled = true
			t.host.throttled = append(t.host.throttled, t)
		}
		return false
	}})
}

func (t *thread) sleepUntil(deadlineNs int64) bool {
	if deadlineNs <= t.build.clock.readNs() {
		return t.passGate()
	}
	timeout := t.build.clock.setAlarmAt(deadlineNs, t.wakeIfRunnable)
	defer t.build.clock.cancelAlarm(timeout)
	return t.waitUntil(pb.Activity_ACTIVITY_SLEEP, condition{isMet: timeout.hasFired, needsBuild: true})
}

// waitForAny returns the first of threads to have ended, or nil if this thread is interrupted.
func (t *thread) waitForAny(threads []*pb.ThreadRef) *pb.ThreadRef {
	h := t.host
	first := h.shard.FindFirstEnded(threads)
	if first == nil {
		if !t.waitUntil(pb.Activity_ACTIVITY_JOIN, condition{}) {
			return nil
		}
		for _, other := range threads {
			h.shard.WatchThread(other)
			h.joiners[other.Id] = append(h.joiners[other.Id], t)
		}
		defer t.stopJoining(threads)
	}
	hasEnded := func() bool {
		if first == nil {
			first = h.shard.FindFirstEnded(threads)
		}
		return first != nil
	}
	if !t.waitUntil(pb.Activity_ACTIVITY_JOIN, condition{isMet: hasEnded, needsBuild: true, blocks: true, threads: threads}) {
		return nil
	}
	return first
}

func (t *thread) stopJoining(threads []*pb.ThreadRef) {
	joiners := t.host.joiners
	for _, other := range threads {
		if remaining := slices.DeleteFunc(joiners[other.Id], func(joiner *thread) bool { return joiner == t }); len(remaining) > 0 {
			joiners[other.Id] = remaining
		} else {
			delete(joiners, other.Id)
		}
	}
}

func (t *thread) printLine(text []byte, call *pb.CallRecord) bool {
	if !t.waitForCapacity(func() bool { return t.host.shard.GetUnsavedLogSize() < maxUnsavedLogSize }) {
		return false
	}
	if size := t.image.LogSize + uint64(shard.GetLineSize(text)); size > limits.ThreadLogSize {
		call.Outcome = &pb.Outcome{Error: fmt.Sprintf("the thread's log would have %d bytes; the limit is %d", size, limits.ThreadLogSize)}
		return true
	}
	call.Line = &pb.LogLine{Node: t.build.node.record.Peer.Name, ClockNs: t.build.clock.readNs(), Text: text}
	return true
}
