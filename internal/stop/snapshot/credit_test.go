package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestSenderIsNotBlockedWhileItsCreditIsInFlight(t *testing.T) {
	for acceptedCount, isBlocked := range []bool{false, true} {
		sender := newThread(2, 0)
		sender.Activity, sender.Blocked, sender.WaitsFor = pb.Activity_ACTIVITY_SEND, true, []uint32{1}
		revision := mergeReports([]Shard{
			newStoppedShard(&pb.ShardReport{
				Threads: []*pb.ThreadReport{newThread(1, 0)}, Sent: []uint64{0, 1}, Unacknowledged: []*pb.EnvelopeHeader{{ToShard: 1, LinkSequence: 1, ToThread: 2}},
			}),
			newStoppedShard(&pb.ShardReport{Shard: 1, Threads: []*pb.ThreadReport{sender}, Accepted: []uint64{uint64(acceptedCount)}}),
		}, nil)
		require.Equal(t, isBlocked, revision.FindThread(2).Blocked)
		require.Zero(t, revision.FindThread(2).PendingCount)
	}
}
