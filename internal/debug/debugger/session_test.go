package debugger

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"allstop/internal/base/ids"
	"allstop/internal/base/pages"
	"allstop/internal/base/pb"
	"allstop/internal/client"
)

const testTimeout = 30 * time.Second

// fakePool is a coordinator whose event streams a test scripts.
type fakePool struct {
	pb.UnimplementedDebugServiceServer
	// Pool is nil, and stands for the methods that no test calls.
	Pool
	connection *grpc.ClientConn
	// events feeds the current stream. A nil event breaks it, as a failover does.
	events chan *pb.DebugEvent
	// calls records the requests that change the build.
	calls      chan string
	savedLines []*pb.LogLine
	newest     *pb.Snapshot
	end        atomic.Pointer[pb.BuildEnd]
}

func newFakePool(t *testing.T) *fakePool {
	pool := &fakePool{events: make(chan *pb.DebugEvent, 100), calls: make(chan string, 100)}
	listener, server := bufconn.Listen(1<<20), grpc.NewServer()
	pb.RegisterDebugServiceServer(server, pool)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	var err error
	pool.connection, err = grpc.NewClient("passthrough:fake", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	require.NoError(t, err)
	t.Cleanup(func() { pool.connection.Close() })
	return pool
}

func (p *fakePool) CallBuild(ctx context.Context, _ ids.Build, call client.Call) error {
	return call(ctx, p.connection)
}

func (p *fakePool) SubmitBuild(context.Context, *client.PreparedBuild) (*pb.BuildStatus, error) {
	return nil, errors.ErrUnsupported
}

func (p *fakePool) KillBuild(context.Context, ids.Build) (*pb.BuildStatus, error) {
	return nil, errors.ErrUnsupported
}

func (p *fakePool) SetCleanup(client.Cleanup) {}

func (p *fakePool) GetBuild(_ context.Context, build ids.Build) (*pb.BuildStatus, error) {
	return &pb.BuildStatus{Build: build, End: p.end.Load()}, nil
}

func (p *fakePool) WatchBuild(_ context.Context, request *pb.WatchBuildRequest, handle func(*pb.BuildProgress)) (*pb.BuildStatus, error) {
	if request.Logs {
		handle(&pb.BuildProgress{Lines: slices.DeleteFunc(slices.Clone(p.savedLines), func(line *pb.LogLine) bool {
			return line.LogpointId != 0 && !slices.Contains(request.LogpointIds, line.LogpointId)
		})})
	}
	return &pb.BuildStatus{}, nil
}

func (p *fakePool) GetProgram(context.Context, *pb.BuildRequest) (*pb.Program, error) {
	return testProgram, nil
}

func (p *fakePool) ListMessages(request *pb.ListMessagesRequest, _ grpc.ServerStreamingServer[pb.MessageList]) error {
	if request.Revision < p.newest.GetRevision() {
		return status.Error(codes.Aborted, "the revision was replaced")
	}
	return nil
}

func (p *fakePool) QueryThread(context.Context, *pb.QueryThreadRequest) (*pb.QueryResult, error) {
	return nil, status.Error(codes.FailedPrecondition, "the thread is not stopped")
}

func (p *fakePool) GetSnapshot(_ *pb.BuildRequest, stream grpc.ServerStreamingServer[pb.Snapshot]) error {
	return pages.SendSnapshot(p.newest, stream.Send)
}

func (p *fakePool) Resume(_ context.Context, request *pb.ResumeRequest) (*pb.Empty, error) {
	if p.newest != nil && p.newest.Epoch != request.Epoch {
		return nil, status.Error(codes.FailedPrecondition, "the epoch is not open")
	}
	p.calls <- fmt.Sprint("resume ", request.Epoch)
	return &pb.Empty{}, nil
}

func (p *fakePool) SetBreakpoints(_ context.Context, request *pb.SetBreakpointsRequest) (*pb.SetBreakpointsResponse, error) {
	p.calls <- fmt.Sprint("breakpoints ", len(request.Breakpoints))
	return &pb.SetBreakpointsResponse{Ids: slices.Repeat([]uint32{40}, len(request.Breakpoints))}, nil
}

func (p *fakePool) Attach(_ *pb.AttachRequest, stream grpc.ServerStreamingServer[pb.DebugEvent]) error {
	for {
		select {
		case event := <-p.events:
			if event == nil {
				return status.Error(codes.Unavailable, "the coordinator failed")
			}
			if err := stream.Send(event); err != nil {
				return err
			}
		case <-stream.Context().Done():
			return nil
		}
	}
}

func (p *fakePool) sendEvents(events ...*pb.DebugEvent) {
	for _, event := range events {
		p.events <- event
	}
}

func newStoppedEvent(epoch ids.Epoch, revision uint32) *pb.DebugEvent {
	return &pb.DebugEvent{Kind: &pb.DebugEvent_Stopped{Stopped: &pb.Snapshot{Epoch: epoch, Revision: revision}}}
}

func newRunningEvent() *pb.DebugEvent { return &pb.DebugEvent{Kind: &pb.DebugEvent_Running{}} }

func newLogEvent(sequence uint64) *pb.DebugEvent {
	return &pb.DebugEvent{Kind: &pb.DebugEvent_Logs{Logs: &pb.LogSegment{Lines: []*pb.LogLine{{Sequence: sequence}}}}}
}

// attachRecorder returns a session and a description of each of its events but the notices.
func attachRecorder(t *testing.T, pool *fakePool) (*Session, chan string) {
	descriptions := make(chan string, 100)
	session, err := AttachToBuild(t.Context(), pool, 12, func(event Event) {
		switch event.Kind {
		case EventStopped:
			descriptions <- fmt.Sprint("stopped ", event.Stop.GetSnapshot().Epoch)
		case EventListed:
			descriptions <- fmt.Sprint("listed ", event.Stop.GetSnapshot().Epoch)
		case EventRevised:
			descriptions <- fmt.Sprint("revised ", event.Stop.GetSnapshot().Revision)
		case EventRenumbered:
			descriptions <- fmt.Sprint("renumbered ", event.Stop.GetSnapshot().Epoch)
		case EventRunning:
			if event.Err != nil {
				descriptions <- "replaced"
			} else {
				descriptions <- "running"
			}
		case EventEnded:
			descriptions <- "ended"
		case EventLogpoint:
			descriptions <- "logpoint " + event.Text
		case EventLogs:
			for _, line := range event.Lines {
				descriptions <- fmt.Sprint("line ", line.Sequence)
			}
		}
	})
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return session, descriptions
}

func expectSequence(t *testing.T, actual chan string, expected ...string) {
	t.Helper()
	for _, description := range expected {
		select {
		case next := <-actual:
			require.Equal(t, description, next)
		case <-time.After(testTimeout):
			t.Fatalf("timeout while waiting for %q", description)
		}
	}
}

func TestSessionAlternatesStoppedAndRunning(t *testing.T) {
	pool := newFakePool(t)
	pool.sendEvents(newRunningEvent(), newStoppedEvent(1, 1), newStoppedEvent(1, 2), newStoppedEvent(2, 1), newRunningEvent(), newRunningEvent(), newLogEvent(1))
	_, events := attachRecorder(t, pool)
	expectSequence(t, events, "stopped 1", "revised 2", "running", "stopped 2", "running", "line 1")
}

func TestSummaryAnnouncesStopOnlyIfAccepted(t *testing.T) {
	newSummaryEvent := func(epoch ids.Epoch) *pb.DebugEvent {
		event := newStoppedEvent(epoch, 1)
		event.GetStopped().IsSummary = true
		return event
	}
	pool := newFakePool(t)
	pool.sendEvents(newRunningEvent(), newSummaryEvent(1), newStoppedEvent(1, 1), newRunningEvent())
	session, events := attachRecorder(t, pool)
	expectSequence(t, events, "stopped 1", "running")

	session.AcceptSummaries()
	pool.sendEvents(newSummaryEvent(2), newStoppedEvent(2, 1), newStoppedEvent(2, 1), newRunningEvent())
	expectSequence(t, events, "stopped 2", "listed 2", "running")

	// The coordinator fails between each summary and its snapshot.
	pool.sendEvents(newSummaryEvent(3), nil, newStoppedEvent(3, 1), newSummaryEvent(4), nil, newStoppedEvent(4, 2), newSummaryEvent(5), nil, newStoppedEvent(9, 1))
	expectSequence(t, events, "stopped 3", "listed 3", "running", "stopped 4", "revised 2", "running", "stopped 5", "replaced", "stopped 9")
}

func TestFailoverRepeatsNeitherStopNorLogLine(t *testing.T) {
	pool := newFakePool(t)
	pool.savedLines = []*pb.LogLine{{Sequence: 1}, {Sequence: 2}, {Shard: 5, Sequence: 9}}
	attachEvent := newRunningEvent()
	attachEvent.LineCounts = map[uint32]uint64{5: 9}
	pool.sendEvents(attachEvent, newLogEvent(1), newStoppedEvent(1, 1))
	session, events := attachRecorder(t, pool)
	expectSequence(t, events, "line 1", "stopped 1")
	require.NoError(t, session.SetBreakpoints(t.Context(), Breakpoints{List: []*pb.Breakpoint{{Id: 1}}}))

	pool.sendEvents(nil, newStoppedEvent(1, 1), newRunningEvent(), newLogEvent(2), newLogEvent(3))
	expectSequence(t, events, "running", "line 2", "line 3")
	expectSequence(t, pool.calls, "breakpoints 1", "breakpoints 1")
}

func TestFailoverRepeatsLostResume(t *testing.T) {
	pool := newFakePool(t)
	pool.sendEvents(newStoppedEvent(1, 1))
	session, events := attachRecorder(t, pool)
	expectSequence(t, events, "stopped 1")
	require.NoError(t, session.ResumeBuild(t.Context(), session.GetStop()))

	pool.sendEvents(newRunningEvent(), nil, newStoppedEvent(1, 1), newRunningEvent(), newStoppedEvent(2, 1))
	expectSequence(t, events, "running", "stopped 2")
	expectSequence(t, pool.calls, "resume 1", "resume 1")
}

func TestSessionReportsEndThatItMissed(t *testing.T) {
	pool := newFakePool(t)
	pool.sendEvents(newStoppedEvent(1, 1))
	_, events := attachRecorder(t, pool)
	pool.end.Store(&pb.BuildEnd{})
	pool.sendEvents(nil)
	expectSequence(t, events, "stopped 1", "running", "ended")
}

func TestHitNamesOnlyOwnBreakpoints(t *testing.T) {
	pool := newFakePool(t)
	pool.sendEvents(newRunningEvent())
	session, _ := attachRecorder(t, pool)
	own := []*pb.Breakpoint{{Id: 1, File: "lib/cc.star", Line: 2}}
	require.NoError(t, session.SetBreakpoints(t.Context(), Breakpoints{List: own}))
	stop := NewStop(pool, testProgram, newPartialSnapshot())
	require.Equal(t, own, session.ListHitBreakpoints(stop, &pb.Hit{Thread: 3, BreakpointIds: []uint32{39, 40}}))
	require.Empty(t, session.ListHitBreakpoints(stop, &pb.Hit{Thread: 3, BreakpointIds: []uint32{1}}))
}

func TestInspectionMovesOnFromAReplacedRevision(t *testing.T) {
	pool := newFakePool(t)
	pool.newest = &pb.Snapshot{Epoch: 1, Revision: 2}
	var revisions []uint32
	err := NewStop(pool, testProgram, &pb.Snapshot{Epoch: 1, Revision: 1}).InspectNewestRevision(t.Context(), func(stop *Stop) error {
		revisions = append(revisions, stop.GetSnapshot().Revision)
		_, err := stop.RunReport(t.Context(), "messages")
		return err
	})
	require.NoError(t, err)
	require.Equal(t, []uint32{1, 2}, revisions)
}

func TestRefusedQueryMovesOnToTheRevisionThatExplainsIt(t *testing.T) {
	pool := newFakePool(t)
	pool.newest = newPartialSnapshot()
	pool.newest.Revision = 2
	err := NewStop(pool, testProgram, newSnapshot(newReceiver(4))).InspectNewestRevision(t.Context(), func(stop *Stop) error {
		_, err := stop.InspectValue(t.Context(), Selector{Scope: ScopeExpression, Thread: 4, Expression: "x"}, 0, 0)
		return err
	})
	require.ErrorContains(t, err, "unreachable: node node-0 sends no heartbeat")
	require.False(t, IsRevisionReplaced(err))
}

func TestResumeWithoutASessionNamesTheEpoch(t *testing.T) {
	pool := newFakePool(t)
	pool.newest = &pb.Snapshot{Epoch: 7}
	require.NoError(t, ResumeBuild(t.Context(), pool, 1))
	require.Equal(t, "resume 7", <-pool.calls)
}
