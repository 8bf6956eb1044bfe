package transport

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/wakeup"
)

// pingDelay is how long a call may stay unanswered before a ping tells a slow node from a broken path.
const pingDelay = 250 * time.Millisecond

// ErrNodeDead reports that membership has declared the node dead, and that no path reaches it. A controller refuses a
// tunnel only to a node without a session, so a verdict that stems from one controller's isolation does not cause this error.
var ErrNodeDead = status.Error(codes.Unavailable, "node is dead")

var errPathChanged = errors.New("another path to the node has answered first")

// Directory is what membership knows about a pool. The results are immutable.
type Directory interface {
	// ListNodes returns all registered nodes, sorted by name.
	ListNodes() []*pb.NodeStatus
	// ListControllerAddresses returns where tunnels can be opened.
	ListControllerAddresses() []string
}

// Peers reaches nodes by name. It chooses the path, which is direct or a tunnel, and keeps one gRPC connection and
// a few streams for each node. It judges only paths: whether a node is alive is for the Directory to say.
// It is safe for concurrent use.
type Peers struct {
	dialer    *Dialer
	streams   *StreamPool
	directory Directory
	selectors sync.Map // node name -> *pathSelector
}

// NewPeers returns Peers whose connections end when dialer is closed.
func NewPeers(dialer *Dialer, directory Directory) *Peers {
	return &Peers{dialer: dialer, streams: NewStreamPool(dialer), directory: directory}
}

// findNode returns nil if name is not registered.
func (p *Peers) findNode(name string) *pb.NodeStatus {
	nodes := p.directory.ListNodes()
	index, found := slices.BinarySearchFunc(nodes, name, func(node *pb.NodeStatus, name string) int {
		return cmp.Compare(node.GetRecord().GetPeer().GetName(), name)
	})
	if !found {
		return nil
	}
	return nodes[index]
}

// getSelector returns the state of the present incarnation of the node name.
func (p *Peers) getSelector(name string) (*pathSelector, error) {
	record := p.findNode(name).GetRecord().GetPeer()
	if record == nil {
		return nil, status.Errorf(codes.Unavailable, "the pool view has no node %q", name)
	}
	direct := Target{Address: record.Address, Role: identity.RoleNode, Name: name}
	for {
		found, isKnown := p.selectors.Load(name)
		if known, _ := found.(*pathSelector); isKnown && known.incarnation == record.Incarnation && known.direct == direct {
			return known, nil
		}
		p.selectors.CompareAndDelete(name, found)
		p.selectors.LoadOrStore(name, &pathSelector{peers: p, incarnation: record.Incarnation, direct: direct, path: direct})
	}
}

// IsResponsive reports whether a path to the node name is expected to work: none has failed lately, or one has answered since.
func (p *Peers) IsResponsive(name string) bool {
	found, isKnown := p.selectors.Load(name)
	return !isKnown || found.(*pathSelector).isResponsive()
}

// IsDead reports whether membership has declared the node name dead, and it has not answered within refutationLifetime since.
func (p *Peers) IsDead(name string) bool {
	selector, err := p.getSelector(name)
	return err != nil || selector.isDeclaredDead() && !selector.hasRefutedVerdict()
}

// HasStream reports whether a stream to the node name is open.
func (p *Peers) HasStream(name string) bool {
	selector, err := p.getSelector(name)
	return err == nil && p.streams.IsConnected(selector.getPath())
}

// NodeCall is an idempotent gRPC call.
type NodeCall[Response any] = func(ctx context.Context, connection grpc.ClientConnInterface) (Response, error)

// CallNode runs call on the node name. If its path fails or is silent while another one answers, it cancels the call
// and repeats it there. A node that is only slow causes no second call. The error is ErrNodeDead or that of call.
func CallNode[Response any](ctx context.Context, p *Peers, name string, call NodeCall[Response]) (response Response, err error) {
	for {
		selector, err := p.getSelector(name)
		if err != nil {
			return response, err
		}
		path := selector.getPath()
		callContext, cancel := context.WithCancelCause(ctx)
		watcher := time.AfterFunc(pingDelay, func() { cancel(selector.watchPath(callContext, path)) })
		response, err = callTarget(callContext, p.dialer, path, call)
		watcher.Stop()
		cause := context.Cause(callContext)
		cancel(nil)
		switch {
		case ctx.Err() != nil && err != nil:
			return response, ctx.Err()
		case err == nil || cause == nil && !isPathFailure(err):
			selector.recordCall(path)
			return response, err
		case cause == nil:
			cause = selector.checkPath(ctx, path)
		}
		if !errors.Is(cause, errPathChanged) {
			return response, cmp.Or(cause, err)
		}
	}
}

func callTarget[Response any](ctx context.Context, dialer *Dialer, target Target, call NodeCall[Response]) (response Response, err error) {
	connection, err := dialer.GetConnection(target)
	if err != nil {
		return response, status.Error(codes.Unavailable, err.Error())
	}
	return call(ctx, connection)
}

func isPathFailure(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.Canceled || code == codes.DeadlineExceeded
}

// watchPath checks path until ctx ends, or until a call on it must end.
func (s *pathSelector) watchPath(ctx context.Context, path Target) error {
	for {
		if err := s.checkPath(ctx, path); err != nil || !wakeup.SleepFor(ctx, pingTimeout) {
			return err
		}
	}
}

// CallStream is StreamPool.CallPeer for the node name. It makes one attempt, and a failure lets the next call find
// another path. The caller detects silence, and then cancels ctx with a cause of its own.
func (p *Peers) CallStream(ctx context.Context, name string, request Message, receive func(*Stream) error) error {
	selector, err := p.getSelector(name)
	if err != nil {
		return err
	}
	path := selector.waitForPath(ctx)
	switch err = p.streams.CallPeer(ctx, path, request, receive); {
	case err == nil:
		selector.recordCall(path)
	case !errors.Is(context.Cause(ctx), context.Canceled):
		selector.recordFailure(path)
		selector.startProbe(path)
	}
	return err
}

// RegisterService makes a node's server answer pings. It must be called before ServeConnections.
func (p *Peers) RegisterService(server *Server) {
	pb.RegisterPeerServiceServer(server.GetRegistrar(), &peerService{peers: p})
}

// PingDirectly pings the node name without a tunnel. With callsBack, the error has the code ABORTED if that node cannot dial this one.
func (p *Peers) PingDirectly(ctx context.Context, name string, callsBack bool) error {
	selector, err := p.getSelector(name)
	if err != nil {
		return err
	}
	return p.dialer.sendPing(ctx, selector.direct, callsBack)
}

func (d *Dialer) sendPing(ctx context.Context, target Target, callsBack bool) error {
	_, err := callTarget(ctx, d, target, func(ctx context.Context, connection grpc.ClientConnInterface) (*pb.Empty, error) {
		return pb.NewPeerServiceClient(connection).Ping(ctx, &pb.PingRequest{CallsBack: callsBack})
	})
	return err
}

type peerService struct {
	pb.UnimplementedPeerServiceServer
	peers *Peers
}

func (s *peerService) Ping(ctx context.Context, request *pb.PingRequest) (*pb.Empty, error) {
	caller, err := RequireRole(ctx, identity.RoleNode, identity.RoleController)
	if err != nil || !request.GetCallsBack() {
		return &pb.Empty{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	if err := s.peers.PingDirectly(ctx, caller.Name, false); err != nil {
		return nil, status.Errorf(codes.Aborted, "dial %s: %v", caller.Name, err)
	}
	return &pb.Empty{}, nil
}
