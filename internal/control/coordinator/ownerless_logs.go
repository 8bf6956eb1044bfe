package coordinator

import (
	"cmp"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
	"allstop/internal/store/eventlog"
)

// A shard has no owner while all nodes with its labels are down, and only an owner can replace a backup. Any other node therefore recovers
// such a log and copies it to new backups. That generation becomes active under a dead owner, so the node runs no thread, and they stay lost.
//
// A copy is ready once all its backups have it, and nothing is appended to it. Its read quorum is therefore one, and it survives
// the failures that a log with an owner does.

// repairOwnerlessLog begins, activates or replaces such a copy.
func (p *plan) repairOwnerlessLog(record *pb.Shard, readyGeneration uint32) {
	current, active := record.Current, record.Active
	if active == nil {
		return
	}
	isCopying, changedCount := current.IsCopy && current.Generation != active.Generation && !p.nodes.isDead(current.Owner), len(p.changed)
	if isCopying {
		p.activateIfReady(record, readyGeneration)
		if len(p.changed) > changedCount || !slices.ContainsFunc(append([]*pb.Peer{current.Owner}, current.Backups...), p.nodes.isOutOfService) {
			return
		}
	}
	isLost := func(peer *pb.Peer) bool { return p.nodes.isDead(peer) || p.nodes.findStatus(peer).Record.Draining }
	next := p.nodes.planCopy(active.Owner.Name)
	if next == nil || isCopying && next.Owner.EqualVT(current.Owner) && slices.EqualFunc(next.Backups, current.Backups, (*pb.Peer).EqualVT) {
		return
	}
	if isCopying || slices.ContainsFunc(active.Backups, isLost) || p.nodes.computeRiskWithoutOwner(next) < p.nodes.computeRiskWithoutOwner(active) {
		next.Generation = getNextGeneration(record)
		p.setLogs(record, next, active, nil)
	}
}

func (n nodeIndex) isOutOfService(peer *pb.Peer) bool {
	return n.isDead(peer) || !membership.IsInService(n.findStatus(peer))
}

// planCopy returns the copy with the least risk for a log of lastOwner, without its generation, or nil if fewer than two nodes are usable.
// Its first backup is no spot node and its second is in another zone, if there are such nodes.
func (n nodeIndex) planCopy(lastOwner ids.Node) *pb.LogConfiguration {
	// One backup that cannot take the image would keep the copy from becoming ready.
	nodes := slices.DeleteFunc(slices.Clone(n.usable), func(node *pb.NodeStatus) bool { return !membership.IsInService(node) })
	if len(nodes) < 2 {
		nodes = slices.Clone(n.usable)
	}
	if len(nodes) < 2 {
		return nil
	}
	getDomains := func(node *pb.NodeStatus) membership.FailureDomains { return membership.GetFailureDomains(node.Record) }
	computeScore := func(node *pb.NodeStatus) uint64 {
		rank := membership.NewCandidate(membership.HashName(node.Record.Peer.Name)).ComputeScore(membership.HashName(lastOwner))
		return uint64(countTrue(!getDomains(node).IsSpot))<<63 | n.getStability(node)<<62 | rank>>2
	}
	slices.SortFunc(nodes, func(left, right *pb.NodeStatus) int { return cmp.Compare(computeScore(right), computeScore(left)) })
	if index := slices.IndexFunc(nodes[1:], func(node *pb.NodeStatus) bool { return !getDomains(node).SharesZone(getDomains(nodes[0])) }); index > 0 {
		nodes[1], nodes[1+index] = nodes[1+index], nodes[1]
	}
	count := min(backupCount, len(nodes)-1)
	log := &pb.LogConfiguration{Owner: nodes[count].Record.Peer, IsCopy: true}
	for _, node := range nodes[:count] {
		log.Backups = append(log.Backups, node.Record.Peer)
	}
	return log
}

// computeRiskWithoutOwner is 0 if the backups of log, which must be registered, keep a read quorum after any failure of nodes, a zone or the
// spot nodes. Each backup that is lacking for the failure of arbitrary nodes weighs more than both failure domains.
func (n nodeIndex) computeRiskWithoutOwner(log *pb.LogConfiguration) int {
	const lackingBackupWeight = 3
	fatalCount, domainCount := len(log.Backups)-eventlog.GetReadQuorum(len(log.Backups), log.IsCopy)+1, 0
	for first := range log.Backups {
		var holders membership.Holders
		for _, backup := range slices.Concat(log.Backups[first:], log.Backups[:first]) {
			holders = holders.AddHolder(membership.GetFailureDomains(n.findStatus(backup).Record))
		}
		domainCount = max(domainCount, holders.CountRisks(fatalCount))
	}
	return lackingBackupWeight*max(n.getCensus().GetCopyCount()-fatalCount, 0) + domainCount
}

// activateCopy keeps the name of the last owner, which a stop shows. No incarnation is 0, so that node recovers the log like any other if it returns.
func (p *plan) activateCopy(record *pb.Shard) {
	lastOwner := &pb.Peer{Name: record.Active.Owner.Name, Address: record.Active.Owner.Address}
	log := &pb.LogConfiguration{Generation: record.Current.Generation, Owner: lastOwner, Backups: record.Current.Backups, IsCopy: true}
	p.setLogs(record, log, log, nil)
}
