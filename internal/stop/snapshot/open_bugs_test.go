package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/test/harness/knownbug"
)

func TestMessageOfAnEndedSenderStaysPendingWhenItsNodeFails(t *testing.T) {
	shards := []Shard{
		newStoppedShard(&pb.ShardReport{Threads: []*pb.ThreadReport{newThread(1, 0)}}),
		newStoppedShard(&pb.ShardReport{Shard: 1, Sent: []uint64{1}, Unacknowledged: []*pb.EnvelopeHeader{{LinkSequence: 1, ToThread: 1, MessageSequence: 1}}}),
	}
	require.EqualValues(t, 1, mergeReports(shards, nil).FindThread(1).PendingCount)
	shards[1].State = pb.ThreadState_THREAD_STATE_UNREACHABLE
	knownbug.ExpectFailure(t, "K14", uint32(1), mergeReports(shards, nil).FindThread(1).PendingCount)
}
