package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestPagesCoverEveryCopyOfEverySelectedMessage(t *testing.T) {
	value := &pb.Value{Data: make([]byte, messagePageSize/3)}
	var messages, expected []*pb.PendingMessage
	for _, from := range []uint32{2, 3, 4} {
		for sequence := range uint64(5) {
			for _, inFlight := range []bool{false, true} {
				messages = append(messages, &pb.PendingMessage{From: from, To: 1, Sequence: sequence + 1, InFlight: inFlight, Value: value})
			}
		}
	}
	expected = messages[10:20]

	var listed []*pb.PendingMessage
	for filter := (&pb.MessageFilter{Thread: 3}); ; {
		page, hasMore := SelectPage(messages, filter)
		require.LessOrEqual(t, len(page), 4)
		if listed = append(listed, page...); !hasMore {
			break
		}
		filter.After = page[len(page)-1]
	}
	require.Equal(t, expected, listed)
}

func TestPageEndsAtTheRequestedMemorySize(t *testing.T) {
	var messages []*pb.PendingMessage
	for sequence := range uint64(100) {
		messages = append(messages, &pb.PendingMessage{From: 2, To: 1, Sequence: sequence + 1})
	}
	messageSize := uint32(EstimateMessageMemory(messages[0]))
	for memorySize, expectedCount := range map[uint32]int{0: 100, 1: 1, 10 * messageSize: 10} {
		page, hasMore := SelectPage(messages, &pb.MessageFilter{PageMemorySize: memorySize})
		require.Len(t, page, expectedCount)
		require.Equal(t, expectedCount < len(messages), hasMore)
	}
}
