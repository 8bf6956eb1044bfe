package snapshot

import (
	"cmp"
	"fmt"
	"slices"

	"allstop/internal/pb"
)

// ListMessageHolders returns the indexes in Snapshot.nodes of the nodes that hold pending messages.
func (r *Revision) ListMessageHolders() []uint32 {
	var nodes []uint32
	for shard, holds := range r.holdsMessages {
		if holds {
			nodes = append(nodes, r.Shards[shard].Node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// SelectMessages returns the pending ones among the messages that each holder gave for the filter
// thread, sorted by receiver, sender and sequence. It fails if they contradict the pending counts.
func (r *Revision) SelectMessages(messagesByNode map[uint32][]*pb.PendingMessage, thread uint32) ([]*pb.PendingMessage, error) {
	var selected []*pb.PendingMessage
	counts := map[uint32]uint32{}
	for node, messages := range messagesByNode {
		for _, message := range messages {
			if r.isPending(node, message) {
				selected = append(selected, message)
				counts[message.To]++
			}
		}
	}
	for index, id := range r.threadIDs {
		if expected := r.Snapshot.Threads[index].PendingCount; (thread == 0 || thread == id) && counts[id] != expected {
			return nil, fmt.Errorf("the nodes list %d messages to thread %d, but reported %d at the stop", counts[id], id, expected)
		}
	}
	slices.SortFunc(selected, func(a, b *pb.PendingMessage) int {
		return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From), cmp.Compare(a.Sequence, b.Sequence))
	})
	return selected, nil
}

func (r *Revision) isPending(node uint32, message *pb.PendingMessage) bool {
	if message.InFlight {
		return r.isFrozenOn(node, message.FromShard) && r.FindThread(message.To) != nil &&
			r.isInFlight(message.FromShard, message.ToShard, message.LinkSequence)
	}
	shard, found := r.FindReportingShard(message.To)
	return found && r.isFrozenOn(node, shard)
}

func (r *Revision) isFrozenOn(node, shard uint32) bool {
	return int(shard) < len(r.Shards) && r.Shards[shard].isFrozen() && r.Shards[shard].Node == node
}
