package mesh

import (
	"context"
	"fmt"
	"math"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/transport"
	"allstop/internal/wakeup"
)

const (
	// overlayVariable selects the overlay in place of the routers, on all nodes of a pool or on none. It takes
	// envelopes off the controllers at the cost of more packets for each node, and is off by default until
	// both paths have been measured on real machines. journal/message-path.md compares them.
	overlayVariable = "ALLSTOP_OVERLAY_BUDGET"

	dimensionCount = 3
	// maxHopCount ends the loops that nodes with different views can form.
	maxHopCount = 2 * dimensionCount
	// overlayBurstSize lets a node that was idle write to all its neighbours at once.
	overlayBurstSize = 32
	// gridUpdateInterval bounds the rate of dials while a pool boots, because each new node shifts the grid.
	gridUpdateInterval = time.Second
)

var overlayFrameCount = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "allstop_overlay_frames_total", Help: "Frames that the overlay delivered to this node, forwarded for another, or sent on a detour.",
}, []string{"action"})

var (
	deliveredFrameCount = overlayFrameCount.WithLabelValues("delivered")
	forwardedFrameCount = overlayFrameCount.WithLabelValues("forwarded")
	detouredFrameCount  = overlayFrameCount.WithLabelValues("detoured")
)

// grid arranges the nodes of a view in a box, in the order of their names. Only the last plane may be
// incomplete. Dead nodes keep their cells, so that a failure changes no other link.
type grid struct {
	nodes []*pb.NodeStatus
	// indexes is keyed by node name.
	indexes map[string]int
	// The index of a node is the sum of coordinate*stride, and each coordinate is less than its size.
	sizes, strides [dimensionCount]int
}

func newGrid(nodes []*pb.NodeStatus) grid {
	g := grid{nodes: nodes, indexes: make(map[string]int, len(nodes))}
	for index := range nodes {
		g.indexes[g.getName(index)] = index
	}
	stride := 1
	for dimension := range dimensionCount {
		size := 1
		for stride*int(math.Pow(float64(size), float64(dimensionCount-dimension))) < len(nodes) {
			size++
		}
		g.sizes[dimension], g.strides[dimension] = size, stride
		stride *= size
	}
	return g
}

func (g *grid) getName(index int) string { return g.nodes[index].Record.Peer.Name }

func (g *grid) isUsable(index int) bool {
	return index < len(g.nodes) && g.nodes[index].Health != pb.NodeHealth_NODE_HEALTH_DEAD
}

// copyCoordinate returns the index of the cell that is from, except for the coordinate of to in dimension.
func (g *grid) copyCoordinate(from, to, dimension int) int {
	size, stride := g.sizes[dimension], g.strides[dimension]
	return from + (to/stride%size-from/stride%size)*stride
}

// computeDistance returns the number of coordinates in which two cells differ.
func (g *grid) computeDistance(from, to int) (distance int) {
	for dimension := range dimensionCount {
		if g.copyCoordinate(from, to, dimension) != from {
			distance++
		}
	}
	return distance
}

// listNeighbours returns the indexes of the usable nodes at distance 1.
func (g *grid) listNeighbours(from int) (neighbours []int) {
	for index := range g.nodes {
		if g.isUsable(index) && g.computeDistance(from, index) == 1 {
			neighbours = append(neighbours, index)
		}
	}
	return neighbours
}

// Overlay carries envelopes from node to node over the links of a grid, and corrects one coordinate with each
// hop. Its frames have their hop count in frameHeader.nextRank. A nil Overlay is disabled.
type Overlay struct {
	mesh *Mesh
	name string
	// packetBudget is shared by all channels of the overlay, and is nil without a budget.
	packetBudget *rate.Limiter
	viewChanged  wakeup.Signal

	mutex      sync.RWMutex
	grid       grid
	neighbours []int
	// channels has the last channel to each node, dialled or accepted, by name.
	channels map[string]*channel
}

// ConfigureOverlay makes an overlay carry the envelopes of the node name if ALLSTOP_OVERLAY_BUDGET is set, and
// otherwise returns nil. The value is the packets a second that the overlay writes, or 0 for no limit.
// server must not be serving yet.
func (m *Mesh) ConfigureOverlay(server *transport.Server, name string) (*Overlay, error) {
	value := os.Getenv(overlayVariable)
	if value == "" {
		return nil, nil
	}
	budget, err := strconv.Atoi(value)
	if err != nil || budget < 0 {
		return nil, fmt.Errorf("%s is %q, expected a number of packets a second, or 0 for no limit", overlayVariable, value)
	}
	o := &Overlay{mesh: m, name: name, viewChanged: wakeup.NewSignal(), channels: map[string]*channel{}}
	if budget > 0 {
		o.packetBudget = rate.NewLimiter(rate.Limit(budget), min(overlayBurstSize, budget))
	}
	server.HandleLinks(transport.LaneOverlay, []identity.Role{identity.RoleNode}, func(link *transport.Link) {
		c := &channel{link: link}
		c.serveFrames(o.addChannel(c))
	})
	m.overlay = o
	return o, nil
}

// NotifyViewChange makes MaintainLinks list the nodes again. It never blocks.
func (o *Overlay) NotifyViewChange() {
	if o != nil {
		o.viewChanged.NotifyReceiver()
	}
}

// MaintainLinks keeps a link to each neighbour until ctx ends. Of two neighbours, the one with the lower
// index dials. listNodes returns the nodes of the view, sorted by name.
func (o *Overlay) MaintainLinks(ctx context.Context, listNodes func() []*pb.NodeStatus) {
	if o == nil {
		return
	}
	var workers transport.PeerWorkers[transport.Target]
	defer workers.WaitForWorkers()
	for {
		select {
		case <-ctx.Done():
			return
		case <-o.viewChanged:
		}
		workers.SetPeers(ctx, o.setGrid(newGrid(listNodes())), func(ctx context.Context, target transport.Target) {
			(&dialledChannel{dialer: o.mesh.dialer, target: target, lane: transport.LaneOverlay}).keepChannel(ctx, o.addChannel)
		})
		wakeup.SleepFor(ctx, gridUpdateInterval)
	}
}

// setGrid returns the neighbours that this node dials.
func (o *Overlay) setGrid(g grid) (targets []transport.Target) {
	var neighbours []int
	self, isListed := g.indexes[o.name]
	if isListed {
		neighbours = g.listNeighbours(self)
	}
	for _, index := range neighbours {
		if peer := g.nodes[index].Record.Peer; index > self {
			targets = append(targets, transport.Target{Address: peer.Address, Role: identity.RoleNode, Name: peer.Name})
		}
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.grid, o.neighbours = g, neighbours
	return targets
}

// addChannel makes c, which is not served yet, the channel to its peer, and returns its handler.
func (o *Overlay) addChannel(c *channel) frameHandler {
	peerName := c.link.GetPeer().Name
	c.packetBudget = o.packetBudget
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if previous := o.channels[peerName]; previous != nil {
		previous.link.Close()
	}
	o.channels[peerName] = c
	origin := []byte(peerName)
	return func(header frameHeader, payload []byte) {
		if header.nextRank == 0 {
			header.origin = origin
		}
		if string(header.destination) == o.name {
			deliveredFrameCount.Inc()
			if handle := o.mesh.handlers[header.protocol]; handle != nil {
				handle(Sender{Name: string(header.origin), channel: c}, payload)
			}
			return
		}
		header.nextRank++
		if next := o.chooseChannel(string(header.destination), int(header.nextRank), c); next != nil {
			forwardedFrameCount.Inc()
			next.forwardFrame(header, payload)
		} else {
			droppedFrameCount.Inc()
		}
	}
}

// chooseChannel returns the channel for a frame that has made hopCount hops, the last one over inbound, or nil.
// It prefers the lowest dimension that has a working channel, then a detour, then a stalled channel.
func (o *Overlay) chooseChannel(to string, hopCount int, inbound *channel) *channel {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	self, isSelfListed := o.grid.indexes[o.name]
	destination, isListed := o.grid.indexes[to]
	if !isSelfListed || !isListed || !o.grid.isUsable(destination) || hopCount >= maxHopCount {
		return nil
	}
	var stalled *channel
	for dimension := range dimensionCount {
		if next := o.grid.copyCoordinate(self, destination, dimension); next != self && o.grid.isUsable(next) {
			switch c := o.channels[o.grid.getName(next)]; {
			case c == nil || c == inbound:
			case c.isWorking():
				return c
			default:
				stalled = c
			}
		}
	}
	// Only the first hops may be detours, which bounds the extra load that a stalled destination causes.
	if hopCount < dimensionCount {
		if c := o.chooseDetourLocked(destination, hopCount, inbound); c != nil {
			detouredFrameCount.Inc()
			return c
		}
	}
	return stalled
}

// chooseDetourLocked returns a working channel, other than inbound, to a neighbour with the least distance to
// destination, or nil. Ties depend on destination and hopCount, so that detours spread over the neighbours.
func (o *Overlay) chooseDetourLocked(destination, hopCount int, inbound *channel) (best *channel) {
	bestDistance := math.MaxInt
	for offset := range o.neighbours {
		index := o.neighbours[(destination+hopCount+offset)%len(o.neighbours)]
		c := o.channels[o.grid.getName(index)]
		if distance := o.grid.computeDistance(index, destination); distance < bestDistance && c != inbound && c.isWorking() {
			best, bestDistance = c, distance
		}
	}
	return best
}
