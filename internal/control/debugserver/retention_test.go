package debugserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestStopIsCompleteOnlyWithTheMessagesOfANodeWithoutThreads(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.modifyState(func() { h.nodes[1].hasEndedSender, h.nodes[1].ignoresRequests = true, true })
		require.False(t, h.pauseBuild().Complete)

		h.modifyState(func() { h.nodes[1].ignoresRequests = false })
		h.startNodeSession("node-1")
		refreshed, err := h.server.Refresh(t.Context())
		require.NoError(t, err)
		require.True(t, refreshed.Complete)
		require.EqualValues(t, 2, refreshed.Threads[0].PendingCount)
	})
}

func TestMessageOfAnEndedSenderStaysPendingWhenItsNodeFails(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.modifyState(func() { h.nodes[1].hasEndedSender = true })
		first := h.pauseBuild()
		require.EqualValues(t, 2, first.Threads[0].PendingCount)

		for _, health := range []pb.NodeHealth{pb.NodeHealth_NODE_HEALTH_UNREACHABLE, pb.NodeHealth_NODE_HEALTH_DEAD} {
			h.modifyState(func() { h.nodes[1].silent, h.statuses[1].Health = true, health })
			h.applyTopology()
			shown, err := h.server.GetSnapshot(t.Context())
			require.NoError(t, err)
			require.Same(t, first, shown)
			var senders []uint32
			require.NoError(t, h.server.ListMessages(t.Context(), "ada", &pb.ListMessagesRequest{}, func(list *pb.MessageList) error {
				for _, message := range list.Messages {
					senders = append(senders, message.From)
				}
				return nil
			}))
			require.Equal(t, []uint32{2, 9}, senders)
		}
	})
}
