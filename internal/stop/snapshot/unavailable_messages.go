package snapshot

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// A node without threads can fail before the coordinator has fetched the values of its messages in flight. No unreachable
// thread would then tell the user that messages are missing, so they stay pending, with the headers of the node's report.

// messageKey identifies a message in any of its copies.
type messageKey struct {
	senderID, receiverID ids.Thread
	sequence             uint64
}

func (e *reportedEnvelope) getMessageKey() messageKey {
	return messageKey{e.senderID, e.receiverID, e.messageSequence}
}

// CountUnavailableMessages returns the number of pending messages whose values cannot be read.
func (r *Revision) CountUnavailableMessages() int { return len(r.ListThreads().unavailableMessages) }

// addUnavailableMessages fills r.unavailableMessages, and adds them to the pending counts.
func (r *Revision) addUnavailableMessages() {
	if !slices.ContainsFunc(r.Shards, func(shard Shard) bool { return shard.Report != nil && !shard.canListMessages() }) {
		return
	}
	hasThreads, isListed := r.collectNodesWithThreads(), map[messageKey]bool{}
	for from, envelope := range r.iteratePendingEnvelopes {
		if r.Shards[from].canListMessages() {
			isListed[envelope.getMessageKey()] = true
		}
	}
	for from, envelope := range r.iteratePendingEnvelopes {
		// The mailbox of a moving thread has only a count in the report, so the sender and sequence of its messages are 0.
		key, shard := envelope.getMessageKey(), &r.Shards[from]
		if shard.canListMessages() || hasThreads[shard.Node] || key.sequence != 0 && isListed[key] {
			continue
		}
		isListed[key] = true
		r.FindThread(key.receiverID).PendingCount += envelope.messageCount
		for range envelope.messageCount {
			r.unavailableMessages = append(r.unavailableMessages, &pb.PendingMessage{From: uint32(key.senderID), To: uint32(key.receiverID), Sequence: key.sequence, InFlight: true})
		}
	}
	slices.SortFunc(r.unavailableMessages, CompareMessages)
}

// newUnavailableMessageReader returns the unavailable messages to or from thread, or all if that is 0, as one page.
func (r *Revision) newUnavailableMessageReader(thread ids.Thread) PageReader {
	filter := Page{Filter: &pb.MessageFilter{Thread: uint32(thread)}}
	remaining := slices.DeleteFunc(slices.Clone(r.unavailableMessages), func(message *pb.PendingMessage) bool { return !filter.MatchesFilter(message) })
	return func() (page []*pb.PendingMessage, _ error) {
		page, remaining = remaining, nil
		return page, nil
	}
}
