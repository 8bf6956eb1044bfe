package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

func TestSenderBlocksOnlyAtItsWindowOfUnreceivedMessages(t *testing.T) {
	data := make([]byte, limits.MessageWindow/8)
	rapid.Check(t, func(t *rapid.T) {
		shard := New(0, func(*pb.Record) {})
		shard.SetOpen(true)
		shard.StartMain()
		thread, unreceivedSize := shard.state.threads[ids.MainThread], uint64(0)
		for range 100 {
			if len(thread.Mailbox) > 0 && (!HasCredit(thread, ids.MainThread) || rapid.IntRange(0, 3).Draw(t, "choice") == 0) {
				unreceivedSize -= getMessageSize(thread.Mailbox[0].Value)
				shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_RECEIVE_MESSAGE, TakesMessage: true})
			} else {
				send := &pb.SendRequest{To: GetAddress(thread), Value: &pb.Value{Data: data[:rapid.IntRange(0, 8).Draw(t, "eighths")*len(data)/8]}}
				unreceivedSize += getMessageSize(send.Value)
				shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_SEND_MESSAGE, Request: &pb.Request{Kind: &pb.Request_Send{Send: send}}})
			}
			thread.History = nil
			require.Equal(t, unreceivedSize < limits.MessageWindow, HasCredit(thread, ids.MainThread))
		}
	})
}
