package shard

import (
	"cmp"
	"slices"

	"allstop/internal/base/pb"
)

// MessageIndex lists the messages in the mailboxes and outboxes of some shards that are in memory, by receiver, sender and sequence.
// It takes 16 bytes for a message in a mailbox, and stays valid while the shards change.
type MessageIndex struct {
	entries   []messageEntry
	locations []messageLocation
}

type messageEntry struct {
	message       *pb.ThreadMessage
	locationIndex uint32
	// receiver repeats that of the location, for the sort.
	receiver uint32
}

// NewMessageIndex takes time proportional to the threads and messages of shards.
func NewMessageIndex(shards ...*Shard) *MessageIndex {
	visitMessages := func(visit func(messageLocation, ...*pb.ThreadMessage)) {
		for _, s := range shards {
			s.visitMailboxes(func(thread *pb.ThreadImage, location messageLocation) {
				if len(thread.Mailbox) > 0 {
					visit(location, thread.Mailbox...)
				}
			})
			s.visitOutboxes(func(envelope *pb.Envelope, location messageLocation) {
				if message := envelope.GetMessage(); message != nil {
					visit(location, message)
				}
			})
		}
	}
	messageCount := 0
	visitMessages(func(_ messageLocation, messages ...*pb.ThreadMessage) { messageCount += len(messages) })
	x := &MessageIndex{entries: make([]messageEntry, 0, messageCount)}
	visitMessages(func(location messageLocation, messages ...*pb.ThreadMessage) {
		for _, message := range messages {
			x.entries = append(x.entries, messageEntry{message, uint32(len(x.locations)), uint32(location.receiver)})
		}
		x.locations = append(x.locations, location)
	})
	slices.SortFunc(x.entries, func(a, b messageEntry) int {
		if a.receiver != b.receiver {
			return cmp.Compare(a.receiver, b.receiver)
		}
		return cmp.Or(cmp.Compare(a.message.From.Id, b.message.From.Id), cmp.Compare(a.message.Sequence, b.message.Sequence))
	})
	return x
}

// CountMessages returns the length of the list.
func (x *MessageIndex) CountMessages() int { return len(x.entries) }

// DescribeMessage returns the message at index. Its value shares memory with the shard.
func (x *MessageIndex) DescribeMessage(index int) *pb.PendingMessage {
	entry := x.entries[index]
	return x.locations[entry.locationIndex].describeMessage(entry.message)
}
