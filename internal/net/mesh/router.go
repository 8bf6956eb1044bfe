package mesh

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"allstop/internal/base/ids"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
)

const (
	// DefaultPacketBudget is the packets a second, for each CPU, that a router sends to nodes.
	DefaultPacketBudget = 1500
	// packetBurstSize lets a router that was idle serve a broadcast to its nodes at once.
	packetBurstSize = 256
)

// Router passes frames between nodes. It keeps nothing but its queues, and needs no quorum.
//
// All its channels to nodes share one budget of packets. A node sends only one packet for each that it
// gets, so the budget bounds both directions, and more load makes packets larger instead of more frequent.
type Router struct {
	dialer       *transport.Dialer
	packetBudget *rate.Limiter
	// self stands for this router in rankings, and never has a channel.
	self *dialledChannel

	// table is replaced under mutex, and never modified, so that forwarding takes no shared lock.
	table   atomic.Pointer[routingTable]
	mutex   sync.Mutex
	workers transport.PeerWorkers[*dialledChannel]
}

type routingTable struct {
	// trunks lead to the other routers. Each router sends only over the trunks that it has dialled.
	trunks []*dialledChannel
	// nodes holds the nodes that have a link to this router, by name.
	nodes map[ids.Node]nodeRoute
}

type nodeRoute struct {
	channel *channel
	ranking []*dialledChannel
}

// NewRouter returns the router of the controller name, and registers it with server, which must not be serving yet.
func NewRouter(server *transport.Server, dialer *transport.Dialer, name ids.Node, packetBudget int) *Router {
	r := &Router{
		dialer: dialer, packetBudget: rate.NewLimiter(rate.Limit(packetBudget), min(packetBurstSize, packetBudget)),
		self: &dialledChannel{target: transport.Target{Name: string(name)}},
	}
	r.table.Store(&routingTable{nodes: map[ids.Node]nodeRoute{}})
	server.HandleLinks(transport.LaneRouter, []identity.Role{identity.RoleNode}, r.serveNode)
	server.HandleLinks(transport.LaneTrunk, []identity.Role{identity.RoleNode, identity.RoleController}, r.serveTrunk)
	return r
}

// SetPeers keeps a trunk to each of the other routers, until the next call or the end of ctx.
func (r *Router) SetPeers(ctx context.Context, peers []transport.Target) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.table.Load()
	next := &routingTable{nodes: map[ids.Node]nodeRoute{}}
	for _, peer := range peers {
		trunk := &dialledChannel{dialer: r.dialer, target: peer, lane: transport.LaneTrunk}
		if index := slices.IndexFunc(previous.trunks, func(trunk *dialledChannel) bool { return trunk.target == peer }); index >= 0 {
			trunk = previous.trunks[index]
		}
		next.trunks = append(next.trunks, trunk)
	}
	if slices.Equal(previous.trunks, next.trunks) {
		return
	}
	for name, route := range previous.nodes {
		next.nodes[name] = nodeRoute{channel: route.channel, ranking: r.computeRanking(next, name)}
	}
	r.table.Store(next)
	r.workers.SetPeers(ctx, next.trunks, func(ctx context.Context, trunk *dialledChannel) {
		trunk.keepChannel(ctx, func(c *channel) { c.serveFrames(time.Now(), r.routeFrame) })
	})
}

func (r *Router) computeRanking(table *routingTable, node ids.Node) []*dialledChannel {
	ranking := append(slices.Clone(table.trunks), r.self)
	rankRouters(ranking, membership.HashName(node))
	return ranking
}

// isIsolated reports whether there are other routers, and this one reaches none of them. It may then
// reach only some of the nodes, so nodes prefer any other router.
func (r *Router) isIsolated() bool {
	trunks := r.table.Load().trunks
	return len(trunks) > 0 && !slices.ContainsFunc(trunks, func(trunk *dialledChannel) bool { return trunk.current.Load().isWorking() })
}

// serveTrunk refuses a node that is not a router, because the frames of a trunk name their own origin.
func (r *Router) serveTrunk(link *transport.Link) {
	defer link.Close()
	peer := link.GetPeer()
	if peer.Role == identity.RoleController || slices.ContainsFunc(r.table.Load().trunks, func(trunk *dialledChannel) bool {
		return trunk.target.Role == peer.Role && trunk.target.Name == peer.Name
	}) {
		(&channel{link: link}).serveFrames(time.Now(), r.routeFrame)
	}
}

func (r *Router) serveNode(link *transport.Link) {
	name := ids.Node(link.GetPeer().Name)
	c := &channel{link: link, packetBudget: r.packetBudget, immediateFrame: wakeup.NewSignal(), isIsolated: r.isIsolated}
	r.updateNodes(func(table *routingTable) {
		if previous := table.nodes[name].channel; previous != nil {
			previous.link.Close()
		}
		table.nodes[name] = nodeRoute{channel: c, ranking: r.computeRanking(table, name)}
	})
	origin := []byte(name)
	// A random phase spreads the lazy frames of nodes that connected together.
	c.serveFrames(time.Now().Add(-rand.N(tickInterval)), func(header frameHeader, payload []byte) {
		header.origin, header.nextRank = origin, 0
		r.routeFrame(header, payload)
	})
	r.updateNodes(func(table *routingTable) {
		if table.nodes[name].channel == c {
			delete(table.nodes, name)
		}
	})
}

func (r *Router) updateNodes(update func(*routingTable)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.table.Load()
	next := &routingTable{trunks: previous.trunks, nodes: maps.Clone(previous.nodes)}
	update(next)
	r.table.Store(next)
}

// routeFrame passes a frame along the destination's ranking, to the first router that has a working
// link to it. nextRank only rises, so no frame loops, even while routers disagree on the ranking.
func (r *Router) routeFrame(header frameHeader, payload []byte) {
	table := r.table.Load()
	route, isLinked := table.nodes[ids.Node(header.destination)]
	if !isLinked {
		route.ranking = r.computeRanking(table, ids.Node(header.destination))
	}
	// A frame that comes over a trunk was sent to this router because of its rank.
	if header.nextRank == 0 && header.protocol != ProtocolLogRecovery || !route.channel.isWorking() {
		for int(header.nextRank) < len(route.ranking) {
			router := route.ranking[header.nextRank]
			if header.nextRank++; router == r.self && route.channel.isWorking() {
				break
			}
			if trunk := router.current.Load(); trunk.isWorking() {
				trunk.forwardFrame(header, payload)
				return
			}
		}
	}
	if !isLinked {
		droppedFrameCount.Inc()
		return
	}
	header.destination = nil
	route.channel.forwardFrame(header, payload)
}
