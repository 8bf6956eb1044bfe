package shard

import (
	"cmp"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// GetOperation returns the kind of request.
func GetOperation(request *pb.Request) pb.Operation {
	switch request.GetKind().(type) {
	case *pb.Request_Spawn:
		return pb.Operation_OPERATION_SPAWN_THREAD
	case *pb.Request_Join:
		return pb.Operation_OPERATION_JOIN_THREAD
	case *pb.Request_WaitAny:
		return pb.Operation_OPERATION_WAIT_ANY_THREAD
	case *pb.Request_Cancel:
		return pb.Operation_OPERATION_CANCEL_THREAD
	case *pb.Request_Send:
		return pb.Operation_OPERATION_SEND_MESSAGE
	case *pb.Request_Receive:
		return pb.Operation_OPERATION_RECEIVE_MESSAGE
	case *pb.Request_Command:
		return pb.Operation_OPERATION_RUN_COMMAND
	case *pb.Request_WriteArtifact:
		return pb.Operation_OPERATION_WRITE_ARTIFACT
	case *pb.Request_FlushArtifact:
		return pb.Operation_OPERATION_FLUSH_ARTIFACT
	case *pb.Request_SyncArtifact:
		return pb.Operation_OPERATION_SYNC_ARTIFACT
	case *pb.Request_ReadArtifact:
		return pb.Operation_OPERATION_READ_ARTIFACT
	case *pb.Request_SaveCheckpoint:
		return pb.Operation_OPERATION_SAVE_CHECKPOINT
	case *pb.Request_ContinueAs:
		return pb.Operation_OPERATION_CONTINUE_AS
	case *pb.Request_SleepNs, *pb.Request_SleepUntilNs:
		return pb.Operation_OPERATION_SLEEP_MS
	case *pb.Request_GetTime:
		return pb.Operation_OPERATION_GET_TIME_MS
	case *pb.Request_GetNode:
		return pb.Operation_OPERATION_GET_NODE
	case *pb.Request_Print:
		return pb.Operation_OPERATION_PRINT
	case *pb.Request_RecordNumber:
		return pb.Operation_OPERATION_MATH
	case *pb.Request_ClientCall:
		return getClientOperation(request.GetClientCall())
	}
	return pb.Operation_OPERATION_UNSPECIFIED
}

// applyCall executes the effect of a call, and appends it to the thread's history.
func (s *state) applyCall(thread *pb.ThreadImage, call *pb.CallRecord) {
	step := &pb.HistoryStep{Operation: call.Operation, Outcome: call.Outcome, Site: call.Site, TextHash: call.TextHash}
	if call.Outcome.GetError() == "" {
		s.applyEffect(thread, call, step)
	}
	s.changes.outcome = GetOutcome(step)
	s.appendStep(thread, step, call.Position)
	if call.Outcome.GetError() != "" {
		return
	}
	switch call.Operation {
	case pb.Operation_OPERATION_SAVE_CHECKPOINT:
		s.setCheckpoint(thread, call)
	case pb.Operation_OPERATION_CONTINUE_AS:
		s.setCheckpoint(thread, call)
		s.countLog(thread.History, -1)
		thread.Entry, thread.History, thread.ContinuationCount = call.Request.GetContinueAs(), nil, thread.ContinuationCount+1
		thread.CheckpointOffset, thread.CheckpointPosition, thread.Position = 0, nil, nil
	}
}

func (s *state) applyEffect(thread *pb.ThreadImage, call *pb.CallRecord, step *pb.HistoryStep) {
	switch call.Operation {
	case pb.Operation_OPERATION_SPAWN_THREAD:
		step.Request = call.Request
		thread.PassedStepId = cmp.Or(call.Child.EntryStepId, thread.PassedStepId)
		s.spawnThread(call.Child, call.Request.GetSpawn())
	case pb.Operation_OPERATION_CANCEL_THREAD:
		step.Request = call.Request
		target := call.Request.GetCancel()
		s.enqueueEnvelope(ids.Shard(target.Shard), &pb.Envelope{Thread: target.Id, Kind: &pb.Envelope_Cancel{Cancel: true}})
	case pb.Operation_OPERATION_SEND_MESSAGE:
		step.Request = call.Request
		s.sendMessage(thread, call.Request.GetSend())
	case pb.Operation_OPERATION_RECEIVE_MESSAGE:
		if call.TakesMessage {
			step.Message, step.Site = s.takeMessage(thread), 0
		}
	case pb.Operation_OPERATION_JOIN_THREAD:
		if call.CollectsFailure {
			s.collectFailure(ids.Thread(call.Request.GetJoin().Thread.Id))
		}
	case pb.Operation_OPERATION_PRINT:
		if !removePrintedHash(thread, call) {
			s.appendLine(thread, call.Line)
			thread.LogSize += uint64(GetLineSize(call.Line))
		}
	case pb.Operation_OPERATION_RUN_COMMAND, pb.Operation_OPERATION_WRITE_ARTIFACT:
		if call.TextHash != 0 {
			removePrintedHash(thread, call)
		}
		if call.Request != nil {
			s.addLineage(listArtifacts(step), call.Request)
		}
	case pb.Operation_OPERATION_SYNC_ARTIFACT:
		s.deleteLineage(listLineageKeys(call.Request.GetSyncArtifact())...)
	}
}

// spawnThread sends a new thread to its shard. The parent's shard watches it from the start, so
// that the usual join needs no round trip.
func (s *state) spawnThread(child *pb.ThreadImage, request *pb.SpawnRequest) {
	child.Entry, child.RetriesLeft, child.Attempt, child.Watchers = request.Entry, request.Retries, 1, []uint32{uint32(s.id)}
	s.watched[GetThreadID(child)] = true
	s.enqueueEnvelope(ids.Shard(child.Info.Shard), &pb.Envelope{Kind: &pb.Envelope_Spawn{Spawn: child}})
	s.getEvents().Spawned = []*pb.ThreadInfo{child.Info}
}

func (s *state) appendLine(thread *pb.ThreadImage, line *pb.LogLine) {
	s.lineCount++
	line.Shard, line.Sequence, line.Thread, line.ThreadName = uint32(s.id), s.lineCount, thread.Info.Id, thread.Info.Name
	s.lines = append(s.lines, line)
	s.unsavedLogSize += GetStoredLineSize(line)
	thread.LastLineSequence = line.Sequence
	s.getEvents().Lines = []*pb.LogLine{line}
}

// setCheckpoint moves the restart point of thread to its present step. The node has synced its artifacts.
func (s *state) setCheckpoint(thread *pb.ThreadImage, call *pb.CallRecord) {
	s.deleteLineage(call.SyncedDigests...)
	thread.CheckpointOffset, thread.CheckpointPosition = GetHistorySize(thread), call.Position
	thread.Printed = nil
}
