package transport

import (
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
	// directDialDelay lets the grid's links come first, and congestion show before the dial.
	directDialDelay = time.Second
	// maxDialInterval is the time between two frames above which a direct link is not worth its handshake.
	maxDialInterval = 5 * time.Second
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

// GetAggregationDelay returns the most that aggregation now adds to the latency of SendUnordered.
func (m *Mesh) GetAggregationDelay() time.Duration {
	if m.IsCongested() {
		return congestedPacingPeriod + 2*aggregationPeriod
	}
	return 0
}

// IsCongested reports whether the node aggregates its frames.
func (m *Mesh) IsCongested() bool {
	return m.grid.Load() != nil && m.congestion.recordPackets(time.Since(m.startTime), 0)
}

// SendUnordered is Send for frames that may overtake each other. A small one goes through the grid
// if the node is congested, or has no link to its destination yet.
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
		urgency = urgencyAggregated
	}
	if isCongested || !hasLink {
		for _, corner := range g.listCorners(to.Name) {
			if corner == nil || m.getRoute(corner.Name).isSuspect() {
				continue
			}
			m.sendWithUrgency(corner, protocolToCorner, newForwardedFrame(to, protocol, message, urgency), urgency)
			if urgency == urgencyPrompt && r.recordForwardedFrame(now) {
				m.connectAfter(to, directDialDelay)
			}
			return
		}
	}
	m.sendWithUrgency(to, protocol, message, urgency)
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
	isBusy := now < r.busyDeadline
	r.busyDeadline = now + maxDialInterval
	return isBusy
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
		urgency = urgencyAggregated
	}
	forwardedFrameCount.Inc()
	m.sendWithUrgency(to, protocolFromCorner, frame, urgency)
}
