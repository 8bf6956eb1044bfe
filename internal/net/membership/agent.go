package membership

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/monotonic"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// AgentConfig describes a node to its controllers.
type AgentConfig struct {
	Self *pb.NodeRecord
	// Controllers holds the addresses to dial in addition to those of the pool view.
	Controllers []string
	Dialer      *transport.Dialer
	// Credentials receives the pool's revocation check.
	Credentials *identity.Credentials
	// ConnectRouter runs once a controller has accepted the hello, and keeps a link to that controller's router until ctx ends.
	ConnectRouter func(ctx context.Context, target transport.Target) error
	// GetLoad is called for every heartbeat, and must not block.
	GetLoad func() *pb.NodeLoad
	// HandleShares, unless it is nil, gets the shares in each heartbeat of a controller that has a quorum. It must not block.
	HandleShares func(shares *pb.PoolShares)
	// HandleFrame gets the frames of one link and build in order, and all others concurrently. It may keep the frame.
	HandleFrame func(session *Session, frame *pb.ControllerFrame)
	// HandleViewChange runs after the pool view has changed.
	HandleViewChange func()
	// DisconnectDedicatedRouters, unless it is nil, runs when the agent is refused as a duplicate and follows no view. It must not block.
	DisconnectDedicatedRouters func()
}

// Agent keeps a node's sessions with all controllers, and its copy of the pool view.
type Agent struct {
	config    AgentConfig
	startTime time.Time
	// view is always a full view. It is replaced under mu.
	view atomic.Pointer[pb.PoolView]
	// commandIndex is the highest one that recordCommandIndex has accepted.
	commandIndex     atomic.Uint64
	addressesChanged wakeup.Signal
	// refusal is why this agent and a controller last refused each other, if they have since the last full view.
	refusal atomic.Pointer[error]

	mu sync.Mutex
	// sessions is indexed by controller name.
	sessions map[string]*Session
	// source is the session whose view the agent follows, if any.
	source *Session
	// hasFullView is set once source has sent the full view that its deltas build on.
	hasFullView bool
}

// NewAgent returns an agent with an empty view, and installs its revocation check.
func NewAgent(config AgentConfig) *Agent {
	a := &Agent{config: config, startTime: time.Now(), addressesChanged: wakeup.NewSignal(), sessions: map[string]*Session{}}
	a.view.Store(&pb.PoolView{})
	config.Credentials.SetRevocationCheck(func(peer identity.Identity) bool {
		return IsRevoked(a.view.Load().Revocations, peer)
	})
	return a
}

// ListNodes returns all registered nodes, sorted by name and without loads. It is empty until the
// first view arrives. The caller must not mutate the result.
func (a *Agent) ListNodes() []*pb.NodeStatus {
	return a.view.Load().Nodes
}

// HasBuildEnded reports whether Raft has confirmed that the build ended.
func (a *Agent) HasBuildEnded(build ids.Build) bool {
	return hasBuildEnded(a.view.Load(), build)
}

// IsPinExpired reports whether Raft has confirmed that the build ended and its retention has passed.
func (a *Agent) IsPinExpired(build ids.Build) bool {
	return isPinExpired(a.view.Load(), build)
}

// CheckHealth returns an error unless the agent follows the view of a controller that has a quorum.
func (a *Agent) CheckHealth() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if refusal := a.refusal.Load(); !a.hasFullView && refusal != nil {
		return *refusal
	}
	if !a.hasFullView {
		return errors.New("no session with a controller that has a quorum")
	}
	return nil
}

// CheckRegistration is CheckHealth, but also requires that Raft has the incarnation self.
func (a *Agent) CheckRegistration(self *pb.Peer) error {
	isRegistered := func(node *pb.NodeStatus) bool { return node.Record.Peer.EqualVT(self) && !node.AwaitsRegistration }
	if err := a.CheckHealth(); err != nil || slices.ContainsFunc(a.ListNodes(), isRegistered) {
		return err
	}
	return errors.New("the controllers have not registered this node; `allstop nodes` says why a router waits")
}

// MaintainSessions keeps the sessions until ctx ends. No handler runs after it has returned.
func (a *Agent) MaintainSessions(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { runTicker(ctx, heartbeatInterval, a.tickSessions) })
	var workers transport.PeerWorkers[string]
	defer workers.WaitForWorkers()
	for {
		workers.SetPeers(ctx, slices.Concat(a.config.Controllers, a.view.Load().ControllerAddresses), a.keepSession)
		select {
		case <-ctx.Done():
			return
		case <-a.addressesChanged:
		}
	}
}

func newSessionRedialer(address string) transport.Redialer {
	reportOutage := func(err error) { slog.Warn("no session with controller", "address", address, "error", err) }
	return transport.Redialer{MinDelay: 10 * time.Millisecond, MaxDelay: 500 * time.Millisecond, ReportOutage: reportOutage}
}

// keepSession starts one session after another with the controller at address, until ctx ends.
func (a *Agent) keepSession(ctx context.Context, address string) {
	redialer := newSessionRedialer(address)
	redialer.KeepConnected(ctx, func() (hasLasted bool, err error) {
		startTime := time.Now()
		err = a.runSession(ctx, address)
		if hasLasted = time.Since(startTime) > 2*handshakeTimeout; hasLasted && ctx.Err() == nil {
			redialer.ReportOutage(err)
		}
		return hasLasted, err
	})
}

// addSession records session, unless its controller has one already, which it then returns.
func (a *Agent) addSession(session *Session) (existing *Session) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if existing = a.sessions[session.controller]; existing == nil {
		a.sessions[session.controller] = session
	}
	return existing
}

func (a *Agent) removeSession(session *Session) {
	a.setReady(session, false)
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.sessions, session.controller)
	close(session.removed)
}

func (a *Agent) buildHeartbeat() *pb.NodeSessionFrame {
	return &pb.NodeSessionFrame{Kind: &pb.NodeSessionFrame_Heartbeat{Heartbeat: a.config.GetLoad()}, SendTimeNs: monotonic.GetTimestampNs(time.Now())}
}

func (a *Agent) tickSessions(elapsed time.Duration) {
	heartbeat := a.buildHeartbeat()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, session := range a.sessions {
		session.handleTick(elapsed, heartbeat)
	}
}

// setReady records whether the session's controller has a quorum, and keeps the view's source on one that has.
func (a *Agent) setReady(session *Session, ready bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	session.ready = ready
	if a.source != nil {
		if a.source.ready {
			return
		}
		a.source.sendSubscription(&pb.ViewSubscription{})
		a.source, a.hasFullView = nil, false
	}
	for _, candidate := range a.sessions {
		if candidate.ready {
			a.source = candidate
			candidate.sendSubscription(&pb.ViewSubscription{Enabled: true, MinimumIndex: a.view.Load().Index})
			return
		}
	}
}

// acceptView installs a view or delta that session has received, and reports whether it did.
func (a *Agent) acceptView(session *Session, view *pb.PoolView) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	previous := a.view.Load()
	if session != a.source || view.Index < previous.Index || view.Delta && !a.hasFullView {
		return false
	}
	if view.Delta {
		view = applyDelta(previous, view)
	} else if err := a.checkControllerHistory(getViewHistory(view)); err != nil {
		session.cancel(err)
		return false
	} else {
		a.refusal.Store(nil)
	}
	a.view.Store(view)
	a.hasFullView = true
	if !slices.Equal(previous.ControllerAddresses, view.ControllerAddresses) {
		a.addressesChanged.NotifyReceiver()
	}
	return true
}
