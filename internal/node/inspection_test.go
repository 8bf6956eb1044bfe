package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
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
		page, hasMore := selectPage(messages, filter)
		require.LessOrEqual(t, len(page), 4)
		if listed = append(listed, page...); !hasMore {
			break
		}
		filter.After = page[len(page)-1]
	}
	require.Equal(t, expected, listed)
}
