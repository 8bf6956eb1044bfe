package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/test/harness/knownbug"
)

func TestEntriesOfEndedThreadsLeaveMemory(t *testing.T) {
	const threadCount = 100000
	shard := newAttemptFixture(t).shard
	shard.SetOpen(true)
	for id := uint32(2); id < threadCount+2; id++ {
		shard.RecordCall(ids.MainThread, &pb.CallRecord{
			Operation: pb.Operation_OPERATION_SPAWN_THREAD, Request: &pb.Request{Kind: &pb.Request_Spawn{Spawn: &pb.SpawnRequest{}}},
			Child: &pb.ThreadImage{Info: &pb.ThreadInfo{Id: id, Parent: uint32(ids.MainThread)}},
		})
		shard.EndThread(&pb.ThreadResult{Thread: id}, &pb.ThreadRecording{})
	}
	require.Len(t, shard.state.threads, 1)
	knownbug.ExpectFailure(t, "K26", true, len(shard.state.resultIndexes) < threadCount)
}
