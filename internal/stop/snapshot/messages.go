package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// ErrMessageCount means that the nodes' messages are not those that their reports counted.
var ErrMessageCount = errors.New("the pending messages contradict the snapshot")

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

// HasOnlyMessages reports whether the node has a message in flight, and no thread.
func (r *Report) HasOnlyMessages() (hasMessage bool) {
	for _, shard := range r.Shards {
		if len(shard.Threads) > 0 {
			return false
		}
		hasMessage = hasMessage || slices.ContainsFunc(shard.Unacknowledged, func(header *pb.EnvelopeHeader) bool { return header.MessageSequence != 0 || header.MailboxCount > 0 })
	}
	return hasMessage
}

// collectNodesWithThreads returns the set of the indexes of the nodes whose reports have a thread.
func (r *Revision) collectNodesWithThreads() map[uint32]bool {
	hasThreads := map[uint32]bool{}
	for _, shard := range r.Shards {
		if shard.Report != nil && len(shard.Report.threads) > 0 {
			hasThreads[shard.Node] = true
		}
	}
	return hasThreads
}

// CompareMessages orders messages by receiver, sender and sequence.
func CompareMessages(a, b *pb.PendingMessage) int {
	return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From), cmp.Compare(a.Sequence, b.Sequence))
}

// messageOverhead approximates the memory of a decoded message beyond its encoded size.
const messageOverhead = 200

// EstimateMessageMemory returns the bytes that message takes once it is decoded, which for a small one is 8 times its encoded size.
func EstimateMessageMemory(message *pb.PendingMessage) int {
	return messageOverhead*(1+len(message.Value.GetArtifacts())) + message.SizeVT()
}

// PageReader returns the next of a holder's messages in the order of CompareMessages, and none after the last.
type PageReader func() ([]*pb.PendingMessage, error)

// messageCursor is the unread part of a holder's present page.
type messageCursor struct {
	node uint32
	page []*pb.PendingMessage
}

// MergeMessages emits, in order, the pending ones among the messages that each holder gives for the filter
// thread. It holds one page of each holder at a time. At the end it fails if they contradict the pending counts.
func (r *Revision) MergeMessages(readers map[uint32]PageReader, thread ids.Thread, emit func(*pb.PendingMessage) error) error {
	const reportHeaders = ^uint32(0) // The index of no node.
	readers = maps.Collect(maps.All(readers))
	readers[reportHeaders] = r.newUnavailableMessageReader(thread)
	// cursors is sorted by first message, the least last.
	var cursors []messageCursor
	insertCursor := func(cursor messageCursor) (err error) {
		if len(cursor.page) == 0 {
			if cursor.page, err = readers[cursor.node](); len(cursor.page) == 0 || err != nil {
				return err
			}
		}
		index, _ := slices.BinarySearchFunc(cursors, cursor, func(a, b messageCursor) int { return CompareMessages(b.page[0], a.page[0]) })
		cursors = slices.Insert(cursors, index, cursor)
		return nil
	}
	for node := range readers {
		if err := insertCursor(messageCursor{node: node}); err != nil {
			return err
		}
	}
	counts := map[ids.Thread]uint32{}
	for len(cursors) > 0 {
		least := cursors[len(cursors)-1]
		cursors = cursors[:len(cursors)-1]
		if message := least.page[0]; least.node == reportHeaders || r.isPending(least.node, message) {
			counts[ids.Thread(message.To)]++
			if err := emit(message); err != nil {
				return err
			}
		}
		if err := insertCursor(messageCursor{least.node, least.page[1:]}); err != nil {
			return err
		}
	}
	for index, id := range r.threadIDs {
		if expected := r.Snapshot.Threads[index].PendingCount; (thread == 0 || thread == id) && counts[id] != expected {
			return fmt.Errorf("%w: the nodes list %d messages to thread %d, but reported %d at the stop", ErrMessageCount, counts[id], id, expected)
		}
	}
	return nil
}

func (r *Revision) isPending(node uint32, message *pb.PendingMessage) bool {
	if message.InFlight {
		return r.hasCurrentReportFrom(node, ids.Shard(message.FromShard)) && r.FindThread(ids.Thread(message.To)) != nil &&
			r.isMessageInFlight(ids.Shard(message.FromShard), &reportedEnvelope{
				linkSequence: message.LinkSequence, toShard: ids.Shard(message.ToShard),
				senderID: ids.Thread(message.From), receiverID: ids.Thread(message.To), messageSequence: message.Sequence,
			})
	}
	shard, found := r.FindReportingShard(ids.Thread(message.To))
	return found && r.hasCurrentReportFrom(node, shard)
}

func (r *Revision) hasCurrentReportFrom(node uint32, shard ids.Shard) bool {
	return int(shard) < len(r.Shards) && r.Shards[shard].canListMessages() && r.Shards[shard].Node == node
}
