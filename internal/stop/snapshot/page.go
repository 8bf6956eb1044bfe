package snapshot

import (
	"sort"

	"allstop/internal/base/pb"
)

// messagePageSize is the encoded size at which a page of messages ends, unless the coordinator asks for less.
const messagePageSize = 256 << 10

// SelectPage returns the page of a holder's sorted messages that filter asks for. It never separates the two copies of a message
// that is in one shard's outbox and in another's mailbox, since the next page starts after both.
func SelectPage(messages []*pb.PendingMessage, filter *pb.MessageFilter) (page []*pb.PendingMessage, hasMore bool) {
	start := sort.Search(len(messages), func(index int) bool {
		return filter.After == nil || CompareMessages(messages[index], filter.After) > 0
	})
	size, memorySize := 0, 0
	for _, message := range messages[start:] {
		if filter.Thread != 0 && filter.Thread != message.To && filter.Thread != message.From {
			continue
		}
		isFull := size >= messagePageSize || filter.PageMemorySize > 0 && memorySize >= int(filter.PageMemorySize)
		if isFull && CompareMessages(message, page[len(page)-1]) != 0 {
			return page, true
		}
		page = append(page, message)
		size += message.SizeVT()
		memorySize += EstimateMessageMemory(message)
	}
	return page, false
}
