package transport_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
)

const testTimeout = 20 * time.Second

var nodeRoles = []identity.Role{identity.RoleNode}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 5*time.Millisecond, description)
}

// echoService has a unary method for users, which adds the caller's name, and an echo stream.
var echoService = grpc.ServiceDesc{
	ServiceName: "test.Echo",
	Methods: []grpc.MethodDesc{{
		MethodName: "Call",
		Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			caller, err := transport.RequireRole(ctx, identity.RoleUser)
			if err != nil {
				return nil, err
			}
			line := &pb.LogLine{ThreadName: caller.Name}
			return line, decode(line)
		},
	}},
	Streams: []grpc.StreamDesc{{
		StreamName: "Stream", ServerStreams: true, ClientStreams: true,
		Handler: func(_ any, stream grpc.ServerStream) error {
			for {
				line := &pb.LogLine{}
				if err := stream.RecvMsg(line); err != nil {
					return err
				}
				if err := stream.SendMsg(line); err != nil {
					return err
				}
			}
		},
	}},
}

// startController serves echoService, and passes the control links of nodes to accept.
func startController(pool *transporttest.Pool, accept func(*transport.Link)) *transporttest.Member {
	controller := pool.NewMember(identity.RoleController, "controller-1")
	controller.Server.GetRegistrar().RegisterService(&echoService, nil)
	controller.Server.HandleLinks(transport.LaneControl, nodeRoles, accept)
	controller.StartServer()
	return controller
}

// dialLinkPair returns both ends of a new link.
func dialLinkPair(t *testing.T) (dialled, accepted *transport.Link) {
	pool := transporttest.NewPool(t)
	links := make(chan *transport.Link, 1)
	controller := startController(pool, func(link *transport.Link) { links <- link })
	dialled, err := pool.NewDialer(identity.RoleNode, "node-1").DialLink(t.Context(), controller.Target, transport.LaneControl)
	require.NoError(t, err)
	return dialled, <-links
}

func TestLinkDeliversFramesInOrderBeforeClosing(t *testing.T) {
	dialled, accepted := dialLinkPair(t)
	require.Equal(t, "controller-1", dialled.GetPeer().Name)
	require.Equal(t, "node-1", accepted.GetPeer().Name)
	getFrame := func(index int) []byte { return bytes.Repeat([]byte(strconv.Itoa(index)), index%50*index%700) }
	for index := range 300 {
		dialled.SendMessage(transport.RawMessage(getFrame(index)))
	}
	dialled.Close()
	for index := range 300 {
		frame, err := accepted.ReceiveFrame()
		require.NoError(t, err)
		require.Equal(t, string(getFrame(index)), string(frame))
	}
	_, err := accepted.ReceiveFrame()
	require.ErrorIs(t, err, io.EOF)
	_, err = dialled.ReceiveFrame()
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestLinkEnforcesFrameSizeLimit(t *testing.T) {
	dialled, accepted := dialLinkPair(t)
	content := make([]byte, transport.MaxFrameSize+1)
	dialled.SendMessage(transport.RawMessage(content[1:]))
	frame, err := accepted.ReceiveFrame()
	require.NoError(t, err)
	require.Len(t, frame, transport.MaxFrameSize)

	dialled.SendMessage(transport.RawMessage(content))
	_, err = dialled.ReceiveFrame()
	require.ErrorContains(t, err, "frame of 83886081 bytes exceeds the limit of 83886080 bytes")
}

func TestLinkClosesWhenPeerDoesNotRead(t *testing.T) {
	dialled, _ := dialLinkPair(t)
	content := make([]byte, 60<<20)
	// At most two frames are in the blocked write, and three overflow the backlog.
	for range 5 {
		dialled.SendMessage(transport.RawMessage(content))
	}
	_, err := dialled.ReceiveFrame()
	require.ErrorContains(t, err, "backlog of")
}

func TestDialIsRefused(t *testing.T) {
	pool := transporttest.NewPool(t)
	controller := startController(pool, func(*transport.Link) { t.Error("a refused link was accepted") })
	controller.Credentials.SetRevocationCheck(func(peer identity.Identity) bool { return peer.Name == "revoked" })
	node, target := pool.NewDialer(identity.RoleNode, "node-1"), controller.Target
	dial := func(dialer *transport.Dialer, target transport.Target, lane transport.Lane) error {
		_, err := dialer.DialLink(t.Context(), target, lane)
		return err
	}
	for expected, err := range map[string]error{
		`user "ada" may not use the service "control"`: dial(pool.NewDialer(identity.RoleUser, "ada"), target, transport.LaneControl),
		`node "node-1" may not use the service "raft"`: dial(node, target, transport.LaneRaft),
		`of node "revoked" has been revoked`:           dial(pool.NewDialer(identity.RoleNode, "revoked"), target, transport.LaneControl),
		`authority of another pool`:                    dial(transporttest.NewPool(t).NewDialer(identity.RoleNode, "node-1"), target, transport.LaneControl),
		`expected role node`:                           dial(node, transport.Target{Address: target.Address, Role: identity.RoleNode}, transport.LaneControl),
		`expected name "other"`:                        dial(node, transport.Target{Address: target.Address, Role: target.Role, Name: "other"}, transport.LaneControl),
		fmt.Sprintf(`client has protocol version "1", server has version %d`, transport.ProtocolVersion): node.DialVersion(t.Context(), target, 1),
		fmt.Sprintf(`client has protocol version "5", server has version %d`, transport.ProtocolVersion): node.DialVersion(t.Context(), target, 5),
		fmt.Sprintf(`client has protocol version "6", server has version %d`, transport.ProtocolVersion): node.DialVersion(t.Context(), target, 6),
	} {
		require.ErrorIs(t, err, transport.ErrRefused, expected)
		require.ErrorContains(t, err, expected)
	}
}

func TestServerRefusesClientWithoutPoolCertificate(t *testing.T) {
	controller := startController(transporttest.NewPool(t), func(*transport.Link) { t.Error("a refused link was accepted") })
	foreign := transporttest.NewPool(t).IssueCredentials(identity.RoleNode, "node-1").GetCertificate()
	readAnswer := func(certificates ...tls.Certificate) ([]byte, error) {
		config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"allstop/2/control"}, Certificates: certificates}
		connection, err := tls.Dial("tcp", controller.Target.Address, config)
		require.NoError(t, err)
		defer connection.Close()
		return io.ReadAll(connection)
	}
	_, err := readAnswer()
	require.ErrorContains(t, err, "certificate required")
	refusal, _ := readAnswer(*foreign)
	require.Contains(t, string(refusal), "authority of another pool")
}

func TestDialEndsWithContextWhenServerIsSilent(t *testing.T) {
	pool := transporttest.NewPool(t)
	silent := pool.NewMember(identity.RoleController, "controller-1")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := pool.NewDialer(identity.RoleNode, "node-1").DialLink(ctx, silent.Target, transport.LaneControl)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestStreamsCarryBytes(t *testing.T) {
	pool := transporttest.NewPool(t)
	controller := pool.NewMember(identity.RoleController, "controller-1")
	listener := controller.Server.ListenStreams(transport.LaneRaft, []identity.Role{identity.RoleController})
	controller.StartServer()
	dialled, err := pool.NewDialer(identity.RoleController, "controller-2").DialStream(t.Context(), controller.Target, transport.LaneRaft)
	require.NoError(t, err)
	_, err = dialled.Write([]byte("vote"))
	require.NoError(t, err)
	require.NoError(t, dialled.Close())
	accepted, err := listener.Accept()
	require.NoError(t, err)
	content, err := io.ReadAll(accepted)
	require.NoError(t, err)
	require.Equal(t, "vote", string(content))

	controller.StopServer()
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestGRPCAuthorizesAndRevokesCallers(t *testing.T) {
	pool := transporttest.NewPool(t)
	controller := startController(pool, nil)
	request := &pb.LogLine{Text: bytes.Repeat([]byte("x"), 6<<20)}
	call := func(dialer *transport.Dialer) (*pb.LogLine, error) {
		connection, err := dialer.GetConnection(controller.Target)
		require.NoError(t, err)
		response := &pb.LogLine{}
		return response, connection.Invoke(t.Context(), "/test.Echo/Call", request, response)
	}
	user := pool.NewDialer(identity.RoleUser, "ada")
	response, err := call(user)
	require.NoError(t, err)
	require.True(t, proto.Equal(response, &pb.LogLine{ThreadName: "ada", Text: request.Text}))

	_, err = call(pool.NewDialer(identity.RoleNode, "node-1"))
	require.Equal(t, codes.PermissionDenied, status.Code(err))

	controller.Credentials.SetRevocationCheck(func(peer identity.Identity) bool { return peer.Name == "ada" })
	controller.Server.CloseRevoked()
	waitUntil(t, "the error names the revocation", func() bool {
		_, err := call(user)
		return err != nil && bytes.Contains([]byte(err.Error()), []byte("has been revoked"))
	})
}

func TestOpenCallsDoNotBlockAnotherCallOnTheirConnection(t *testing.T) {
	const openCallCount = 5000
	pool := transporttest.NewPool(t)
	connection, err := pool.NewDialer(identity.RoleUser, "ada").GetConnection(startController(pool, nil).Target)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	for index := range openCallCount {
		_, err := connection.NewStream(ctx, &echoService.Streams[0], "/test.Echo/Stream")
		require.NoError(t, err, "call %d", index)
	}
	require.NoError(t, connection.Invoke(ctx, "/test.Echo/Call", &pb.LogLine{}, &pb.LogLine{}))
}
