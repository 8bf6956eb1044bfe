package mesh

import (
	"context"
	"runtime"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// ListDedicatedRouters returns those of nodes that only route. It includes dead ones, so that
// rankings do not depend on health states, which differ between controllers.
func ListDedicatedRouters(nodes []*pb.NodeStatus) (targets []transport.Target) {
	for _, node := range nodes {
		if peer := node.Record.Peer; node.Record.Router {
			targets = append(targets, transport.Target{Address: peer.Address, Role: identity.RoleNode, Name: string(peer.Name)})
		}
	}
	return targets
}

// SetDedicatedRouters keeps a link to each of targets, until the next call or the end of ctx.
func (m *Mesh) SetDedicatedRouters(ctx context.Context, targets []transport.Target) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.dedicatedRouters.SetPeers(ctx, targets, func(ctx context.Context, target transport.Target) {
		if ids.Node(target.Name) != m.name {
			router := &dialledChannel{dialer: m.dialer, throttle: m.throttle, target: target, lane: transport.LaneRouter}
			m.addRouter(router)
			m.keepRouter(ctx, router)
		}
	})
}

// StartRouter makes this node a dedicated router until ctx ends. server must not be serving yet.
func (m *Mesh) StartRouter(ctx context.Context, server *transport.Server) {
	router := NewRouter(server, m.dialer, m.name, DefaultPacketBudget*runtime.NumCPU())
	m.setTrunks = func(targets []transport.Target) { router.SetPeers(ctx, targets) }
}

// updateTrunksLocked gives this node's own router, if it has one, a trunk to every other.
func (m *Mesh) updateTrunksLocked() {
	if m.setTrunks == nil {
		return
	}
	var targets []transport.Target
	for _, router := range m.routers {
		targets = append(targets, router.target)
	}
	m.setTrunks(targets)
}
