package dap

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// newSummarizedAdapter returns an adapter that has announced a stop from its summary, and has read requests.
func newSummarizedAdapter(t *testing.T, commands ...string) (*adapter, *testConnection) {
	var requests strings.Builder
	for index, command := range commands {
		requests.WriteString(frameRequest(index+1, command, `{"threadId": 2}`))
	}
	output, responses := io.Pipe()
	t.Cleanup(func() { output.Close() })
	a := &adapter{
		reader: newRequestReader(strings.NewReader(requests.String())), writer: newMessageWriter(responses), editor: &editor{},
		commands: make(chan task, 1), closing: make(chan closeRequest, 1),
	}
	a.session, a.sources, a.isStarted = &debugger.Session{}, newSourceMap(debugger.NewCheckout(&pb.Program{}, "", true), nil), true
	connection := &testConnection{t: t, output: bufio.NewReader(output)}
	summary := &pb.Snapshot{IsSummary: true, Epoch: 1, Revision: 1, Complete: true, FocusThread: 2, Hits: []*pb.Hit{{Thread: 2}}}
	go a.handleEvent(debugger.Event{Kind: debugger.EventStopped, Stop: debugger.NewStop(nil, &pb.Program{}, summary)})
	require.Equal(t, "stopped", connection.readMessage().Event)
	for range commands {
		a.readRequest()
	}
	return a, connection
}

func TestRequestsWaitForThreadsOfSummary(t *testing.T) {
	a, connection := newSummarizedAdapter(t, "threads", "stackTrace")
	thread := &pb.SnapshotThread{Info: &pb.ThreadInfo{Id: 2, Name: "worker"}, State: pb.ThreadState_THREAD_STATE_STOPPED}
	full := &pb.Snapshot{Epoch: 1, Revision: 1, Complete: true, FocusThread: 2, Threads: []*pb.SnapshotThread{thread}}
	go a.handleEvent(debugger.Event{Kind: debugger.EventListed, Stop: debugger.NewStop(nil, &pb.Program{}, full)})
	require.JSONEq(t, `{"threads": [{"id": 2, "name": "worker"}]}`, string(connection.readMessage().Body))
	stack := connection.readMessage()
	require.True(t, stack.RequestSeq == 2 && stack.Success, "response: %+v", stack)
}

func TestAnnouncedThreadHasAStackInAStopWithoutThreads(t *testing.T) {
	a, connection := newSummarizedAdapter(t, "stackTrace")
	go a.handleEvent(debugger.Event{Kind: debugger.EventListed, Stop: debugger.NewStop(nil, &pb.Program{}, &pb.Snapshot{Epoch: 1, Revision: 1, Complete: true})})
	stack := connection.readResponse()
	require.True(t, stack.Success, stack.Message)
	require.Contains(t, string(stack.Body), `"presentationHint":"label"`)
}

func TestDeferredContinueDoesNotEndLaterEpoch(t *testing.T) {
	a, connection := newSummarizedAdapter(t, "continue")
	go a.handleEvent(debugger.Event{Kind: debugger.EventRunning})
	require.Equal(t, errEndedBeforeThreads.Error(), connection.readResponse().Message)
	require.Empty(t, a.commands)
}

func TestDeferredRequestsAreAnsweredFromRenumberedStop(t *testing.T) {
	a, connection := newSummarizedAdapter(t, "stackTrace", "continue")
	thread := &pb.SnapshotThread{Info: &pb.ThreadInfo{Id: 2}, State: pb.ThreadState_THREAD_STATE_STOPPED}
	full := &pb.Snapshot{Epoch: 1001, Revision: 1, Complete: true, FocusThread: 2, Threads: []*pb.SnapshotThread{thread}}
	go a.handleEvent(debugger.Event{Kind: debugger.EventRenumbered, Stop: debugger.NewStop(nil, &pb.Program{}, full)})
	require.JSONEq(t, `{"epoch": 1001, "revision": 1}`, string(connection.readMessage().Body))
	require.True(t, connection.readResponse().Success)
	require.Len(t, a.commands, 1)
}

func TestDeferredRequestsNameWhatReplacedTheStop(t *testing.T) {
	a, connection := newSummarizedAdapter(t, "stackTrace", "continue")
	go a.handleEvent(debugger.Event{Kind: debugger.EventRunning, Err: errors.New("replaced by epoch 1001")})
	require.Equal(t, "replaced by epoch 1001", connection.readResponse().Message)
	require.Equal(t, "replaced by epoch 1001", connection.readResponse().Message)
	require.Empty(t, a.commands)
}

func TestDisconnectDoesNotWaitForThreads(t *testing.T) {
	a, connection := newSummarizedAdapter(t, "threads", "disconnect")
	require.Len(t, a.closing, 1)
	a.updateState(a.refuseDeferredRequests)
	require.Equal(t, errDisconnected.Error(), connection.readResponse().Message)
}
