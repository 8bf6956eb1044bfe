package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
	"allstop/test/harness/knownbug"
)

func TestNumberIsRepeatedAfterManyOmittedCalls(t *testing.T) {
	shard, thread := newShardWithHistory()
	for index := range uint64(1000) {
		shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_MATH, Outcome: &pb.Outcome{Number: index, MathCallHash: index}})
	}
	send := &pb.SendRequest{To: &pb.ThreadRef{Id: 2, Shard: 1}, Value: &pb.Value{}}
	shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_SEND_MESSAGE, Request: &pb.Request{Kind: &pb.Request_Send{Send: send}}})
	restart := &pb.RewindRecord{NewAttempt: true}
	require.NoError(t, PlanRewind(thread, restart, nil))
	shard.RewindThread(ids.MainThread, restart)
	repeatCall := func(hash uint64) uint64 {
		call := &pb.CallRecord{Operation: pb.Operation_OPERATION_MATH, Outcome: &pb.Outcome{MathCallHash: hash}}
		require.NoError(t, RepeatNumber(thread, call, tieredlog.NewReader(thread.Redo.Steps, nil)))
		shard.RecordCall(ids.MainThread, call)
		return call.Outcome.Number
	}
	require.Equal(t, []uint64{200, 0, 400}, []uint64{repeatCall(200), repeatCall(5000), repeatCall(400)})
	knownbug.ExpectFailure(t, "core-60", uint64(999), repeatCall(999))
}
