package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// newShardWithHistory returns a shard whose main thread has made a call of each of operations.
func newShardWithHistory(operations ...pb.Operation) (*Shard, *pb.ThreadImage) {
	shard := New(0, func(*pb.Record) {})
	shard.StartMain()
	for _, operation := range operations {
		shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: operation, Line: &pb.LogLine{}})
	}
	return shard, shard.state.threads[ids.MainThread]
}

func rewindToStart(t *testing.T, shard *Shard) {
	rewind := &pb.RewindRecord{}
	require.NoError(t, PlanRewind(shard.state.threads[ids.MainThread], rewind, nil))
	shard.RewindThread(ids.MainThread, rewind)
}

func requireRedoStep(t *testing.T, thread *pb.ThreadImage, operation pb.Operation) *pb.RedoRecord {
	require.NotNil(t, thread.Redo)
	record, err := FindRedoStep(thread, operation, false, NewRedoReader(thread.Redo, nil))
	require.NoError(t, err)
	require.Equal(t, operation, record.GetStep().GetOperation())
	return record
}

func TestEveryRewindKeepsAnInspectedInput(t *testing.T) {
	shard, thread := newShardWithHistory(pb.Operation_OPERATION_GET_TIME_MS)
	shard.RecordPosition(ids.MainThread, 2)
	shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_GET_TIME_MS})
	for range 2 {
		rewindToStart(t, shard)
		shard.RecordRedo(ids.MainThread, requireRedoStep(t, thread, pb.Operation_OPERATION_GET_TIME_MS))
		require.Nil(t, thread.Redo)
	}
}

func TestRewoundThreadGetsNoStaleTime(t *testing.T) {
	const sleep, getTime = pb.Operation_OPERATION_SLEEP_MS, pb.Operation_OPERATION_GET_TIME_MS
	for _, operation := range []pb.Operation{sleep, pb.Operation_OPERATION_SAVE_CHECKPOINT} {
		shard, thread := newShardWithHistory(sleep, getTime, pb.Operation_OPERATION_PRINT)
		rewindToStart(t, shard)
		shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: sleep, NextRedoOffset: requireRedoStep(t, thread, sleep).NextOffset})
		requireRedoStep(t, thread, getTime)

		call := &pb.CallRecord{Operation: operation}
		if operation == sleep {
			call.NextRedoOffset = requireRedoStep(t, thread, sleep).NextOffset
		}
		shard.RecordCall(ids.MainThread, call)
		require.Nil(t, thread.Redo, operation)
	}
}

func TestExposedCommandResultIsAnInput(t *testing.T) {
	for operation, expected := range map[pb.Operation]bool{
		pb.Operation_OPERATION_PRINT: true, pb.Operation_OPERATION_SYNC_ARTIFACT: true, pb.Operation_OPERATION_SLEEP_MS: false,
		pb.Operation_OPERATION_WRITE_ARTIFACT: true,
	} {
		shard, thread := newShardWithHistory(pb.Operation_OPERATION_RUN_COMMAND)
		offset := GetHistorySize(thread)
		shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_RUN_COMMAND})
		shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: operation, Line: &pb.LogLine{}})
		hasInput, err := HasInputSince(thread, offset, nil)
		require.NoError(t, err)
		require.Equal(t, expected, hasInput, operation)
	}
}

func TestOutputStaysPrivateIfOnlyEqualContentIsSent(t *testing.T) {
	output := &pb.ArtifactRef{Digest: []byte("digest"), CommandHash: 1}
	for commandHash, expected := range map[uint64]bool{0: true, 1: false} {
		shard, thread := newShardWithHistory()
		result := &pb.CommandResult{Outputs: []*pb.CommandFile{{Artifact: output}}}
		shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_RUN_COMMAND, Outcome: &pb.Outcome{Command: result}})
		send := &pb.SendRequest{To: &pb.ThreadRef{Id: 2, Shard: 1}, Value: &pb.Value{Artifacts: []*pb.ArtifactRef{{Digest: output.Digest, CommandHash: commandHash}}}}
		shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_SEND_MESSAGE, Request: &pb.Request{Kind: &pb.Request_Send{Send: send}}})
		_, isPrivate, err := FindPrivateOutput(thread, output, nil, nil)
		require.NoError(t, err)
		require.Equal(t, expected, isPrivate)
	}
}

func TestUndoneRewindsRestoreTheThread(t *testing.T) {
	shard, thread := newShardWithHistory(pb.Operation_OPERATION_GET_TIME_MS, pb.Operation_OPERATION_GET_TIME_MS, pb.Operation_OPERATION_PRINT)
	thread.Mailbox = []*pb.ThreadMessage{{Sequence: 1, Credited: true}, {Sequence: 2}}
	shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_RECEIVE_MESSAGE, TakesMessage: true})
	expected := thread.CloneVT()
	expected.MinRewindOffset = 1
	for range 2 {
		rewindToStart(t, shard)
		require.Len(t, thread.Mailbox, 2)
		shard.RecordRedo(ids.MainThread, requireRedoStep(t, thread, pb.Operation_OPERATION_GET_TIME_MS))
	}
	shard.UndoRewind(ids.MainThread)
	require.True(t, expected.EqualVT(thread), "expected %v, got %v", expected, thread)
}

func TestObservedRewindCannotBeUndone(t *testing.T) {
	for _, callsClient := range []bool{false, true} {
		shard, thread := newShardWithHistory(pb.Operation_OPERATION_GET_TIME_MS, pb.Operation_OPERATION_PRINT)
		rewindToStart(t, shard)
		require.True(t, CanUndoRewind(thread))
		if callsClient {
			shard.BeginClientCall(ids.MainThread, pb.Operation_OPERATION_CALL_CLIENT)
		} else {
			shard.RecordRedo(ids.MainThread, requireRedoStep(t, thread, pb.Operation_OPERATION_GET_TIME_MS))
		}
		require.False(t, CanUndoRewind(thread))
	}
}

// Event logs store the hashes, which a node of another commit reads during a rolling upgrade.
func TestStoredLineHashIsFNVOfTheText(t *testing.T) {
	shard, thread := newShardWithHistory()
	shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_PRINT, Line: &pb.LogLine{Text: []byte("a")}})
	rewindToStart(t, shard)
	require.Equal(t, []uint64{0xaf63dc4c8601ec8c}, thread.Printed)
}

func TestJoinsCollectFailuresOnceARewindCannotBeUndone(t *testing.T) {
	for name, commitRewind := range map[string]func(*Shard, *pb.ThreadImage){
		"last effect": func(shard *Shard, thread *pb.ThreadImage) {
			shard.RecordRedo(ids.MainThread, requireRedoStep(t, thread, pb.Operation_OPERATION_GET_TIME_MS))
		},
		"client call": func(shard *Shard, _ *pb.ThreadImage) {
			shard.BeginClientCall(ids.MainThread, pb.Operation_OPERATION_CALL_CLIENT)
		},
		"restart": func(shard *Shard, _ *pb.ThreadImage) {
			shard.RewindThread(ids.MainThread, &pb.RewindRecord{NewAttempt: true})
		},
	} {
		shard, thread := newShardWithHistory(pb.Operation_OPERATION_GET_TIME_MS, pb.Operation_OPERATION_PRINT)
		for _, failed := range []uint32{2, 3} {
			rewindToStart(t, shard)
			request := &pb.Request{Kind: &pb.Request_Join{Join: &pb.JoinRequest{Thread: &pb.ThreadRef{Id: failed}}}}
			shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_JOIN_THREAD, Request: request, CollectsFailure: true})
		}
		require.Empty(t, shard.state.collected, name)
		commitRewind(shard, thread)
		require.Len(t, shard.state.collected, 2, name)
	}
}
