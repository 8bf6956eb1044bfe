package coordinator

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

// A handover moves a shard between two live nodes in two writes to Raft. The first names the successor, which then asks the owner
// to freeze the shard, and starts a log with its state. The second makes that log current and active at once. The owner reports
// the frozen threads until then, so at every moment some node answers for them.
//
// The owner stays frozen until it sees a record without that successor's generation. Any such record precludes the second write.

// beginHandover is the entry point for every reason to leave a live node. It replaces any handover of record.
// It returns false, and changes nothing, if a log can have no backup or the last handover has just timed out.
func (p *plan) beginHandover(record *pb.Shard, successor *pb.NodeStatus, awaitsCommands bool) bool {
	if p.isHandoverDeferred(record) {
		return false
	}
	current, backups := record.Current, p.nodes.chooseBackups(successor, nil)
	if record.Handover != nil {
		current = p.replaceOwnerLog(record)
	}
	if current == nil || len(backups) == 0 {
		return false
	}
	log := &pb.LogConfiguration{Generation: current.Generation + 1, Owner: successor.Record.Peer, Backups: backups, FollowsHandover: true}
	isOptional := awaitsCommands && isLagging(p.nodes.findStatus(current.Owner))
	p.setLogs(record, current, record.Active, &pb.Handover{Log: log, AwaitsCommands: awaitsCommands, IsOptional: isOptional})
	p.shardCounts[log.Owner.Name]++
	return true
}

// replaceOwnerLog returns the owner's next log, or nil if that can have no backup. Every change of a handover needs one,
// because the present log lacks the records that followed the freeze.
func (p *plan) replaceOwnerLog(record *pb.Shard) *pb.LogConfiguration {
	backups := p.nodes.chooseBackups(p.nodes.findStatus(record.Current.Owner), record.Current.Backups)
	if len(backups) == 0 {
		return nil
	}
	return &pb.LogConfiguration{Generation: getNextGeneration(record), Owner: record.Current.Owner, Backups: backups}
}

// getNextGeneration is above that of an abandoned successor, whose backups may still have its log.
func getNextGeneration(record *pb.Shard) uint32 {
	return max(record.Current.GetGeneration(), record.Handover.GetLog().GetGeneration()) + 1
}

// setLogs replaces record by one with the given configurations.
func (p *plan) setLogs(record *pb.Shard, current, active *pb.LogConfiguration, handover *pb.Handover) *pb.Shard {
	changed := &pb.Shard{Id: record.Id, Selector: record.Selector, Current: current, Active: active, Handover: handover, LargerPredecessor: record.LargerPredecessor}
	p.setShard(changed)
	return changed
}

// renewHandover returns the handover of record, if any, as it continues after current has replaced the owner's log.
func renewHandover(record *pb.Shard, current *pb.LogConfiguration) *pb.Handover {
	if record.Handover == nil || !current.Owner.EqualVT(record.Current.Owner) {
		return nil
	}
	log := record.Handover.Log
	return &pb.Handover{
		Log:            &pb.LogConfiguration{Generation: current.Generation + 1, Owner: log.Owner, Backups: log.Backups, FollowsHandover: true},
		AwaitsCommands: record.Handover.AwaitsCommands,
		IsOptional:     record.Handover.IsOptional,
	}
}

// canFinishCommands is false if the commands of node may never end.
func canFinishCommands(node *pb.NodeStatus) bool {
	kind := node.Impairment.GetKind()
	return node.Impairment == nil || kind == pb.ImpairmentKind_IMPAIRMENT_KIND_LAG || kind == pb.ImpairmentKind_IMPAIRMENT_KIND_MEMORY
}

// drainShard hands over the shard of the draining node owner, if another node can take it. That is smaller than owner only if no
// other is, and a thread then returns for a command that is too large (findLargerPredecessor).
func (p *plan) drainShard(record *pb.Shard, owner *pb.NodeStatus) bool {
	size := &pb.CommandRequest{Cpus: owner.Record.Slots, MemoryMib: owner.Record.MemoryMib}
	successor := p.chooseOwner(shard.RequireResources(p.getRequiredSelector(record), size))
	if successor == nil || successor.Impairment != nil {
		successor = p.chooseReplacement(record)
	}
	return successor != nil && p.canSucceed(record, owner, successor) && p.beginHandover(record, successor, canFinishCommands(owner))
}

// canSucceed is false if successor cannot run the threads of record, while owner can and stays.
func (p *plan) canSucceed(record *pb.Shard, owner, successor *pb.NodeStatus) bool {
	return isUsable(successor) &&
		(canFinishCommands(successor) || !canFinishCommands(owner) || owner.Record.Departure != pb.Departure_DEPARTURE_UNSPECIFIED || p.emptyShards[record.Id])
}

// advanceHandover completes, redirects or abandons the handover of a shard whose owner is alive.
func (p *plan) advanceHandover(record *pb.Shard, owner *pb.NodeStatus, readyGeneration uint32) {
	handover := record.Handover
	log, successor := handover.Log, p.nodes.findStatus(handover.Log.Owner)
	canSucceed := p.canSucceed(record, owner, successor)
	switch {
	case canSucceed && readyGeneration == log.Generation && hasReadQuorum(log, p.nodes.isSilent):
		// An unpublished stop may depend on a hit that only the owner has, such as the end of a stepping thread.
		if !p.isStopping {
			p.completeHandover(record, owner, successor)
		}
	case handover.IsOptional && !isLagging(owner), handover.AwaitsCommands && !handover.IsOptional && !owner.Record.Draining, p.hasHandoverTimedOut(record):
		p.abandonHandover(record)
	case !canSucceed:
		if !owner.Record.Draining || !p.drainShard(record, owner) {
			p.abandonHandover(record)
		}
	case p.needsOtherBackups(successor, log.Backups) || handover.AwaitsCommands && !canFinishCommands(owner):
		if !p.beginHandover(record, successor, handover.AwaitsCommands && canFinishCommands(owner)) {
			p.abandonHandover(record)
		}
	}
}

// needsOtherBackups reports whether the log of successor would lose one of backups as soon as that node owned the shard.
func (p *plan) needsOtherBackups(successor *pb.NodeStatus, backups []*pb.Peer) bool {
	chosen := p.nodes.chooseBackups(successor, backups)
	return slices.ContainsFunc(backups, func(peer *pb.Peer) bool { return !slices.ContainsFunc(chosen, peer.EqualVT) })
}

func (p *plan) completeHandover(record *pb.Shard, owner, successor *pb.NodeStatus) {
	changed := p.setLogs(record, record.Handover.Log, record.Handover.Log, nil)
	delete(p.handoverTimeouts, ids.Shard(record.Id))
	if successor.Record.Slots < owner.Record.Slots || successor.Record.MemoryMib < owner.Record.MemoryMib {
		changed.LargerPredecessor = owner.Record.Peer
	}
	if !shard.MatchNode(successor.Record, p.getRequiredSelector(record)) {
		// The successor reports what it lacks.
		delete(p.requirements, ids.Shard(record.Id))
	}
}

func (p *plan) abandonHandover(record *pb.Shard) {
	if current := p.replaceOwnerLog(record); current != nil {
		p.setLogs(record, current, record.Active, nil)
	}
}

// findLargerPredecessor returns the draining node that the shard has left for a smaller one, if that node matches selector and still runs.
func (p *plan) findLargerPredecessor(record *pb.Shard, selector map[string]string) *pb.NodeStatus {
	if record.LargerPredecessor == nil || p.nodes.isSilent(record.LargerPredecessor) {
		return nil
	}
	if node := p.nodes.findStatus(record.LargerPredecessor); node.Record.Departure == pb.Departure_DEPARTURE_UNSPECIFIED && shard.MatchNode(node.Record, selector) {
		return node
	}
	return nil
}

// listShardNodes returns the names of the nodes that need the full record: the owner and the successor, as far as they exist. record may be nil.
func listShardNodes(record *pb.Shard) (names []ids.Node) {
	for _, log := range []*pb.LogConfiguration{record.GetCurrent(), record.GetHandover().GetLog()} {
		if owner := log.GetOwner(); owner != nil {
			names = append(names, owner.Name)
		}
	}
	return names
}

func hasHandover(record *pb.Shard) bool { return record.Handover != nil }
