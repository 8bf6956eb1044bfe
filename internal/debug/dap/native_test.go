package dap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// A resume waits for the prefetch of native frames, so the short listings of consecutive stops must not add up to one.
func TestListingOfAnEarlierStopCausesNoPrefetch(t *testing.T) {
	a, connection := newSummarizedAdapter(t)
	a.inspections = make(chan task, 1)
	// The time is in the future, so that no delay of the test ends the listing.
	a.lastStackRequest = lastStackRequest{thread: 3, time: time.Now().Add(time.Hour), listedCount: prefetchStackCount - 1}
	go a.handleEvent(debugger.Event{Kind: debugger.EventRunning})
	require.Equal(t, "continued", connection.readMessage().Event)

	next := &pb.Snapshot{Epoch: 2, Revision: 1, Complete: true, FocusThread: 1, Threads: []*pb.SnapshotThread{
		{Info: &pb.ThreadInfo{Id: 1}, State: pb.ThreadState_THREAD_STATE_STOPPED},
		{Info: &pb.ThreadInfo{Id: 2}, State: pb.ThreadState_THREAD_STATE_STOPPED, Activity: pb.Activity_ACTIVITY_COMMAND},
	}}
	go a.handleEvent(debugger.Event{Kind: debugger.EventStopped, Stop: debugger.NewStop(nil, &pb.Program{}, next)})
	require.Equal(t, "stopped", connection.readMessage().Event)

	a.mutex.Lock()
	defer a.mutex.Unlock()
	_, err := a.handleStackTrace(&request{isAnswered: true}, stackTraceArguments{ThreadID: 1})
	require.NoError(t, err)
	require.Empty(t, a.inspections)
}
