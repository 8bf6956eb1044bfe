package snapshot

import (
	"math/rand/v2"
	"slices"
	"testing"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"

	"github.com/stretchr/testify/require"
)

// TestThreadTableIgnoresOrderAndRepetition follows threads that shard 0 spawns on shard 1.
func TestThreadTableIgnoresOrderAndRepetition(t *testing.T) {
	newInfo := func(id uint32) *pb.ThreadInfo { return &pb.ThreadInfo{Id: id, Shard: 1} }
	resident, moved, ended := newInfo(2), newInfo(3), newInfo(4)
	all := []*pb.ThreadInfo{resident, moved, ended}
	events := slices.Repeat([]*pb.ShardEvents{
		{Shard: 0, Spawned: all},
		{Shard: 1, Started: all},
		{Shard: 2, Started: []*pb.ThreadInfo{moved}},
		{Shard: 1, Ended: []uint32{ended.Id}},
	}, 2)
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
		table := NewThreadTable()
		for _, shardEvents := range events {
			table.ApplyEvents(shardEvents)
		}
		require.Equal(t, map[ids.Thread]ids.Shard{2: 1, 3: 2}, table.locations)
		require.Equal(t, []*pb.ThreadInfo{resident}, table.ListShardThreads(1))
	}
}

func TestMovedThreadIsListedBeforeItsNewShardReportsIt(t *testing.T) {
	table, info := NewThreadTable(), &pb.ThreadInfo{Id: 2, Shard: 1}
	table.ApplyEvents(&pb.ShardEvents{Shard: 1, Started: []*pb.ThreadInfo{info}, Moved: []*pb.MovedThread{{Info: info, ToShard: 2}}})
	table.ApplyEvents(&pb.ShardEvents{Shard: 0, Spawned: []*pb.ThreadInfo{info}})
	require.Empty(t, table.byShard[1])
	require.Equal(t, []*pb.ThreadInfo{info}, table.ListShardThreads(2))
}

// A stop reads the table only for shards without a report, and a stopped receiver accepts no thread.
func TestThreadInTransitIsListedWithItsSender(t *testing.T) {
	spawned, moved := &pb.ThreadInfo{Id: 2, Shard: 2}, &pb.ThreadInfo{Id: 2, Shard: 1}
	for info, departure := range map[*pb.ThreadInfo]*pb.ShardEvents{
		spawned: {Shard: 1, Spawned: []*pb.ThreadInfo{spawned}},
		moved:   {Shard: 1, Started: []*pb.ThreadInfo{moved}, Moved: []*pb.MovedThread{{Info: moved, ToShard: 2}}},
	} {
		for _, arrival := range []*pb.ShardEvents{{Shard: 2, Started: []*pb.ThreadInfo{info}}, {Shard: 2, Ended: []uint32{info.Id}}} {
			table := NewThreadTable()
			for range 2 {
				table.ApplyEvents(departure)
				require.Equal(t, []*pb.ThreadInfo{info}, table.ListShardThreads(1))
				require.Equal(t, []*pb.ThreadInfo{info}, table.ListShardThreads(2))
			}
			table.ApplyEvents(arrival)
			require.Empty(t, table.ListShardThreads(1))
			table.ApplyEvents(departure)
			require.Empty(t, table.ListShardThreads(1), "a repeated or late event does not restore the transit")
		}
	}
}
