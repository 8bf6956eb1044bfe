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

// isLagging is false for a node that is draining.
func isLagging(node *pb.NodeStatus) bool {
	return isUsable(node) && node.Impairment.GetKind() == pb.ImpairmentKind_IMPAIRMENT_KIND_LAG
}

// ignoreCommonLag returns nodes without their lag if many have it. The pool is then overloaded, and moves would add to that.
func ignoreCommonLag(nodes []*pb.NodeStatus) []*pb.NodeStatus {
	var laggingIndexes []int
	for index, node := range nodes {
		if isLagging(node) {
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

// evictionKey separates the moves of a shard by their cause.
type evictionKey struct {
	shard ids.Shard
	kind  pb.ImpairmentKind
}

// resetDiskEvictions lets each shard on a full disk move again if it has a thread that has not been on one.
func (p *plan) resetDiskEvictions(listThreads func(ids.Shard) []*pb.ThreadInfo) {
	const kind = pb.ImpairmentKind_IMPAIRMENT_KIND_DISK
	for _, record := range p.shards {
		if owner := record.Current.GetOwner(); owner == nil || p.nodes.findStatus(owner).GetImpairment().GetKind() != kind {
			continue
		}
		id, threads := ids.Shard(record.Id), map[uint32]bool{}
		for _, info := range listThreads(id) {
			if threads[info.Id] = true; !p.evictedThreads[id][info.Id] {
				delete(p.evictionCounts, evictionKey{id, kind})
			}
		}
		p.evictedThreads[id] = threads
	}
}

// evictShard moves the shard off the live node owner if that is too small for it, or impaired.
func (p *plan) evictShard(record *pb.Shard, owner *pb.NodeStatus) {
	selector := p.getRequiredSelector(record)
	if p.requirements[ids.Shard(record.Id)].owner.EqualVT(owner.Record.Peer) {
		if successor := cmp.Or(p.chooseOwner(selector), p.findLargerPredecessor(record, selector)); successor != nil {
			p.reassignShard(record, successor)
			return
		}
		p.waitForNode(selector)
	}
	kind := owner.Impairment.GetKind()
	key := evictionKey{ids.Shard(record.Id), kind}
	mayBeCausedByShard := kind != pb.ImpairmentKind_IMPAIRMENT_KIND_NETWORK
	if owner.Impairment == nil || kind == pb.ImpairmentKind_IMPAIRMENT_KIND_MEMORY || mayBeCausedByShard && p.evictionCounts[key] >= maxEvictionCount {
		return
	}
	if p.nodes.toleratesLag && isLagging(owner) {
		return
	}
	successor := p.chooseOwner(selector)
	if successor == nil || successor.Impairment != nil {
		return
	}
	if mayBeCausedByShard {
		p.evictionCounts[key]++
	}
	if kind == pb.ImpairmentKind_IMPAIRMENT_KIND_LAG {
		p.beginHandover(record, successor, true)
	} else {
		// The owner may be unable to take part in a handover.
		p.reassignShard(record, successor)
	}
}
