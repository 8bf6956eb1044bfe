package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/test/harness/knownbug"
)

func TestLostEnvelopeIsProbedAfterAFewStops(t *testing.T) {
	shard := New(0, func(*pb.Record) {})
	shard.StartMain()
	shard.SetOpen(true)
	shard.ActivateLog()
	send := &pb.SendRequest{To: &pb.ThreadRef{Id: 2, Shard: 1}, Value: &pb.Value{}}
	shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_SEND_MESSAGE, Request: &pb.Request{Kind: &pb.Request_Send{Send: send}}})
	require.Len(t, shard.CommitRecords(shard.GetLastIndex()).Batches, 1)
	batchCount := 0
	for range 3 {
		shard.SetOpen(false)
		batchCount += len(shard.SetOpen(true).Batches) + len(shard.HandleTick(false).Batches)
	}
	knownbug.ExpectFailure(t, "K23", true, batchCount > 0)
}

func TestRewindKeepsAnInputThatOnlyADebuggerHasShown(t *testing.T) {
	shard := New(0, func(*pb.Record) {})
	shard.StartMain()
	shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_GET_TIME_MS, Outcome: &pb.Outcome{Number: 1}})
	shard.RecordPosition(ids.MainThread, 2)
	rewind := &pb.RewindRecord{}
	require.NoError(t, PlanRewind(shard.state.threads[ids.MainThread], rewind, nil))
	knownbug.ExpectFailure(t, "core-27", true, rewind.Redo != nil)
}
