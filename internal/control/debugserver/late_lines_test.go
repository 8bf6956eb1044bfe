package debugserver_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/test/harness/knownbug"
)

func TestRefreshHoldsLinesPrintedDuringTheStop(t *testing.T) {
	var lineCount int
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.modifyState(func() { h.nodes[1].silent = true })
		partial := h.pauseBuild()
		require.False(t, partial.Complete)
		time.Sleep(time.Second)
		lateClockNs := partial.ClockNs + int64(time.Second)
		h.admitLines([]*pb.LogLine{{Shard: 1, Sequence: 1}, {Shard: 1, Sequence: 2, ClockNs: lateClockNs}})
		h.modifyState(func() {
			thread := &pb.ThreadReport{Info: newThreadInfo(1), State: pb.ThreadState_THREAD_STATE_STOPPED}
			shard := &pb.ShardReport{Shard: 1, Generation: 1, LineCount: 2, Threads: []*pb.ThreadReport{thread}}
			report := &pb.Report{Sequence: math.MaxUint32, ClockNs: lateClockNs, Shards: []*pb.ShardReport{shard}}
			h.sendToServer(1, &pb.NodeFrame{Kind: &pb.NodeFrame_Report{Report: report}})
		})
		refreshed, err := h.server.Refresh(t.Context())
		require.NoError(t, err)
		require.True(t, refreshed.Complete)
		h.modifyState(func() { lineCount = len(h.lines) })
		require.Positive(t, lineCount, "line 1 was printed before the stop")
	})
	knownbug.ExpectFailure(t, "stops-16", 1, lineCount)
}
