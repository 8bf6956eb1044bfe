package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/test/harness/knownbug"
)

func TestRewindKeepsAnInputThatOnlyADebuggerHasShown(t *testing.T) {
	shard := New(0, func(*pb.Record) {})
	shard.StartMain()
	shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_GET_TIME_MS, Outcome: &pb.Outcome{Number: 1}})
	shard.RecordPosition(ids.MainThread, 2)
	rewind := &pb.RewindRecord{}
	require.NoError(t, PlanRewind(shard.state.threads[ids.MainThread], rewind, nil))
	knownbug.ExpectFailure(t, "core-27", true, rewind.Redo != nil)
}
