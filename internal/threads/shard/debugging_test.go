package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestSpawnLogsTheStepThatItPassesOn(t *testing.T) {
	shard := newSimulation(1, map[string]int{}).owners[0].shard
	for index, stepID := range []uint64{7, 0} {
		shard.RecordCall(ids.MainThread, &pb.CallRecord{
			Operation: pb.Operation_OPERATION_SPAWN_THREAD, Request: &pb.Request{Kind: &pb.Request_Spawn{Spawn: &pb.SpawnRequest{}}},
			Child: &pb.ThreadImage{Info: &pb.ThreadInfo{Id: uint32(index + 2), Shard: 1}, EntryStepId: stepID},
		})
	}
	restored, err := RestoreShard(0, nil, shard.EncodeImage(), nil)
	require.NoError(t, err)
	require.EqualValues(t, 7, restored.state.threads[ids.MainThread].PassedStepId)
}
