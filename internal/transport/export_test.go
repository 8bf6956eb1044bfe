package transport

import (
	"cmp"
	"context"
	"net"
	"time"

	"allstop/internal/pb"
)

// WrapSockets passes every TCP connection of the dialer through wrap.
func (d *Dialer) WrapSockets(wrap func(address string, socket net.Conn) (net.Conn, error)) {
	dial := d.dialSocket
	d.dialSocket = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return wrap(address, socket)
	}
}

// DialVersion attempts a control link with another protocol version.
func (d *Dialer) DialVersion(ctx context.Context, target Target, version int) error {
	_, err := d.dialProtocol(ctx, target, formatProtocol(version, LaneControl.String()))
	return err
}

// RouteState describes the path to one node.
type RouteState struct {
	LinkCount              int
	IsMonitored, IsRelayed bool
	IsSuspect              bool
	SentSequence           uint64
	BufferedSize           int
}

// GetRouteState returns the state of the path to the node name.
func (m *Mesh) GetRouteState(name string) RouteState {
	r := m.getRoute(name)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := RouteState{
		LinkCount:    len(r.links),
		IsMonitored:  r.monitor != nil,
		IsRelayed:    r.monitor != nil && r.monitor.relay != nil,
		IsSuspect:    r.isSuspectLocked(),
		SentSequence: r.sentSequence,
		BufferedSize: r.queueSize,
	}
	for _, link := range r.links {
		state.BufferedSize += link.getBacklogSize()
	}
	return state
}

// RecordPackets counts packets against the budget.
func (m *Mesh) RecordPackets(packetCount int) {
	m.congestion.recordPackets(time.Since(m.startTime), packetCount)
}

// NewCornerFinder returns a function that finds the first corner from selfName to a node, or nil.
func NewCornerFinder(nodes []*pb.NodeStatus, selfName string) func(name string) *pb.Peer {
	g := newGrid(nodes, selfName)
	return func(name string) *pb.Peer {
		corners := g.listCorners(name)
		return cmp.Or(corners[:]...)
	}
}

// NewCongestionMeter returns the recordPackets method of a new meter.
func NewCongestionMeter(budget int) func(now time.Duration, packetCount int) bool {
	return (&congestionMeter{budget: budget}).recordPackets
}
