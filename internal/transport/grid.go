package transport

import (
	"math"

	"allstop/internal/pb"
)

// minGridNodeCount is the pool size from which a grid at least halves the links of a node.
const minGridNodeCount = 16

// grid arranges the registered nodes in rows, in the order of their names. Two nodes share a row or
// a column, or else both do with a corner of their rectangle, so about 2√N links reach all N nodes.
// It is immutable. Nodes need not agree on it, because a forwarded frame names its destination.
type grid struct {
	nodes     []*pb.NodeStatus
	indexes   map[string]int
	width     int
	selfIndex int
}

// newGrid returns nil if the pool is small, or does not list the node selfName yet.
func newGrid(nodes []*pb.NodeStatus, selfName string) *grid {
	g := &grid{nodes: nodes, indexes: make(map[string]int, len(nodes)), width: int(math.Ceil(math.Sqrt(float64(len(nodes)))))}
	for index, node := range nodes {
		g.indexes[node.Record.Peer.Name] = index
	}
	var isListed bool
	if g.selfIndex, isListed = g.indexes[selfName]; !isListed || len(nodes) < minGridNodeCount {
		return nil
	}
	return g
}

// listCorners returns the live nodes through which the node name is reached, the preferred one
// first; the others are nil. Both ends prefer the same, so that answers share packets with requests.
// There is none for a node in the same row or column.
func (g *grid) listCorners(name string) (corners [2]*pb.Peer) {
	index, isListed := g.indexes[name]
	first, second := min(index, g.selfIndex), max(index, g.selfIndex)
	columnDistance := second%g.width - first%g.width
	if !isListed || columnDistance == 0 || first/g.width == second/g.width {
		return corners
	}
	cornerIndexes := [2]int{first + columnDistance, second - columnDistance}
	// Alternating the preference spreads the forwarding evenly over the rows.
	preference := (first/g.width + second/g.width + columnDistance) & 1
	for rank := range corners {
		if corner := cornerIndexes[rank^preference]; corner < len(g.nodes) && g.nodes[corner].Health == pb.NodeHealth_NODE_HEALTH_ALIVE {
			corners[rank] = g.nodes[corner].Record.Peer
		}
	}
	return corners
}
