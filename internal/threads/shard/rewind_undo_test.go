package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestNewEffectOfARetryCommitsTheRewind(t *testing.T) {
	send := &pb.SendRequest{To: &pb.ThreadRef{Id: 2, Shard: 1}, Value: &pb.Value{}}
	receive := &pb.CallRecord{Operation: pb.Operation_OPERATION_RECEIVE_MESSAGE, TakesMessage: true}
	for _, call := range []*pb.CallRecord{
		receive,
		{Operation: pb.Operation_OPERATION_SEND_MESSAGE, Request: &pb.Request{Kind: &pb.Request_Send{Send: send}}},
		{Operation: pb.Operation_OPERATION_SAVE_CHECKPOINT},
		{Operation: pb.Operation_OPERATION_CONTINUE_AS},
	} {
		shard, thread := newShardWithHistory(pb.Operation_OPERATION_GET_TIME_MS, pb.Operation_OPERATION_PRINT)
		thread.Mailbox = []*pb.ThreadMessage{{Sequence: 1, Credited: true}, {Sequence: 2, Credited: true}}
		shard.RecordCall(ids.MainThread, receive)
		rewindToStart(t, shard)
		retry := &pb.RewindRecord{NewAttempt: true, UsesRetry: true}
		require.NoError(t, PlanRewind(thread, retry, nil))
		shard.RewindThread(ids.MainThread, retry)
		shard.RecordCall(ids.MainThread, receive)
		require.True(t, CanUndoRewind(thread), call.Operation)
		shard.RecordCall(ids.MainThread, call)
		require.Nil(t, thread.Redo, call.Operation)
	}
}
