package debugserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// The predecessor has answered passes 1 and 3 in shard 0. Its answer to pass 2, in shard 1, was lost.
func TestSuccessorGivesTheHitThatWasLostWithAnAnswer(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a")
		ids, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main", HitCondition: "2"})
		require.NoError(t, err)
		h.startNextTerm()
		h.loop.RunEvent(func() { h.server.AddPassCounts(&pb.ShardEvents{AnsweredPassCounts: map[uint32]uint64{ids[0]: 2}}) })
		h.modifyState(func() {
			for ordinal := range uint64(2) {
				request := &pb.HitCountRequest{BreakpointId: ids[0], Shard: 1, Ordinal: ordinal + 1}
				h.sendToServer(1, &pb.NodeFrame{Kind: &pb.NodeFrame_HitCountRequest{HitCountRequest: request}})
			}
		})
		require.Equal(t, []bool{true, false}, h.nodes[1].hitAnswers)
	})
}

func TestRemovedLogpointKeepsItsLastMessages(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		a := h.attachSession("ada", "a")
		ids, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main", LogMessage: "x"})
		require.NoError(t, err)
		_, err = h.setBreakpoints("a")
		require.NoError(t, err)
		h.admitLines([]*pb.LogLine{{Sequence: 1, LogpointId: ids[0], Text: []byte("x")}})
		require.Equal(t, []string{"running 0", "logpoint x, lines to 1"}, a.readEvents())
	})
}
