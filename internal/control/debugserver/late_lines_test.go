package debugserver_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func newLines(shard uint32, count uint64) (lines []*pb.LogLine) {
	for index := range count {
		lines = append(lines, &pb.LogLine{Shard: shard, Sequence: index + 1})
	}
	return lines
}

func (h *harness) countLoggedLines() (count int) {
	h.modifyState(func() { count = len(h.lines) })
	return count
}

func TestRefreshShowsLateLinesOnlyToSessions(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		session := h.attachSession("ada", "a")
		h.modifyState(func() { h.nodes[1].silent = true })
		require.False(t, h.pauseBuild().Complete)
		h.admitLines(newLines(1, 2))
		h.modifyState(func() {
			thread := &pb.ThreadReport{Info: newThreadInfo(1), State: pb.ThreadState_THREAD_STATE_STOPPED}
			shard := &pb.ShardReport{Shard: 1, Generation: 1, LineCount: 2, Threads: []*pb.ThreadReport{thread}}
			h.sendToServer(1, &pb.NodeFrame{Kind: &pb.NodeFrame_Report{Report: &pb.Report{Sequence: math.MaxUint32, Shards: []*pb.ShardReport{shard}}}})
		})
		require.NotContains(t, session.readEvents(), "lines to 2")
		refreshed, err := h.server.Refresh(t.Context())
		require.NoError(t, err)
		require.True(t, refreshed.Complete)
		require.Equal(t, "lines to 2", session.readEvents()[0])
		require.Zero(t, h.countLoggedLines())

		require.NoError(t, h.server.Resume(t.Context(), "ada", &pb.ResumeRequest{}))
		require.Equal(t, 2, h.countLoggedLines())
	})
}

func TestSuccessorKeepsTheLogOfAPartialStopFrozen(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.admitLines(newLines(1, 1))
		h.modifyState(func() { h.nodes[1].silent = true })
		partial := h.pauseBuild()
		h.modifyState(func() { h.nodes[0].silent, h.nodes[1].silent = true, false })
		for range 2 {
			h.startNextTerm(newLines(1, 3)...)
			require.NotEqual(t, partial.Epoch, h.pauseBuild().Epoch)
			require.Equal(t, 1, h.countLoggedLines())
		}
	})
}

func TestSuccessorHoldsUnsavedLinesThatArriveAfterItsAnnouncement(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.admitLines(newLines(1, 1))
		h.modifyState(func() { h.nodes[1].silent = true })
		h.pauseBuild()
		h.startNextTerm()
		h.pauseBuild()
		h.admitLines(newLines(1, 1))
		require.Zero(t, h.countLoggedLines())
	})
}

func TestSuccessorLogsTheLinesOfAnUnsavedStep(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a")
		h.pauseBuild()
		require.NoError(t, h.server.WaitForSavedLineCounts(t.Context()))
		h.modifyState(func() { h.raftStalled = make(chan struct{}) })
		require.NoError(t, h.server.Resume(t.Context(), "ada", &pb.ResumeRequest{StepThread: 1, StepKind: pb.StepKind_STEP_KIND_OVER}))
		require.True(t, h.pauseBuild().Complete)
		h.modifyState(func() { h.raftStalled, h.nodes[1].silent = nil, true })
		h.startNextTerm(newLines(0, 1)...)
		h.pauseBuild()
		require.Equal(t, 1, h.countLoggedLines())
	})
}

func TestReadOfAFrozenLogWaitsForItsLineCounts(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a")
		h.modifyState(func() { h.raftStalled = make(chan struct{}) })
		h.hitBuiltin(0)
		result := startCall(func() error { return h.server.WaitForSavedLineCounts(t.Context()) })
		time.Sleep(time.Second)
		require.Empty(t, result)
		close(h.raftStalled)
		require.NoError(t, <-result)
	})
}
