package snapshot_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

func indexThreadsToSave(table *snapshot.ThreadTable) map[uint32]ids.Shard {
	shards := map[uint32]ids.Shard{}
	for _, thread := range table.ListThreadsToSave() {
		shards[thread.Info.Id] = thread.Shard
	}
	return shards
}

func TestThreadInTransitIsSavedWithItsSender(t *testing.T) {
	table, info := snapshot.NewThreadTable(), &pb.ThreadInfo{Id: 2, Shard: 1}
	table.PlaceThread(&pb.ThreadInfo{Id: uint32(ids.MainThread)}, 0)
	table.ApplyEvents(&pb.ShardEvents{Shard: 0, Spawned: []*pb.ThreadInfo{info}})
	require.Equal(t, map[uint32]ids.Shard{2: 0}, indexThreadsToSave(table))
	table.ApplyEvents(&pb.ShardEvents{Shard: 1, Started: []*pb.ThreadInfo{info}})
	require.Equal(t, map[uint32]ids.Shard{2: 1}, indexThreadsToSave(table))
}

func TestInheritedThreadIsSavedAgainUntilAnEventReplacesIt(t *testing.T) {
	table := snapshot.NewThreadTable()
	var saved []*pb.SavedThread
	for id := uint32(2); id <= 4; id++ {
		saved = append(saved, &pb.SavedThread{Info: &pb.ThreadInfo{Id: id, Shard: 1}, Shard: 1})
	}
	table.InheritThreads(saved)
	require.Equal(t, map[uint32]ids.Shard{2: 1, 3: 1, 4: 1}, indexThreadsToSave(table))
	require.Empty(t, table.ListThreads())

	// Threads 2 and 3 have moved to shard 0, where thread 3 has ended.
	table.ApplyEvents(&pb.ShardEvents{Shard: 0, Full: true, Started: []*pb.ThreadInfo{saved[0].Info}, Ended: []uint32{3}})
	require.Equal(t, []*pb.ThreadInfo{saved[2].Info}, table.ListInheritedThreads(1))
	require.Equal(t, map[uint32]ids.Shard{2: 0, 4: 1}, indexThreadsToSave(table))

	table.ApplyEvents(&pb.ShardEvents{Shard: 1, Full: true})
	require.Equal(t, map[uint32]ids.Shard{2: 0}, indexThreadsToSave(table))
}
