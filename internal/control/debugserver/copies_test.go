package debugserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestSuccessorKeepsWhatWasConfirmedWithoutRaft(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		setBreakpoint := func(line uint32) {
			request := &pb.SetBreakpointsRequest{Session: "one", Breakpoints: []*pb.Breakpoint{{File: "build.star", Line: line}}}
			_, err := h.server.SetBreakpoints(t.Context(), "ada", request)
			require.NoError(t, err)
		}
		requireBreakpoint := func(line uint32) {
			h.requireGates(epoch.GateOpen)
			require.Equal(t, line, h.nodes[1].breakpoints.Breakpoints[0].Line)
		}
		h.attachSession("ada", "one")
		h.pauseBuild()
		time.Sleep(time.Second)
		// The nodes hear of neither change, so only the copy has them.
		h.modifyState(func() {
			h.raftStalled, h.hasCopyMajority, h.nodes[0].silent, h.nodes[1].silent = make(chan struct{}), true, true, true
		})
		start := time.Now()
		setBreakpoint(7)
		require.NoError(t, h.server.Resume(t.Context(), "ada", &pb.ResumeRequest{Session: "one"}))
		require.Less(t, time.Since(start), 100*time.Millisecond)

		h.modifyState(func() { h.raftStalled, h.nodes[0].silent, h.nodes[1].silent = nil, false, false })
		h.startNextTerm()
		requireBreakpoint(7)

		// The copy is now older than the state in Raft.
		setBreakpoint(8)
		h.startNextTerm()
		requireBreakpoint(8)
	})
}

func TestFirstPauseNeedsNoWriteToRaft(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.modifyState(func() { h.raftStalled, h.hasCopyMajority = make(chan struct{}), true })
		start := time.Now()
		first := h.pauseBuild()
		require.Less(t, time.Since(start), 100*time.Millisecond)
		require.NoError(t, h.server.Resume(t.Context(), "ada", &pb.ResumeRequest{}))

		h.startNextTerm()
		require.Greater(t, h.pauseBuild().Epoch, first.Epoch)
	})
}
