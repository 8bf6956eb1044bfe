package debugger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/debug/dump"
)

func TestWarningsHaveErrorsOfOtherHits(t *testing.T) {
	snapshot := newSnapshot(newThread(2, pb.Activity_ACTIVITY_FAILED), newThread(3, pb.Activity_ACTIVITY_CODE), newThread(4, pb.Activity_ACTIVITY_FAILED))
	snapshot.FocusThread, snapshot.Hits = 2, []*pb.Hit{
		{Thread: 2, Id: 1, Reason: pb.HitReason_HIT_REASON_BREAKPOINT},
		{Thread: 2, Id: 2, Reason: pb.HitReason_HIT_REASON_FAILURE, Text: "first failure"},
		{Thread: 3, Reason: pb.HitReason_HIT_REASON_BREAKPOINT, Text: "invalid condition"},
		{Thread: 4, Reason: pb.HitReason_HIT_REASON_FAILURE, Text: "second failure\ntraceback"},
	}
	stop := NewStop(nil, testProgram, snapshot)
	require.Equal(t, "Also in thread 3 (src/3.c): invalid condition\nAlso in thread 4 (src/4.c): second failure\n", stop.DescribeWarnings())
	require.Equal(t, "first failure", stop.GetPrimaryHit().Text)
}

func TestThreadThatHasEndedHidesNoDeadlockInFailureCut(t *testing.T) {
	failed := newThread(2, pb.Activity_ACTIVITY_FAILED)
	failed.Hit = true
	buildCutGraph := func(live *pb.SnapshotThread) *WaitGraph {
		snapshot := newSnapshot(live, failed)
		snapshot.Epoch = 0
		return newDumpStop(dump.New(&pb.Dump{Status: &pb.BuildStatus{}, Snapshot: snapshot, Program: testProgram}, nil)).BuildWaitGraph()
	}
	require.True(t, buildCutGraph(newReceiver(1)).IsDeadlocked)
	require.Empty(t, buildCutGraph(newJoiner(1, 2)).Blocked)
	require.False(t, NewStop(nil, testProgram, newSnapshot(newReceiver(1), failed)).BuildWaitGraph().IsDeadlocked)
}

func TestStopWithUnlistedThreadsReportsNoDeadlock(t *testing.T) {
	snapshot := newSnapshot(newReceiver(1))
	snapshot.Complete = false
	require.False(t, NewStop(nil, testProgram, snapshot).BuildWaitGraph().IsDeadlocked)
}
