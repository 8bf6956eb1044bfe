package epoch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

func TestHitFromBeforeAShardLeftIsNotShownAfterItsReturn(t *testing.T) {
	thread := &pb.ThreadReport{Info: &pb.ThreadInfo{Id: 4}, State: stateStopped}
	report := snapshot.PrepareReport(&pb.Report{Shards: []*pb.ShardReport{{Generation: 3, Threads: []*pb.ThreadReport{thread}}}})
	shards := []snapshot.Shard{{State: stateStopped, Report: report.FindShard(0)}}
	require.True(t, isHitOnNode(&pb.Hit{Thread: 4}, report, 0, shards))
	require.False(t, isHitOnNode(&pb.Hit{Thread: 4, IsWithdrawn: true}, report, 0, shards))
}
