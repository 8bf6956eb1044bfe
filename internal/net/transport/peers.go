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

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
)

// pingDelay is how long a call may stay unanswered before a ping tells a slow node from a broken path.
const pingDelay = 250 * time.Millisecond

// pingPaddingSize exceeds the usual MTU, so that a direct ping fails on a path that carries only small packets.
const pingPaddingSize = 2 << 10

// ErrNodeDead reports that membership has declared the node dead, and that no path reaches it. A controller refuses a
// tunnel only to a node without a session, so a health state that stems from one controller's isolation does not cause this error.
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
// a few streams for each node. It tracks only the state of paths: whether a node is alive is for the Directory to say.
// It is safe for concurrent use.
type Peers struct {
	pb.UnimplementedPeerServiceServer
	dialer    *Dialer
	streams   *StreamPool
	directory Directory

	mutex     sync.Mutex
	selectors map[ids.Node]*pathSelector
}

// NewPeers returns Peers whose connections end when dialer is closed.
func NewPeers(dialer *Dialer, directory Directory) *Peers {
	return &Peers{dialer: dialer, streams: NewStreamPool(dialer), directory: directory, selectors: map[ids.Node]*pathSelector{}}
}

// getSelector returns the selector for the present state of the node name.
func (p *Peers) getSelector(name ids.Node) (*pathSelector, error) {
	nodes := p.directory.ListNodes()
	index, found := slices.BinarySearchFunc(nodes, name, func(node *pb.NodeStatus, name ids.Node) int {
		return cmp.Compare(node.GetRecord().GetPeer().GetName(), name)
	})
	if !found {
		return nil, status.Errorf(codes.Unavailable, "the pool view has no node %q", name)
	}
	record := nodes[index].Record.Peer
	state := nodeState{Target{Address: record.Address, Role: identity.RoleNode, Name: string(name)}, record.Incarnation, nodes[index].Health == pb.NodeHealth_NODE_HEALTH_DEAD}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if known := p.selectors[name]; known == nil || known.nodeState != state {
		p.selectors[name] = &pathSelector{nodeState: state, peers: p, path: state.direct}
	}
	return p.selectors[name], nil
}

// PathStatus describes the path to one node. A node that the Directory does not list is dead.
type PathStatus struct {
	// IsResponsive is false for a while after the path has failed, unless the node answers.
	IsResponsive bool
	// IsDead reports whether the Directory lists the node as dead and the node has not answered recently.
	IsDead    bool
	HasStream bool
}

// GetStatus sends nothing.
func (p *Peers) GetStatus(name ids.Node) PathStatus {
	selector, err := p.getSelector(name)
	if err != nil {
		return PathStatus{IsDead: true}
	}
	path, isResponsive := selector.getPath()
	return PathStatus{isResponsive, selector.isDead(), p.streams.IsConnected(path)}
}

// NodeCall is an idempotent gRPC call.
type NodeCall[Response any] = func(ctx context.Context, connection grpc.ClientConnInterface) (Response, error)

// CallNode runs call on the node name. If its path fails or is silent while another one answers, it cancels the call
// and repeats it there. A node that is only slow causes no second call. The error is ErrNodeDead or that of call.
func CallNode[Response any](ctx context.Context, p *Peers, name ids.Node, call NodeCall[Response]) (response Response, err error) {
	for {
		selector, err := p.getSelector(name)
		if err != nil {
			return response, err
		}
		path, _ := selector.getPath()
		callContext, cancel := context.WithCancelCause(ctx)
		watcher := time.AfterFunc(pingDelay, func() {
			for callContext.Err() == nil {
				if err := selector.checkPath(callContext, path, false); err != nil || !wakeup.SleepFor(callContext, pingTimeout) {
					cancel(err)
				}
			}
		})
		response, err = callTarget(callContext, p.dialer, path, call)
		watcher.Stop()
		cause := context.Cause(callContext)
		cancel(nil)
		switch code := status.Code(err); {
		case ctx.Err() != nil && err != nil:
			return response, ctx.Err()
		case err == nil || cause == nil && code != codes.Unavailable && code != codes.Canceled && code != codes.DeadlineExceeded:
			selector.recordAnswer(path, path, true)
			return response, err
		case cause == nil:
			cause = selector.checkPath(ctx, path, false)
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

// CallStream is StreamPool.CallPeer for the node name. It makes one attempt, and a failure lets the next call find
// another path. The caller detects silence, and then cancels ctx with a cause of its own.
func (p *Peers) CallStream(ctx context.Context, name ids.Node, request Message, receive func(*Stream) error) error {
	selector, err := p.getSelector(name)
	if err != nil {
		return err
	}
	path, isResponsive := selector.getPath()
	if !isResponsive && errors.Is(selector.checkPath(ctx, path, false), errPathChanged) {
		path, _ = selector.getPath()
	}
	hadFailed := selector.hasStreamFailed.Load()
	switch err = p.streams.CallPeer(ctx, path, request, receive); {
	case err == nil:
		selector.hasStreamFailed.Store(false)
		selector.recordAnswer(path, path, true)
	case !errors.Is(context.Cause(ctx), context.Canceled):
		selector.hasStreamFailed.Store(true)
		// A path can answer pings on its open connection, and yet accept no new one, or drop large packets.
		if selector.recordFailure(path); hadFailed {
			go func() { _ = selector.checkPath(context.Background(), path, true) }() // The next call finds its choice.
		}
	}
	return err
}

// PingDirectly pings the node name without a tunnel. With callsBack, the error has the code ABORTED if that node cannot dial this one.
func (p *Peers) PingDirectly(ctx context.Context, name ids.Node, callsBack bool) error {
	selector, err := p.getSelector(name)
	if err != nil {
		return err
	}
	return p.dialer.sendPingRequest(ctx, selector.direct, &pb.PingRequest{CallsBack: callsBack, Padding: make([]byte, pingPaddingSize)})
}

func (d *Dialer) sendPing(ctx context.Context, target Target) error {
	return d.sendPingRequest(ctx, target, &pb.PingRequest{})
}

func (d *Dialer) sendPingRequest(ctx context.Context, target Target, request *pb.PingRequest) error {
	_, err := callTarget(ctx, d, target, func(ctx context.Context, connection grpc.ClientConnInterface) (*pb.Empty, error) {
		return pb.NewPeerServiceClient(connection).Ping(ctx, request)
	})
	return err
}

// Ping implements pb.PeerServiceServer, which every node registers.
func (p *Peers) Ping(ctx context.Context, request *pb.PingRequest) (*pb.Empty, error) {
	caller, err := RequireRole(ctx, identity.RoleNode, identity.RoleController)
	if err != nil || !request.GetCallsBack() {
		return &pb.Empty{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	if err := p.PingDirectly(ctx, ids.Node(caller.Name), false); err != nil {
		return nil, status.Errorf(codes.Aborted, "dial %s: %v", caller.Name, err)
	}
	return &pb.Empty{}, nil
}
