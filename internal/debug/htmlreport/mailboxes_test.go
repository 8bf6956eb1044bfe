package htmlreport

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestSmallMailboxesLeaveRoomForTheFullest(t *testing.T) {
	mailboxes, listsByReceiver := make([]mailbox, 5000), map[uint32][][]*pb.PendingMessage{}
	small := [][]*pb.PendingMessage{slices.Repeat([]*pb.PendingMessage{{From: 1}}, 30)}
	for index := range mailboxes {
		mailboxes[index].Thread, listsByReceiver[uint32(index)] = uint32(index), small
	}
	listsByReceiver[0] = slices.Repeat(small, 40)
	for index := uint32(1); index < 20; index++ {
		listsByReceiver[index] = slices.Repeat(small, 5)
	}
	stop := newTestStop(2, "unit")
	fillMailboxes(stop.GetProgram(), stop.FormatThread, mailboxes, listsByReceiver)
	for _, filled := range mailboxes[1:20] {
		require.Len(t, filled.Senders, 5)
		require.Len(t, filled.Senders[4].Messages, 30)
	}
	require.Len(t, mailboxes[0].Senders, 40)
	require.Len(t, mailboxes[0].Senders[39].Messages, 30)
}
