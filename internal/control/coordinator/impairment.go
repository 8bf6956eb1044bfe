package coordinator

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

const (
	// maxEvictionCount bounds how often one shard leaves a full disk or a lagging node. A thread that is itself
	// the cause then stays, instead of moving for ever.
	maxEvictionCount = 3
	// Lag counts while at most one node in lagDivisor has it.
	lagDivisor = 8
)

// ignoreCommonLag returns nodes without their lag if many have it. The pool is then overloaded, and moves would add to that.
func ignoreCommonLag(nodes []*pb.NodeStatus) []*pb.NodeStatus {
	var laggingIndexes []int
	for index, node := range nodes {
		if isUsable(node) && node.Impairment.GetKind() == pb.ImpairmentKind_IMPAIRMENT_KIND_LAG {
			laggingIndexes = append(laggingIndexes, index)
		}
	}
	if len(laggingIndexes) <= max(len(nodes)/lagDivisor, 1) {
		return nodes
	}
	nodes = slices.Clone(nodes)
	for _, index := range laggingIndexes {
		nodes[index] = nodes[index].CloneVT()
		nodes[index].Impairment = nil
	}
	return nodes
}

// preferUnimpaired removes the impaired ones from nodes, unless there are no others.
func preferUnimpaired(nodes []*pb.NodeStatus) []*pb.NodeStatus {
	if !slices.ContainsFunc(nodes, func(node *pb.NodeStatus) bool { return node.Impairment == nil }) {
		return nodes
	}
	return slices.DeleteFunc(nodes, func(node *pb.NodeStatus) bool { return node.Impairment != nil })
}

// chooseNewOwner returns a node for a shard that must move, or nil. All builds leave a node at the same time and see the same loads,
// so each draws from the best quarter of the equally suitable nodes. The single best one would have to replay the shards of all.
func (p *plan) chooseNewOwner(selector map[string]string) *pb.NodeStatus {
	nodes := p.rankNodes(selector)
	if len(nodes) == 0 {
		return nil
	}
	best := nodes[0]
	nodes = slices.DeleteFunc(nodes, func(node *pb.NodeStatus) bool {
		return p.nodes.getStability(node) != p.nodes.getStability(best) || p.shardCounts[node.Record.Peer.Name] != p.shardCounts[best.Record.Peer.Name]
	})
	return nodes[rand.IntN((len(nodes)+3)/4)]
}

// chooseSuccessor returns the node that should have the shard of the live node owner, which may be owner.
func (p *plan) chooseSuccessor(record *pb.Shard, owner *pb.NodeStatus) *pb.NodeStatus {
	if owner.Record.Draining {
		return cmp.Or(p.chooseNewOwner(record.Selector), owner)
	}
	kind := owner.Impairment.GetKind()
	mayBeCausedByShard := kind != pb.ImpairmentKind_IMPAIRMENT_KIND_NETWORK
	if owner.Impairment == nil || kind == pb.ImpairmentKind_IMPAIRMENT_KIND_MEMORY || mayBeCausedByShard && p.evictionCounts[ids.Shard(record.Id)] >= maxEvictionCount {
		return owner
	}
	successor := p.chooseNewOwner(record.Selector)
	if successor == nil || successor.Impairment != nil {
		return owner
	}
	if mayBeCausedByShard {
		p.evictionCounts[ids.Shard(record.Id)]++
	}
	return successor
}
