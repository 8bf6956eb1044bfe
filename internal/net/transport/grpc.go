package transport

import (
	"context"
	"math"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/net/identity"
)

const (
	// grpcKeepAliveInterval is the shortest that gRPC allows. Only connections with open calls ping.
	grpcKeepAliveInterval = 10 * time.Second
	grpcKeepAliveTimeout  = 5 * time.Second
	// grpcClientProbeInterval is how long a server waits before it pings a silent client.
	grpcClientProbeInterval = 30 * time.Second
	grpcIdleTimeout         = 2 * time.Minute
	// maxResponseSize is the largest that gRPC allows. Package pages divides the responses that could exceed it.
	maxResponseSize = math.MaxInt32
	// Fixed flow control windows need no bandwidth probe, which costs a ping for each response.
	// They fill 3 Gbit/s at a round trip of 10 ms.
	grpcStreamWindowSize     = 4 << 20
	grpcConnectionWindowSize = 16 << 20
)

// RequestStampKey is the metadata key of an encoded pb.RequestStamp.
const RequestStampKey = "allstop-stamp-bin"

// PoolIDKey is the key of the hexadecimal pool id in the trailer of LocateBuild.
const PoolIDKey = "allstop-pool-id"

// RequireRole returns the identity of the caller of a gRPC handler, or a PERMISSION_DENIED error
// unless it has one of roles.
func RequireRole(ctx context.Context, roles ...identity.Role) (identity.Identity, error) {
	var caller callerInfo
	if remote, found := peer.FromContext(ctx); found {
		caller, _ = remote.AuthInfo.(callerInfo)
	}
	if !slices.Contains(roles, caller.identity.Role) {
		return identity.Identity{}, status.Errorf(codes.PermissionDenied, "%s may not call this method, which requires one of the roles %v", caller.identity, roles)
	}
	return caller.identity, nil
}

// GetServerIdentity returns the verified identity of server, which the option grpc.Peer has set in a successful call.
func GetServerIdentity(server *peer.Peer) identity.Identity {
	return server.AuthInfo.(callerInfo).identity
}

// newGRPCServer sets no limit on the concurrent calls of a connection. A handler such as Regenerate waits for nested
// calls and pings on the same connection, so any limit would deadlock once the waiting calls reach it.
func newGRPCServer() *grpc.Server {
	return grpc.NewServer(
		grpc.Creds(admittedCredentials{insecure.NewCredentials()}),
		grpc.ForceServerCodecV2(messageCodec{}),
		grpc.MaxRecvMsgSize(MaxFrameSize),
		grpc.MaxSendMsgSize(maxResponseSize),
		grpc.StaticStreamWindowSize(grpcStreamWindowSize),
		grpc.StaticConnWindowSize(grpcConnectionWindowSize),
		grpc.ReadBufferSize(0), // A tls.Conn buffers already.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: grpcClientProbeInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: grpcKeepAliveInterval / 2, PermitWithoutStream: true}),
	)
}

// newGRPCClient returns a client whose connections come from dial, which authenticates and encrypts them.
func newGRPCClient(address string, dial func(context.Context, string) (net.Conn, error)) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(admittedCredentials{insecure.NewCredentials()}),
		grpc.WithDefaultCallOptions(
			grpc.ForceCodecV2(messageCodec{}),
			grpc.MaxCallRecvMsgSize(maxResponseSize),
			grpc.MaxCallSendMsgSize(MaxFrameSize),
		),
		grpc.WithStaticStreamWindowSize(grpcStreamWindowSize),
		grpc.WithStaticConnWindowSize(grpcConnectionWindowSize),
		grpc.WithReadBufferSize(0),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: handshakeTimeout,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: grpcKeepAliveInterval, Timeout: grpcKeepAliveTimeout}),
		grpc.WithIdleTimeout(grpcIdleTimeout),
	)
}

// admittedCredentials gives gRPC the identity that the Server has already verified.
type admittedCredentials struct {
	credentials.TransportCredentials
}

func (admittedCredentials) ServerHandshake(c net.Conn) (net.Conn, credentials.AuthInfo, error) {
	observed := &observedConnection{Conn: c}
	return observed, callerInfo{identity: c.(*connection).peer, connection: observed}, nil
}

func (c admittedCredentials) ClientHandshake(_ context.Context, _ string, stream net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return c.ServerHandshake(stream)
}

func (c admittedCredentials) Clone() credentials.TransportCredentials { return c }

type callerInfo struct {
	identity   identity.Identity
	connection *observedConnection
}

func (callerInfo) AuthType() string { return "allstop" }

// messageCodec encodes into pooled buffers with the methods that vtprotobuf generates for the services in buf.gen.yaml.
// The protobuf runtime encodes the messages of the other services.
type messageCodec struct{}

func (messageCodec) Name() string { return "proto" }

func (messageCodec) Marshal(value any) (mem.BufferSlice, error) {
	message, isMessage := value.(Message)
	if !isMessage {
		encoded, err := proto.Marshal(value.(proto.Message))
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	buffer := codecBuffers.Get(message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(*buffer); err != nil {
		codecBuffers.Put(buffer)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(buffer, &codecBuffers)}, nil
}

func (messageCodec) Unmarshal(data mem.BufferSlice, value any) error {
	buffer := data.MaterializeToBuffer(&codecBuffers)
	defer buffer.Free()
	if message, isDecodable := value.(DecodableMessage); isDecodable {
		return message.UnmarshalVT(buffer.ReadOnlyData())
	}
	return proto.Unmarshal(buffer.ReadOnlyData(), value.(proto.Message))
}
