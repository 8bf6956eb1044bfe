package client

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

const testBuild = 7

type controllerMode int

const (
	modeAlive controllerMode = iota
	modeDown
	modeSilent
	modeWithoutQuorum
	modeWithoutNodes
)

// fakePool has the controllers "a", "b" and "c", of which "a" first coordinates testBuild.
type fakePool struct {
	mu          sync.Mutex
	modes       map[string]controllerMode
	coordinator string
	traffic     transport.Traffic
	// streams holds the responses of each successive WatchBuild stream.
	streams  [][]*pb.BuildProgress
	requests []*pb.WatchBuildRequest
}

func newFakePool(modes map[string]controllerMode) (*fakePool, *Client) {
	pool := &fakePool{modes: modes, coordinator: "a"}
	connect := func(address string) (grpc.ClientConnInterface, error) { return fakeConnection{pool, address}, nil }
	router := newRouter(nil, connect, func(string) *transport.Traffic { return &pool.traffic })
	router.controllers = []string{"a", "b", "c"}
	return pool, &Client{router: router}
}

func (p *fakePool) updateAfter(delay time.Duration, update func()) {
	time.AfterFunc(delay, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		update()
	})
}

type fakeConnection struct {
	pool    *fakePool
	address string
}

// Invoke implements LocateBuild.
func (c fakeConnection) Invoke(ctx context.Context, _ string, request, response any, options ...grpc.CallOption) error {
	c.pool.mu.Lock()
	mode, coordinator := c.pool.modes[c.address], c.pool.coordinator
	c.pool.mu.Unlock()
	switch mode {
	case modeDown:
		return status.Error(codes.Unavailable, "connection refused")
	case modeSilent:
		<-ctx.Done()
		return status.FromContextError(ctx.Err()).Err()
	}
	for _, option := range options {
		if peerOption, isPeer := option.(grpc.PeerCallOption); isPeer {
			peerOption.PeerAddr.Addr = &net.TCPAddr{}
		}
	}
	if mode == modeWithoutQuorum {
		return status.Error(codes.Unavailable, "no quorum")
	}
	if request.(*pb.BuildRequest).Build != testBuild {
		return status.Error(codes.NotFound, "no such build")
	}
	response.(*pb.BuildStatus).CoordinatorAddress = coordinator
	return nil
}

// NewStream implements WatchController and WatchBuild.
func (c fakeConnection) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	if method == pb.PoolService_WatchController_FullMethodName {
		return &reportStream{ctx: ctx, connection: c}, nil
	}
	stream := &fakeStream{pool: c.pool, responses: c.pool.streams[0]}
	c.pool.streams = c.pool.streams[1:]
	return stream, nil
}

type fakeStream struct {
	grpc.ClientStream
	pool      *fakePool
	responses []*pb.BuildProgress
}

func (s *fakeStream) CloseSend() error { return nil }

func (s *fakeStream) SendMsg(request any) error {
	s.pool.requests = append(s.pool.requests, request.(*pb.WatchBuildRequest))
	return nil
}

func (s *fakeStream) RecvMsg(response any) error {
	if len(s.responses) == 0 {
		return io.EOF
	}
	progress := response.(*pb.BuildProgress)
	progress.Lines, progress.Status, s.responses = s.responses[0].Lines, s.responses[0].Status, s.responses[1:]
	return nil
}

// newBlockingCall returns a call that succeeds on the controller at address, and hangs on any other.
func newBlockingCall(address string) Call {
	return func(ctx context.Context, connection grpc.ClientConnInterface) error {
		if connection.(fakeConnection).address != address {
			<-ctx.Done()
		}
		return ctx.Err()
	}
}

// requireDuration checks that call takes at most limit on the fake clock, and returns its error.
func requireDuration(t *testing.T, limit time.Duration, call func() error) error {
	t.Helper()
	startTime := time.Now()
	err := call()
	require.LessOrEqual(t, time.Since(startTime), limit)
	return err
}

func TestCallPoolSkipsFailedControllers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := newFakePool(map[string]controllerMode{"a": modeSilent, "b": modeDown})
		require.NoError(t, requireDuration(t, defaultTimeouts.retryInterval, func() error { return client.CallPool(t.Context(), newBlockingCall("c")) }))
	})
}

func TestUnreachableClusterIsReportedQuickly(t *testing.T) {
	for _, mode := range []controllerMode{modeDown, modeSilent} {
		synctest.Test(t, func(t *testing.T) {
			_, client := newFakePool(map[string]controllerMode{"a": mode, "b": mode, "c": mode})
			err := requireDuration(t, 4*time.Second, func() error { return client.CallPool(t.Context(), newBlockingCall("a")) })
			require.Equal(t, codes.Unavailable, status.Code(err))
			require.ErrorContains(t, err, "cannot connect to the cluster")
			require.NotContains(t, err.Error(), "rpc error")
		})
	}
}

func TestRequestIsRetriedDuringAnElectionUntilTheFailoverTimeout(t *testing.T) {
	for electionDuration, expected := range map[time.Duration]codes.Code{25 * time.Second: codes.OK, 35 * time.Second: codes.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			pool, client := newFakePool(map[string]controllerMode{"a": modeDown, "b": modeWithoutQuorum, "c": modeWithoutQuorum})
			pool.updateAfter(electionDuration, func() { pool.modes["c"] = modeAlive })
			require.Equal(t, expected, status.Code(client.CallPool(t.Context(), newBlockingCall("c"))))
		})
	}
}

func TestLongCallLeavesSilentCoordinatorOnceItIsReplaced(t *testing.T) {
	const silenceTime = time.Hour + time.Millisecond
	for _, replacementDelay := range []time.Duration{1500 * time.Millisecond, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			pool, client := newFakePool(map[string]controllerMode{})
			pool.updateAfter(silenceTime, func() { pool.modes["a"] = modeSilent })
			pool.updateAfter(silenceTime+replacementDelay, func() { pool.coordinator = "b" })
			require.NoError(t, requireDuration(t, silenceTime+replacementDelay+1500*time.Millisecond, func() error {
				return client.CallBuild(t.Context(), testBuild, newBlockingCall("b"))
			}))
		})
	}
}

func TestRefusalIsNotRepeated(t *testing.T) {
	_, client := newFakePool(nil)
	callCount := 0
	err := client.CallBuild(t.Context(), testBuild, func(context.Context, grpc.ClientConnInterface) error {
		callCount++
		return status.Error(codes.PermissionDenied, "not the owner")
	})
	require.EqualError(t, err, "not the owner")
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	require.Equal(t, 1, callCount)
}

func TestWatchBuildPassesEachLineOnce(t *testing.T) {
	pool, client := newFakePool(nil)
	first, second, third := &pb.LogLine{Shard: 0, Sequence: 1}, &pb.LogLine{Shard: 1, Sequence: 1}, &pb.LogLine{Shard: 0, Sequence: 2}
	ended := &pb.BuildStatus{End: &pb.BuildEnd{}}
	pool.streams = [][]*pb.BuildProgress{
		{{Lines: []*pb.LogLine{first, second}}},
		{{Lines: []*pb.LogLine{second, first, third}}, {Status: ended}},
	}
	var lines []*pb.LogLine
	buildStatus, err := client.WatchBuild(t.Context(), &pb.WatchBuildRequest{Build: testBuild, Logs: true, Follow: true}, func(progress *pb.BuildProgress) {
		lines = append(lines, progress.Lines...)
	})
	require.NoError(t, err)
	require.Same(t, ended, buildStatus)
	require.Equal(t, []*pb.LogLine{first, second, third}, lines)
	require.Equal(t, map[uint32]uint64{0: 1, 1: 1}, pool.requests[1].ReceivedLineCounts)
}
