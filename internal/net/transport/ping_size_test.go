package transport_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
)

// pingRecorder is a node that records the size of each ping, and the Directory that lists only it.
type pingRecorder struct {
	pb.UnimplementedPeerServiceServer
	peer  *pb.Peer
	sizes chan int
}

func (r pingRecorder) Ping(_ context.Context, request *pb.PingRequest) (*pb.Empty, error) {
	r.sizes <- proto.Size(request)
	return &pb.Empty{}, nil
}

func (r pingRecorder) ListNodes() []*pb.NodeStatus {
	return []*pb.NodeStatus{{Record: &pb.NodeRecord{Peer: r.peer}, Health: pb.NodeHealth_NODE_HEALTH_ALIVE}}
}

func (pingRecorder) ListControllerAddresses() []string { return nil }

func TestDirectPingNeedsAFullPacket(t *testing.T) {
	const ethernetMTU = 1500
	pool := transporttest.NewPool(t)
	member := pool.NewMember(identity.RoleNode, "target")
	recorder := pingRecorder{peer: member.Peer, sizes: make(chan int, 1)}
	pb.RegisterPeerServiceServer(member.Server.GetRegistrar(), recorder)
	member.StartServer()
	peers := transport.NewPeers(pool.NewDialer(identity.RoleNode, "caller"), recorder)
	require.NoError(t, peers.PingDirectly(t.Context(), member.Peer.Name, false))
	require.Greater(t, <-recorder.sizes, ethernetMTU)
}
