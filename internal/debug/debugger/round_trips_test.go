package debugger

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// distantPool answers GetBuild only once the first event of the stream is at the client.
type distantPool struct {
	*fakePool
	// eventSizes receives the size of each event on the wire.
	eventSizes chan int
	firstSize  int
}

func (p *distantPool) GetBuild(ctx context.Context, build ids.Build) (*pb.BuildStatus, error) {
	p.firstSize = <-p.eventSizes
	return p.fakePool.GetBuild(ctx, build)
}

// The next four methods implement stats.Handler.

func (*distantPool) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (*distantPool) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (*distantPool) HandleConn(context.Context, stats.ConnStats)                       {}

func (p *distantPool) HandleRPC(_ context.Context, event stats.RPCStats) {
	if received, isPayload := event.(*stats.InPayload); isPayload {
		if _, isEvent := received.Payload.(*pb.DebugEvent); isEvent {
			p.eventSizes <- received.WireLength
		}
	}
}

func TestAttachGetsALargeStopInOneRoundTripAndTwoWindows(t *testing.T) {
	// TCP sends ten segments in the first round trip after an idle period, and twenty in the second.
	const twoWindowsSize = 30 * 1400
	pool := &distantPool{fakePool: &fakePool{events: make(chan *pb.DebugEvent, 1)}, eventSizes: make(chan int, 1)}
	listener, server := bufconn.Listen(1<<20), grpc.NewServer()
	pb.RegisterDebugServiceServer(server, pool.fakePool)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	var err error
	pool.connection, err = grpc.NewClient("passthrough:fake", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStatsHandler(pool),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	require.NoError(t, err)
	defer pool.connection.Close()
	event := newStoppedEvent(1, 1)
	for id := range uint32(4000) {
		info := &pb.ThreadInfo{Id: id + 1, Name: fmt.Sprint("worker ", id), Parent: 1, SpawnLine: 20}
		event.GetStopped().Threads = append(event.GetStopped().Threads, &pb.SnapshotThread{Info: info, Node: id % 300, Stack: id % 7, Attempt: 1})
	}
	pool.sendEvents(event)
	stops := make(chan *Stop, 1)
	session, err := AttachToBuild(t.Context(), pool, 12, func(event Event) { stops <- event.Stop })
	require.NoError(t, err)
	defer session.Close()
	require.True(t, proto.Equal(event.GetStopped(), (<-stops).GetSnapshot()))
	require.Greater(t, event.SizeVT(), 2*twoWindowsSize)
	require.Less(t, pool.firstSize, twoWindowsSize)
}
