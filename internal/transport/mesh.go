package transport

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"allstop/internal/identity"
	"allstop/internal/pb"
)

const (
	// The dials of ConnectPeer must leave CPU for real traffic. At most maxEarlyDialCount are in progress,
	// or have started within earlyDialInterval.
	maxEarlyDialCount = 2
	earlyDialInterval = 50 * time.Millisecond
	// earlyDialDelay is the time that ConnectPeer gives a node with a lower name to dial first.
	earlyDialDelay = time.Second
)

// Mesh exchanges best-effort frames between nodes, over persistent links that it dials on demand
// and uses in both directions. Frames to one node arrive in order unless the path fails or
// changes; callers retransmit what is lost.
//
// An idle link carries no traffic. Failure detection is driven by sends: see route.
type Mesh struct {
	dialer         *Dialer
	self           *pb.Peer
	listRelays     func() []*pb.Peer
	handlers       [handlerCount]func(from *pb.Peer, frame []byte)
	earlyDialSlots chan struct{}
	ctx            context.Context
	cancel         context.CancelFunc
	startTime      time.Time
	grid           atomic.Pointer[grid] // Nil in a small pool.
	congestion     congestionMeter
	suspensionEnd  atomic.Int64 // Of SuspendAggregation, in nanoseconds since startTime.

	mutex  sync.RWMutex
	routes map[string]*route // By node name; never removed.
}

// NewMesh returns the mesh of the node self, and registers it with server, which must not be serving
// yet. listRelays returns the live nodes; it is called with no lock held, and its result is not changed.
func NewMesh(server *Server, dialer *Dialer, self *pb.Peer, listRelays func() []*pb.Peer) *Mesh {
	m := &Mesh{
		dialer:         dialer,
		self:           self,
		listRelays:     listRelays,
		earlyDialSlots: make(chan struct{}, maxEarlyDialCount),
		routes:         map[string]*route{},
		startTime:      time.Now(),
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	server.meshDialer = dialer
	server.HandleLinks(LanePeer, []identity.Role{identity.RoleNode}, func(link *Link) {
		peer, err := m.exchangePeers(link)
		if err != nil {
			slog.Debug("mesh link failed", "peer", link.GetPeer().Name, "error", err)
			return
		}
		r := m.getRoute(peer.Name)
		r.addLink(link, peer)
		m.readLink(r, link, peer)
	})
	return m
}

// HandleFrames sets the handler of protocol, before the server serves. It runs in the reader goroutine of
// a link, concurrently with other calls. frame is valid during the call; from must not be changed.
func (m *Mesh) HandleFrames(protocol Protocol, handle func(from *pb.Peer, frame []byte)) {
	m.handlers[protocol] = handle
}

// SendMessage encodes message and queues it for the node with the name of to, whatever its incarnation.
// It never blocks and never calls a handler. to must not be this node, nor be changed later.
func (m *Mesh) SendMessage(to *pb.Peer, protocol Protocol, message Message) {
	m.sendWithUrgency(to, protocol, message, urgencyPrompt)
}

func (m *Mesh) sendWithUrgency(to *pb.Peer, protocol Protocol, message Message, urgency urgency) {
	if relay := m.getRoute(to.Name).sendOrGetRelay(to, protocol, message, urgency); relay != nil {
		m.sendThroughRelay(relay, to, protocol, message)
	}
}

func (m *Mesh) sendThroughRelay(relay, to *pb.Peer, protocol Protocol, message Message) {
	m.getRoute(relay.Name).sendDirect(relay, meshFrame{hop: hopToRelay, protocol: protocol, remote: to}, message)
}

// ConnectPeer dials to in the background, unless there is a link already. It never blocks.
func (m *Mesh) ConnectPeer(to *pb.Peer) {
	r := m.getRoute(to.Name)
	if !r.beginEarlyDial(to) {
		return
	}
	var delay time.Duration
	if to.Name < m.self.Name {
		delay = earlyDialDelay
	}
	time.AfterFunc(delay, func() {
		m.earlyDialSlots <- struct{}{}
		defer func() { <-m.earlyDialSlots }()
		if nextDialTime := time.Now().Add(earlyDialInterval); r.finishEarlyDial() {
			time.Sleep(time.Until(nextDialTime))
		}
	})
}

// Close closes all links. A handler that is running may still finish afterwards.
func (m *Mesh) Close() {
	m.cancel()
	for _, r := range m.listRoutes() {
		r.close()
	}
}

func (m *Mesh) listRoutes() []*route {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.Collect(maps.Values(m.routes))
}

func (m *Mesh) findRoute(name string) *route {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.routes[name]
}

func (m *Mesh) getRoute(name string) *route {
	if r := m.findRoute(name); r != nil {
		return r
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.routes[name] == nil {
		m.routes[name] = newRoute(m)
	}
	return m.routes[name]
}

// dialPeer returns a new link to the node with the name and address of to, and that node's own Peer.
func (m *Mesh) dialPeer(to *pb.Peer) (*Link, *pb.Peer, error) {
	link, err := m.dialer.DialLink(m.ctx, Target{Address: to.Address, Role: identity.RoleNode, Name: to.Name}, LanePeer)
	if err != nil {
		return nil, nil, err
	}
	peer, err := m.exchangePeers(link)
	return link, peer, err
}

// exchangePeers sends and receives the first frame of link, and closes it after an error.
func (m *Mesh) exchangePeers(link *Link) (*pb.Peer, error) {
	timeout := time.AfterFunc(handshakeTimeout, link.Close)
	defer timeout.Stop()
	link.SendMessage(m.self)
	peer := &pb.Peer{}
	err := link.ReceiveMessage(peer)
	if err == nil && peer.Name != link.GetPeer().Name {
		err = fmt.Errorf("%s claims the name %q", link.GetPeer(), peer.Name)
	}
	if err != nil {
		link.Close()
		return nil, err
	}
	return peer, nil
}

func (m *Mesh) readLink(r *route, link *Link, peer *pb.Peer) {
	defer r.removeLink(link)
	for {
		encoded, err := link.ReceiveFrame()
		if err != nil || m.ctx.Err() != nil {
			return
		}
		frame, payload, err := parseMeshFrame(encoded)
		if err != nil {
			slog.Warn("closing mesh link", "peer", peer.Name, "error", err)
			return
		}
		r.recordArrival(link, &frame)
		switch frame.hop {
		case hopDirect:
			m.deliverFrame(peer, frame.protocol, payload)
		case hopToRelay:
			// A relay uses only its direct path, so a frame cannot loop.
			forwarded := meshFrame{hop: hopFromRelay, protocol: frame.protocol, remote: peer}
			m.getRoute(frame.remote.Name).sendDirect(frame.remote, forwarded, RawMessage(payload))
		case hopFromRelay:
			m.receiveRelayed(peer, frame.remote, frame.protocol, payload)
		}
	}
}

func (m *Mesh) receiveRelayed(relay, origin *pb.Peer, protocol Protocol, payload []byte) {
	switch protocol {
	case protocolPing:
		m.sendThroughRelay(relay, origin, protocolPong, RawMessage(nil))
		// The origin suspects the direct path, so the opposite direction has probably failed too.
		m.getRoute(origin.Name).checkDirectPath(origin)
	case protocolPong:
		for _, queued := range m.getRoute(origin.Name).confirmRelay(relay) {
			m.sendThroughRelay(relay, origin, queued.frame.protocol, queued.payload)
		}
	default:
		m.deliverFrame(origin, protocol, payload)
	}
}

func (m *Mesh) deliverFrame(from *pb.Peer, protocol Protocol, payload []byte) {
	switch {
	case protocol == protocolToCorner || protocol == protocolFromCorner:
		m.receiveForwarded(from, protocol, payload)
	case protocol < handlerCount && m.handlers[protocol] != nil:
		m.handlers[protocol](from, payload)
	}
}

// probeRelays pings to through a few random nodes. Of each probe's candidates, all but one are
// nodes with a working link if there are any, so that an overloaded pool gets few more handshakes.
func (m *Mesh) probeRelays(to *pb.Peer) {
	var linked, others []*pb.Peer
	relays := m.listRelays()
	if !slices.ContainsFunc(relays, func(live *pb.Peer) bool { return live.Name == to.Name }) {
		// The controllers do not hear the node either.
		return
	}
	for _, index := range rand.Perm(len(relays)) {
		relay := relays[index]
		if relay.Name == to.Name || relay.Name == m.self.Name {
			continue
		}
		if r := m.findRoute(relay.Name); r != nil && len(linked) < relayCandidateCount-1 && r.hasWorkingLink() {
			linked = append(linked, relay)
		} else {
			others = append(others, relay)
		}
	}
	candidates := slices.Concat(linked, others)
	for _, relay := range candidates[:min(len(candidates), relayCandidateCount)] {
		m.sendThroughRelay(relay, to, protocolPing, RawMessage(nil))
	}
}
