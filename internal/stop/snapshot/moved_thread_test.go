package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestMessagesToAMovedThreadAreListedOnceBesideASilentForwarder(t *testing.T) {
	// Thread 1 has sent 4 messages through shard 2. Thread 2 has received 2 of them, and has the third in its mailbox.
	sender := &pb.ShardReport{Threads: []*pb.ThreadReport{newThread(1, 0)}, Sent: []uint64{0, 0, 4}}
	held := map[uint32][]*pb.PendingMessage{1: {{From: 1, To: 2, Sequence: 3}}}
	for sequence := uint64(1); sequence <= 4; sequence++ {
		sender.Unacknowledged = append(sender.Unacknowledged, &pb.EnvelopeHeader{ToShard: 2, LinkSequence: sequence, FromThread: 1, ToThread: 2, MessageSequence: sequence})
		held[0] = append(held[0], &pb.PendingMessage{From: 1, To: 2, Sequence: sequence, InFlight: true, ToShard: 2, LinkSequence: sequence})
	}
	receiver := newThread(2, 1)
	receiver.Info.Shard, receiver.AcceptedSequences = 2, map[uint32]uint64{1: 3}
	reportedForwarder := newStoppedShard(&pb.ShardReport{Shard: 2, Accepted: []uint64{4}})
	reportedForwarder.State = pb.ThreadState_THREAD_STATE_UNREACHABLE
	for _, forwarder := range []Shard{{Node: 2, State: pb.ThreadState_THREAD_STATE_UNCONFIRMED}, reportedForwarder} {
		revision := mergeReports([]Shard{newStoppedShard(sender), newStoppedShard(&pb.ShardReport{Shard: 1, Threads: []*pb.ThreadReport{receiver}}), forwarder}, nil)
		readers := map[uint32]PageReader{}
		for _, node := range revision.ListMessageHolders() {
			remaining := held[node]
			readers[node] = func() (page []*pb.PendingMessage, _ error) {
				page, remaining = remaining, nil
				return page, nil
			}
		}
		var sequences []uint64
		require.NoError(t, revision.MergeMessages(readers, 0, func(message *pb.PendingMessage) error {
			sequences = append(sequences, message.Sequence)
			return nil
		}))
		require.Equal(t, []uint64{3, 4}, sequences)
	}
}
