package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestFullDiskIsNoBackupWhileAnotherNodeCanBe(t *testing.T) {
	pool := newTestPool(3, 3)
	pool.placeThreads(nil, 3)
	full := pool.nodes[0]
	full.Impairment = diskImpairment
	pool.settleShards()
	for _, record := range pool.shards {
		require.NotSame(t, full, pool.findNode(record.Active.Owner))
		require.Len(t, record.Active.Backups, 1)
		require.NotSame(t, full, pool.findNode(record.Active.Backups[0]))
	}
	full.Impairment = nil
	pool.settleShards()
	for _, record := range pool.shards {
		require.Len(t, record.Active.Backups, len(pool.nodes)-1)
	}
}

func TestEachThreadMayLeaveThreeFullDisks(t *testing.T) {
	pool := newTestPool(4, 4)
	pool.placeThreads(nil, 1)
	var threads []*pb.ThreadInfo
	for id := range uint32(3) {
		threads = append(threads, &pb.ThreadInfo{Id: id})
		for count := range maxEvictionCount + 1 {
			owner := pool.findNode(pool.shards[0].Current.Owner)
			owner.Impairment = diskImpairment
			pool.planner.newPlan(pool.shards, pool.nodes).resetDiskEvictions(func(ids.Shard) []*pb.ThreadInfo { return threads })
			pool.settleShards()
			owner.Impairment = nil
			require.Equal(t, count < maxEvictionCount, owner != pool.findNode(pool.shards[0].Current.Owner), "thread %d, disk %d", id, count)
		}
	}
}
