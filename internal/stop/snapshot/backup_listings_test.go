package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestUncommittedRecordsOfABackupLeaveNoTrace(t *testing.T) {
	table, listings := NewThreadTable(), BackupListings{}
	parent, finished, uncommitted := &pb.ThreadInfo{Id: 2, Shard: 1}, &pb.ThreadInfo{Id: 3, Shard: 1}, &pb.ThreadInfo{Id: 4, Shard: 5}
	listings.ApplyListing(table, &pb.ShardEvents{Shard: 1, Started: []*pb.ThreadInfo{parent, finished}}, 2)
	listings.ApplyListing(table, &pb.ShardEvents{Shard: 1, Started: []*pb.ThreadInfo{parent}, Ended: []uint32{3}}, 2)
	listings.ApplyListing(table, &pb.ShardEvents{Shard: 1, Spawned: []*pb.ThreadInfo{uncommitted}, Ended: []uint32{3, 2}}, 2)
	require.ElementsMatch(t, []*pb.ThreadInfo{parent, uncommitted}, table.ListThreads())

	listings.ApplyOwnerEvents(table, &pb.ShardEvents{Shard: 1, Full: true, Started: []*pb.ThreadInfo{parent}, Ended: []uint32{3}})
	require.Equal(t, []*pb.ThreadInfo{parent}, table.ListThreads())
}
