package transport

import (
	"cmp"
	"log/slog"
	"time"

	"allstop/internal/pb"
)

// A node with many peers has one packet for each small frame, and a handshake for each peer. It
// avoids both by sending through the grid, whose few links are busy enough to aggregate frames.
// journal/grid.md has the figures.
const (
	// maxForwardedSize leaves the frames that fill their packets on the direct path.
	maxForwardedSize = 16 << 10
	// A direct link is worth its handshake once busyFrameCount frames are forwarded within busyWindow.
	busyFrameCount = 16
	busyWindow     = 2 * time.Second
)

// SetNodes passes the registered nodes, sorted by name. They must not be changed later.
func (m *Mesh) SetNodes(nodes []*pb.NodeStatus) {
	m.grid.Store(newGrid(nodes, m.self.Name))
}

// SetPacketBudget sets the packets a second above which the node aggregates frames. It has no limit before.
func (m *Mesh) SetPacketBudget(budget int) {
	m.congestion.mutex.Lock()
	defer m.congestion.mutex.Unlock()
	m.congestion.budget = budget
}

// SuspendAggregation sends the frames that wait, and holds no others for congestion during duration.
func (m *Mesh) SuspendAggregation(duration time.Duration) {
	m.suspensionEnd.Store(int64(time.Since(m.startTime) + duration))
	for _, r := range m.listRoutes() {
		r.flushDeferred()
	}
}

// getAggregatedUrgency returns urgency, or urgencyPrompt while aggregation is suspended.
func (m *Mesh) getAggregatedUrgency(urgency urgency) urgency {
	if int64(time.Since(m.startTime)) < m.suspensionEnd.Load() {
		return urgencyPrompt
	}
	return urgency
}

// isCongested reports whether the node aggregates its frames.
func (m *Mesh) isCongested() bool {
	return m.grid.Load() != nil && m.congestion.recordPackets(time.Since(m.startTime), 0)
}

// SendUnordered is SendMessage for frames that may overtake each other. A small one goes through the grid
// if the node is congested, or has no link to its destination.
func (m *Mesh) SendUnordered(to *pb.Peer, protocol Protocol, message Message) {
	m.sendUnordered(to, protocol, message, urgencyPrompt)
}

// SendLazily is SendUnordered for a frame that needs no answer. The frame goes with the next one on
// its link, or after at most MaxLazyDelay.
func (m *Mesh) SendLazily(to *pb.Peer, protocol Protocol, message Message) {
	m.sendUnordered(to, protocol, message, urgencyLazy)
}

func (m *Mesh) sendUnordered(to *pb.Peer, protocol Protocol, message Message, urgency urgency) {
	g := m.grid.Load()
	if g == nil || message.SizeVT() > maxForwardedSize {
		m.sendWithUrgency(to, protocol, message, urgency)
		return
	}
	now := time.Since(m.startTime)
	r := m.getRoute(to.Name)
	hasLink, packetCount := r.recordUnorderedFrame(now)
	isCongested := m.congestion.recordPackets(now, packetCount)
	if isCongested && urgency == urgencyPrompt {
		urgency = m.getAggregatedUrgency(urgencyAggregated)
	}
	var corner *pb.Peer
	if isCongested || !hasLink {
		corner = m.chooseCorner(g, to)
	}
	if corner == nil {
		m.sendWithUrgency(to, protocol, message, urgency)
		return
	}
	m.sendWithUrgency(corner, protocolToCorner, newForwardedFrame(to, protocol, message, urgency), urgency)
	if !isCongested && urgency == urgencyPrompt && r.recordForwardedFrame(now) {
		m.ConnectPeer(to)
	}
}

// chooseCorner returns nil if the path to to is direct. A suspect corner is better than none: its route
// finds a relay, whereas direct dials to all destinations would add to whatever has slowed the links.
func (m *Mesh) chooseCorner(g *grid, to *pb.Peer) *pb.Peer {
	corners := g.listCorners(to.Name)
	for _, corner := range corners {
		if corner != nil && !m.getRoute(corner.Name).isSuspect() {
			return corner
		}
	}
	return cmp.Or(corners[:]...)
}

func newForwardedFrame(to *pb.Peer, protocol Protocol, message Message, urgency urgency) *pb.ForwardedFrame {
	payload, _ := AppendMessage(nil, message) // A generated encoder fails only for a buffer that is too small.
	return &pb.ForwardedFrame{Remote: to, Protocol: uint32(protocol), MayWait: urgency != urgencyPrompt, Payload: payload}
}

// recordUnorderedFrame returns a packetCount of 1 for a frame that would share no packet on the
// direct path, even with aggregation. So a few busy links never amount to congestion.
func (r *route) recordUnorderedFrame(now time.Duration) (hasLink bool, packetCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now >= r.nextPacketTime {
		r.nextPacketTime, packetCount = now+aggregationPeriod, 1
	}
	return len(r.links) > 0, packetCount
}

// recordForwardedFrame reports whether the route is busy enough for a direct link.
func (r *route) recordForwardedFrame(now time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now >= r.busyWindowEnd {
		r.busyWindowEnd, r.forwardedCount = now+busyWindow, 0
	}
	r.forwardedCount++
	return r.forwardedCount >= busyFrameCount
}

// receiveForwarded handles the end of either leg. Each leg is an ordinary route, which has a relay if it fails.
func (m *Mesh) receiveForwarded(from *pb.Peer, leg Protocol, encoded []byte) {
	frame := &pb.ForwardedFrame{}
	if err := frame.UnmarshalVT(encoded); err != nil || frame.Remote == nil || frame.Remote.Name == m.self.Name || frame.Protocol >= uint32(handlerCount) {
		slog.Warn("dropping malformed forwarded frame", "peer", from.Name, "remote", frame.Remote.GetName(), "protocol", frame.Protocol, "error", err)
		return
	}
	if leg == protocolFromCorner {
		m.deliverFrame(frame.Remote, Protocol(frame.Protocol), frame.Payload)
		return
	}
	to, urgency := frame.Remote, urgencyPrompt
	if frame.Remote = from; frame.MayWait {
		urgency = m.getAggregatedUrgency(urgencyAggregated)
	}
	forwardedFrameCount.Inc()
	m.sendWithUrgency(to, protocolFromCorner, frame, urgency)
}
