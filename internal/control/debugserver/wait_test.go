package debugserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"allstop/internal/base/pb"
)

func TestSetBreakpointsNamesASlowNodeAndWaitsForItOnce(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		a := h.attachSession("ada", "a")
		h.modifyState(func() { h.nodes[1].silent = true })
		startTime := time.Now()
		for _, function := range []string{"main", "work", "link"} {
			_, err := h.setBreakpoints("a", &pb.Breakpoint{Function: function})
			require.NoError(t, err)
		}
		require.Equal(t, 250*time.Millisecond, time.Since(startTime))
		require.Equal(t, []string{"running 0", "The breakpoints are not confirmed on node-1. Threads there can pass them until they are."}, a.readEvents())
		require.Contains(t, h.attachSession("bob", "b").readEvents()[1], "not confirmed on node-1", "a later session gets the notice too")

		h.modifyState(func() { h.nodes[1].silent = false })
		h.startNodeSession("node-1")
		require.Equal(t, []string{"The breakpoints are now confirmed on all nodes."}, a.readEvents())
	})
}

func TestSetBreakpointsNamesAnUnreachableNode(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		a := h.attachSession("ada", "a")
		h.modifyState(func() { h.nodes[1].silent, h.statuses[1].Health = true, pb.NodeHealth_NODE_HEALTH_UNREACHABLE })
		h.applyTopology()
		_, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main"})
		require.NoError(t, err)
		require.Contains(t, a.readEvents()[1], "not confirmed on node-1")
	})
}

func TestEveryWaitEndsWithItsReason(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		requireTimeout := func(expectedReason string, err error) {
			t.Helper()
			requireCode(t, codes.DeadlineExceeded, err)
			require.ErrorContains(t, err, expectedReason)
		}
		h.attachSession("ada", "a")
		h.pauseBuild()
		h.modifyState(func() { h.nodes[1].silent, h.raftStalled = true, make(chan struct{}) })
		_, err := h.queryLocals(2)
		requireTimeout("waiting for node node-1", err)
		_, err = h.listMessages(1)
		requireTimeout("waiting for node node-1", err)
		_, err = h.setBreakpoints("a")
		requireTimeout("majority of the controllers", err)
		requireTimeout("majority of the controllers", <-h.attachSession("ada", "b").result)
		requireTimeout("majority of the controllers", h.server.Resume(t.Context(), "ada", &pb.ResumeRequest{}))
		_, err = h.server.Pause(t.Context(), "ada", &pb.SessionRequest{})
		requireTimeout("majority of the controllers", err)
	})
}

func TestUnsavedLinesReachASessionOnlyWithAStop(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		a := h.attachSession("ada", "a")
		h.loop.RunEvent(func() { h.server.AdmitLines([]*pb.LogLine{{Sequence: 1}}) })
		require.Equal(t, []string{"running 0"}, a.readEvents())
		h.pauseBuild()
		h.saveLines()
		require.Equal(t, []string{"lines to 1", "summary 1.1", "stopped 1.1"}, a.readEvents())
	})
}

func TestQueryWaitsWhileAReplayAdvances(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.pauseBuild()
		h.modifyState(func() { h.nodes[1].ignoresRequests = true })
		startQuery := func() <-chan error {
			return startCall(func() error { _, err := h.queryLocals(2); return err })
		}
		reportProgress := func(node int) {
			time.Sleep(10 * time.Second)
			h.sendToServer(node, &pb.NodeFrame{Kind: &pb.NodeFrame_Response{Response: &pb.NodeResponse{IsReplaying: true}}})
		}
		result := startQuery()
		for range 3 {
			reportProgress(1)
		}
		require.Empty(t, result)
		reportProgress(0)
		reportProgress(0)
		require.Len(t, result, 1, "the replay on another node has extended the wait")
		requireCode(t, codes.DeadlineExceeded, <-result)

		result = startQuery()
		for range 6 {
			reportProgress(1)
		}
		h.modifyState(func() { h.nodes[1].ignoresRequests = false })
		h.startNodeSession("node-1")
		require.NoError(t, <-result)
	})
}
