package snapshot

import (
	"sort"

	"allstop/internal/base/pb"
)

// messagePageSize is the encoded size at which a page of messages ends, unless the coordinator asks for less.
const messagePageSize = 256 << 10

// Page collects one page of a holder's sorted messages.
type Page struct {
	Filter           *pb.MessageFilter
	Messages         []*pb.PendingMessage
	size, memorySize int
}

// IsAfterStart reports whether message follows the previous page.
func (p *Page) IsAfterStart(message *pb.PendingMessage) bool {
	return p.Filter.After == nil || CompareMessages(message, p.Filter.After) > 0
}

// MatchesFilter reports whether message belongs on one of the filter's pages.
func (p *Page) MatchesFilter(message *pb.PendingMessage) bool {
	return p.Filter.Thread == 0 || p.Filter.Thread == message.To || p.Filter.Thread == message.From
}

// HasCapacity reports whether message may be added. A page never separates the two copies of a message
// that is in one shard's outbox and in another's mailbox, since the next page starts after both.
func (p *Page) HasCapacity(message *pb.PendingMessage) bool {
	isFull := p.size >= messagePageSize || p.Filter.PageMemorySize > 0 && p.memorySize >= int(p.Filter.PageMemorySize)
	return !isFull || CompareMessages(message, p.Messages[len(p.Messages)-1]) == 0
}

// AddMessage appends message to the page.
func (p *Page) AddMessage(message *pb.PendingMessage) {
	p.Messages = append(p.Messages, message)
	p.size += message.SizeVT()
	p.memorySize += EstimateMessageMemory(message)
}

// SelectPage returns the page of a holder's sorted messages that filter asks for.
func SelectPage(messages []*pb.PendingMessage, filter *pb.MessageFilter) (selected []*pb.PendingMessage, hasMore bool) {
	return SelectPageFunc(len(messages), func(index int) *pb.PendingMessage { return messages[index] }, filter)
}

// SelectPageFunc is SelectPage for messageCount messages that getMessage creates on demand.
func SelectPageFunc(messageCount int, getMessage func(index int) *pb.PendingMessage, filter *pb.MessageFilter) (selected []*pb.PendingMessage, hasMore bool) {
	page := Page{Filter: filter}
	for index := sort.Search(messageCount, func(index int) bool { return page.IsAfterStart(getMessage(index)) }); index < messageCount; index++ {
		message := getMessage(index)
		if !page.MatchesFilter(message) {
			continue
		}
		if !page.HasCapacity(message) {
			return page.Messages, true
		}
		page.AddMessage(message)
	}
	return page.Messages, false
}

// OmitLargeValues applies filter.OmitsLargeValues to page, by replacing its elements.
func OmitLargeValues(page []*pb.PendingMessage, filter *pb.MessageFilter) {
	for index, message := range page {
		if filter.OmitsLargeValues && EstimateMessageMemory(message) > int(filter.PageMemorySize) {
			page[index] = CopyWithValue(message, nil)
		}
	}
}

// CopyWithValue returns a shallow copy of message with value, which is nil if it is omitted.
func CopyWithValue(message *pb.PendingMessage, value *pb.Value) *pb.PendingMessage {
	copied := &pb.PendingMessage{}
	for field, fieldValue := range message.ProtoReflect().Range {
		copied.ProtoReflect().Set(field, fieldValue)
	}
	copied.Value, copied.IsValueOmitted = value, value == nil
	return copied
}
