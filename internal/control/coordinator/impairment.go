package coordinator

import (
	"cmp"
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

// chooseSuccessor returns the node that should have the shard of the live node owner, which may be owner.
func (p *plan) chooseSuccessor(record *pb.Shard, owner *pb.NodeStatus) *pb.NodeStatus {
	if owner.Record.Draining {
		return cmp.Or(p.chooseOwner(record.Selector), owner)
	}
	kind := owner.Impairment.GetKind()
	mayBeCausedByShard := kind != pb.ImpairmentKind_IMPAIRMENT_KIND_NETWORK
	if owner.Impairment == nil || kind == pb.ImpairmentKind_IMPAIRMENT_KIND_MEMORY || mayBeCausedByShard && p.evictionCounts[ids.Shard(record.Id)] >= maxEvictionCount {
		return owner
	}
	successor := p.chooseOwner(record.Selector)
	if successor == nil || successor.Impairment != nil {
		return owner
	}
	if mayBeCausedByShard {
		p.evictionCounts[ids.Shard(record.Id)]++
	}
	return successor
}
