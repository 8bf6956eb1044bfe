package debugserver_test

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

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

// listLateMessages returns the events of a session for a logpoint's message that arrives after replacements have replaced it, and after a failover.
func listLateMessages(h *harness, replacements ...*pb.Breakpoint) []string {
	h.attachSession("ada", "a")
	ids, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main", LogMessage: "x"})
	require.NoError(h.t, err)
	_, err = h.setBreakpoints("a", replacements...)
	require.NoError(h.t, err)
	h.startNextTerm()
	reconnected := h.attachSession("ada", "a")
	reconnected.readEvents()
	h.admitLines([]*pb.LogLine{{Sequence: 1, LogpointId: ids[0], Text: []byte("x")}})
	return reconnected.readEvents()
}

func TestLateMessageOfAnEditedLogpointSurvivesAFailover(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		require.Equal(t, []string{"logpoint x, lines to 1"}, listLateMessages(h, &pb.Breakpoint{Function: "main", LogMessage: "y"}))
	})
}

func TestLateMessageOfARemovedLogpointSurvivesAFailover(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		require.Equal(t, []string{"logpoint x, lines to 1"}, listLateMessages(h))
	})
}

// countPasses sends a request for each ordinal from shard 1, and returns the number of hits.
func (h *harness) countPasses(breakpointID uint32, ordinals ...uint64) (hitCount int) {
	h.modifyState(func() { h.nodes[1].hitAnswers = nil })
	h.loop.RunEvent(func() {
		for _, ordinal := range ordinals {
			request := &pb.HitCountRequest{BreakpointId: breakpointID, Shard: 1, Ordinal: ordinal}
			h.server.HandleFrame("node-1", &pb.NodeFrame{Kind: &pb.NodeFrame_HitCountRequest{HitCountRequest: request}}, time.Now())
		}
	})
	synctest.Wait()
	require.Len(h.t, h.nodes[1].hitAnswers, len(ordinals))
	return len(slices.DeleteFunc(h.nodes[1].hitAnswers, func(isHit bool) bool { return !isHit }))
}

func TestRecoveredShardGetsAllItsHitsAgainInAnyOrder(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a")
		ids, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main", HitCondition: "% 2"})
		require.NoError(t, err)
		ordinals := make([]uint64, 20_000)
		for index := range ordinals {
			ordinals[index] = uint64(index + 1)
		}
		require.Equal(t, 9000, h.countPasses(ids[0], ordinals[:18_000]...))
		slices.Reverse(ordinals)
		require.Equal(t, 10_000, h.countPasses(ids[0], ordinals...))
	})
}

// The shard has logged the answer to pass 3, but not those to passes 1 and 2.
func TestSuccessorAnswersPassesBelowTheLastAnsweredOne(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a")
		ids, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main", HitCondition: ">= 1"})
		require.NoError(t, err)
		h.loop.RunEvent(func() {
			h.server.AddPassCounts(&pb.ShardEvents{Shard: 1, AnsweredPassCounts: map[uint32]uint64{ids[0]: 3}, SatisfiedPassCounts: map[uint32]uint64{ids[0]: 1}})
		})
		require.Equal(t, 2, h.countPasses(ids[0], 1, 2))
	})
}

func TestHugePassCountsTakeConstantTime(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a")
		ids, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main", HitCondition: ">= 1"})
		require.NoError(t, err)
		h.loop.RunEvent(func() {
			h.server.AddPassCounts(&pb.ShardEvents{AnsweredPassCounts: map[uint32]uint64{ids[0]: math.MaxUint64}})
		})
		require.Equal(t, 1, h.countPasses(ids[0], math.MaxUint64, 1<<39))
	})
}

// The coordinator cannot save the edit of session a, and fails. Session b is the first to edit in the next term.
func TestSuccessorAssignsNoBreakpointIDThatANodeHas(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a")
		h.attachSession("ada", "b")
		h.modifyState(func() { h.raftStalled = make(chan struct{}) })
		_, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main", LogMessage: "of a"})
		require.Error(t, err)
		var idsOnNode []uint32
		h.modifyState(func() {
			for _, breakpoint := range h.nodes[0].breakpoints.GetBreakpoints() {
				idsOnNode = append(idsOnNode, breakpoint.Id)
			}
			h.raftStalled = nil
		})
		h.startNextTerm()
		ids, err := h.setBreakpoints("b", &pb.Breakpoint{Function: "main", LogMessage: "of b"})
		require.NoError(t, err)
		require.NotContains(t, idsOnNode, ids[0])
	})
}

func TestEditWhoseRequestHasTimedOutIsAppliedOnceItIsSaved(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a")
		h.modifyState(func() { h.raftStalled = make(chan struct{}) })
		_, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main"})
		require.Error(t, err)
		h.modifyState(func() { close(h.raftStalled) })
		h.modifyState(func() { require.Len(t, h.nodes[0].breakpoints.GetBreakpoints(), 1) })
	})
}
