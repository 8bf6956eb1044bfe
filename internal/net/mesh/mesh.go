// Package mesh carries small frames between any two nodes, over a fixed number of links.
//
// Every controller runs a Router, and a large pool has dedicated ones on machines of their own.
// A node has a link to each router, and uses the first one of its
// ranking that answers, for both directions. Routers pass frames to each other over trunks. A node also
// has direct links to the backups of its event logs, and a few shortcuts, and uses the routers while one of those is down.
// So a node's links and packets do not depend on the size of the pool or on its rate of frames.
//
// Delivery is best effort. Frames to one node arrive in order unless their path changes, and callers
// retransmit what is lost. journal/message-path.md has the measurements and the alternatives.
package mesh

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
)

// Mesh is a node's end of its links. It is safe for concurrent use.
type Mesh struct {
	dialer   *transport.Dialer
	name     ids.Node
	handlers [protocolCount]func(from Sender, payload []byte)
	// tickOrigin is shared by all channels, so that their ticks wake an idle node only once.
	tickOrigin time.Time
	throttle   *throttle
	lastGroup  atomic.Pointer[frameGroup]
	// requestShortcut is nil unless shortcuts are enabled.
	requestShortcut func(to ids.Node)
	// setTrunks is nil unless this node is a dedicated router.
	setTrunks func([]transport.Target)

	mutex sync.RWMutex
	// routers is in the order of this node's ranking.
	routers          []*dialledChannel
	dedicatedRouters transport.PeerWorkers[transport.Target]
	// directLinks and shortcuts are keyed by node name.
	directLinks map[ids.Node]*directLink
	shortcuts   map[ids.Node]*shortcut
}

type directLink struct {
	dialledChannel
	cancel      context.CancelFunc
	retainCount int
}

// New returns the mesh of the node name, and registers it with server, which must not be serving yet.
func New(server *transport.Server, dialer *transport.Dialer, name ids.Node) *Mesh {
	m := &Mesh{dialer: dialer, name: name, tickOrigin: time.Now(), directLinks: map[ids.Node]*directLink{}, shortcuts: map[ids.Node]*shortcut{}}
	m.throttle, m.handlers[protocolSuspension] = newThrottle(), m.handleSuspension
	server.HandleLinks(transport.LaneShortcut, []identity.Role{identity.RoleNode}, m.serveShortcut)
	server.HandleLinks(transport.LanePeer, []identity.Role{identity.RoleNode}, func(link *transport.Link) {
		m.serveChannel(newChannel(link, m.throttle))
	})
	return m
}

// HandleFrames sets the handler of protocol, before the server serves and before any link is dialled. It runs in
// the reader goroutine of a link, concurrently with other calls, and payload is valid only during the call.
func (m *Mesh) HandleFrames(protocol Protocol, handle func(from Sender, payload []byte)) {
	m.handlers[protocol] = handle
}

func (m *Mesh) serveChannel(c *channel) {
	c.getGroup = m.getGroup
	c.serveFrames(m.tickOrigin, m.newHandler(c))
}

func (m *Mesh) newHandler(c *channel) frameHandler {
	peer := c.link.GetPeer()
	return func(header frameHeader, payload []byte) {
		from := Sender{Name: ids.Node(peer.Name), channel: c}
		if c.leadsToRouter {
			from.Name = ids.Node(header.origin)
		}
		if header.urgency == urgencyImmediate {
			from.replyUrgency = urgencyImmediate
		}
		if handle := m.handlers[header.protocol]; handle != nil {
			handle(from, payload)
		}
	}
}

// Sender is the node that a frame came from.
type Sender struct {
	Name    ids.Node
	channel *channel
	// replyUrgency is urgencyImmediate for an immediate frame, and otherwise urgencyPrompt.
	replyUrgency urgency
}

// SendReply sends message back over the link that the frame arrived on. The reply to a frame of SendImmediately does not wait either.
func (s Sender) SendReply(protocol Protocol, message transport.Message) {
	s.channel.sendMessage(frameHeader{protocol: protocol, urgency: s.replyUrgency, destination: []byte(s.Name)}, message)
}

// SendMessage encodes message and queues it for the node with the name to, whatever its incarnation.
// It never blocks and never calls a handler.
func (m *Mesh) SendMessage(to ids.Node, protocol Protocol, message transport.Message) {
	m.sendFrame(to, frameHeader{protocol: protocol, urgency: urgencyPrompt}, message)
	if protocol == ProtocolEnvelopes && m.requestShortcut != nil {
		m.requestShortcut(to)
	}
}

// SendLazily is SendMessage for a frame that may wait for other frames, for up to 200 ms on each of its links.
func (m *Mesh) SendLazily(to ids.Node, protocol Protocol, message transport.Message) {
	m.sendFrame(to, frameHeader{protocol: protocol, urgency: urgencyLazy}, message)
}

// SendImmediately is SendMessage for a frame that a stop waits for. Its packets count against the routers' budgets, but do not wait for them.
func (m *Mesh) SendImmediately(to ids.Node, protocol Protocol, message transport.Message) {
	m.sendFrame(to, frameHeader{protocol: protocol, urgency: urgencyImmediate}, message)
}

func (m *Mesh) sendFrame(to ids.Node, header frameHeader, message transport.Message) {
	if c := m.chooseChannel(to); c != nil {
		header.destination = []byte(to)
		c.sendMessage(header, message)
	} else {
		droppedFrameCount.Inc()
	}
}

// chooseChannel returns a direct link to the node if one works, and otherwise the best router's, or nil.
func (m *Mesh) chooseChannel(to ids.Node) *channel {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if direct := m.directLinks[to]; direct != nil {
		if c := direct.current.Load(); c.isWorking() {
			return c
		}
		bypassedFrameCount.Inc()
	}
	if s := m.shortcuts[to]; s != nil && len(m.shortcuts) < maxShortcutCount && s.channel.Load().isWorking() {
		s.isUsed.Store(true)
		return s.channel.Load()
	}
	return m.chooseRouterLocked()
}

func (m *Mesh) chooseRouterLocked() *channel {
	var fallback *channel
	for _, router := range m.routers {
		c := router.current.Load()
		if c.isWorking() && !c.isPeerIsolated.Load() {
			return c
		}
		if fallback == nil || c.isWorking() && !fallback.isWorking() {
			fallback = c
		}
	}
	return fallback
}

// ConnectRouter returns once there is a link to the router of target, and keeps one until ctx ends.
func (m *Mesh) ConnectRouter(ctx context.Context, target transport.Target) error {
	router := &dialledChannel{dialer: m.dialer, throttle: m.throttle, target: target, lane: transport.LaneRouter}
	if err := router.dialChannel(ctx); err != nil {
		return err
	}
	m.addRouter(router)
	go m.keepRouter(ctx, router)
	return nil
}

func (m *Mesh) addRouter(router *dialledChannel) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.routers = append(m.routers, router)
	rankRouters(m.routers, membership.HashName(m.name))
	m.updateTrunksLocked()
}

// keepRouter removes router when ctx ends.
func (m *Mesh) keepRouter(ctx context.Context, router *dialledChannel) {
	router.keepChannel(ctx, m.serveChannel)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.routers = slices.DeleteFunc(m.routers, func(other *dialledChannel) bool { return other == router })
	m.updateTrunksLocked()
}

// rankRouters puts dedicated routers before controllers, and sorts each kind by rendezvous scores for a node. The node and
// all routers compute the same order, so they agree on the node's router without exchanging any state.
func rankRouters(routers []*dialledChannel, nodeNameHash uint64) {
	computeScore := func(router *dialledChannel) uint64 {
		score := membership.NewCandidate(membership.HashName(router.target.Name)).ComputeScore(nodeNameHash) >> 1
		if router.target.Role == identity.RoleNode {
			score |= 1 << 63
		}
		return score
	}
	slices.SortFunc(routers, func(left, right *dialledChannel) int { return cmp.Compare(computeScore(right), computeScore(left)) })
}

// RetainDirectLink keeps a link to peer, which it dials in the background, until every caller has called release once.
func (m *Mesh) RetainDirectLink(peer *pb.Peer) (release func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	direct := m.directLinks[peer.Name]
	if direct == nil || direct.target.Address != peer.Address {
		ctx, cancel := context.WithCancel(context.Background())
		direct = &directLink{cancel: cancel}
		direct.dialer, direct.throttle, direct.lane = m.dialer, m.throttle, transport.LanePeer
		direct.target = transport.Target{Address: peer.Address, Role: identity.RoleNode, Name: string(peer.Name)}
		m.directLinks[peer.Name] = direct
		go direct.keepChannel(ctx, m.serveChannel)
	}
	direct.retainCount++
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if direct.retainCount--; direct.retainCount == 0 {
			direct.cancel()
			if m.directLinks[peer.Name] == direct {
				delete(m.directLinks, peer.Name)
			}
		}
	}
}
