package coordinator

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

// A shard's selector says what its threads needed when they were placed. They may since have ended, or need more or less.
// A shard that has lost its owner therefore takes the best node there is, and that node reports what it lacks.

// requirement is what the threads of a shard need in addition to its selector.
type requirement struct {
	selector map[string]string
	// owner has reported last. The threads wait while it has the shard.
	owner *pb.Peer
}

// acceptRequirement reports whether request states a requirement. It records one that the shard's present owner does not meet.
func (p *plan) acceptRequirement(request leaseRequest) bool {
	if request.WaitingShard == nil {
		return false
	}
	if id := ids.Shard(request.GetWaitingShard()); int(id) < len(p.shards) {
		if owner := p.shards[id].Current.GetOwner(); owner.GetName() == request.node {
			p.requirements[id] = requirement{shard.MergeSelectors(p.requirements[id].selector, request.Selector), owner}
		}
	}
	return true
}

// findEmptyShards sets emptyShards. listThreads may omit threads, which then wait on the new owner.
func (p *plan) findEmptyShards(listThreads func(ids.Shard) []*pb.ThreadInfo) {
	p.emptyShards = map[uint32]bool{}
	for _, record := range p.shards {
		if record.Active != nil && !isUsable(p.nodes.findStatus(record.Current.Owner)) && len(listThreads(ids.Shard(record.Id))) == 0 {
			p.emptyShards[record.Id] = true
		}
	}
}

// getRequiredSelector returns the selector of the nodes that can run all that the shard is known to need.
func (p *plan) getRequiredSelector(record *pb.Shard) map[string]string {
	if required, found := p.requirements[ids.Shard(record.Id)]; found {
		return shard.MergeSelectors(shard.RemoveResources(record.Selector), required.selector)
	}
	return record.Selector
}

// chooseReplacement returns the best node for a shard that cannot stay, or nil. Only an empty shard may go to one without its labels.
func (p *plan) chooseReplacement(record *pb.Shard) *pb.NodeStatus {
	owner := p.chooseOwner(p.getRequiredSelector(record))
	if owner == nil && record.Active != nil {
		owner = p.chooseOwner(shard.RemoveResources(record.Selector))
	}
	if owner == nil && p.emptyShards[record.Id] {
		owner = p.chooseOwner(nil)
	}
	return owner
}

// findDrainingBackup returns a live, draining backup of the shard's active log that has the shard's labels, or nil. Only an owner
// can replace a backup, so that node recovers the shard if no node in service can, and takes no copy of the log with it when it leaves.
func (p *plan) findDrainingBackup(record *pb.Shard) *pb.NodeStatus {
	for _, backup := range record.Active.GetBackups() {
		if node := p.nodes.findStatus(backup); !p.nodes.isSilent(backup) && node.Record.Draining && shard.MatchNode(node.Record, shard.RemoveResources(record.Selector)) {
			return node
		}
	}
	return nil
}

// waitForNode notes that no live node matches selector.
func (p *plan) waitForNode(selector map[string]string) {
	p.waitingReason = "waiting for a live node"
	if len(selector) > 0 {
		p.waitingReason += " with the labels " + shard.FormatLabels(selector)
	}
}
