package coordinator

import (
	"cmp"
	"slices"

	"allstop/internal/ids"
	"allstop/internal/pb"
)

// maxDiskEvictionCount bounds how often one shard leaves a full disk. A thread that fills every disk
// itself then stays and fails, instead of moving for ever.
const maxDiskEvictionCount = 3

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
	isDiskFull := kind == pb.ImpairmentKind_IMPAIRMENT_KIND_DISK
	if owner.Impairment == nil || kind == pb.ImpairmentKind_IMPAIRMENT_KIND_MEMORY || isDiskFull && p.diskEvictionCounts[ids.Shard(record.Id)] >= maxDiskEvictionCount {
		return owner
	}
	successor := p.chooseOwner(record.Selector)
	if successor == nil || successor.Impairment != nil {
		return owner
	}
	if isDiskFull {
		p.diskEvictionCounts[ids.Shard(record.Id)]++
	}
	return successor
}
