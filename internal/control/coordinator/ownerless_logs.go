package coordinator

import (
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

// A shard has no owner while all nodes with its labels are down, and only an owner can replace a backup. Any other node therefore recovers
// such a log and copies it to new backups. That generation becomes active under a dead owner, so the node runs no thread, and they stay lost.

// repairOwnerlessLog begins such a copy if the active log of record has lost a backup, or could have more.
func (p *plan) repairOwnerlessLog(record *pb.Shard) {
	if record.Active == nil {
		return
	}
	copier, backups := p.nodes.chooseCopier()
	isLost := func(peer *pb.Peer) bool { return p.nodes.isDead(peer) || p.nodes.findStatus(peer).Record.Draining }
	if len(backups) > 0 && (slices.ContainsFunc(record.Active.Backups, isLost) || min(len(backups), backupCount) > len(record.Active.Backups)) {
		p.setLogs(record, &pb.LogConfiguration{Generation: getNextGeneration(record), Owner: copier.Record.Peer, Backups: backups, IsCopy: true}, record.Active, nil)
	}
}

// chooseCopier returns the node whose backups have the fewest risks without it, since it keeps no copy. The backups are empty if there is none.
func (n nodeIndex) chooseCopier() (copier *pb.NodeStatus, backups []*pb.Peer) {
	leastRisks, isTried := 0, map[membership.FailureDomains]bool{}
	for _, node := range preferUnimpaired(slices.Clone(n.usable)) {
		domains := membership.GetFailureDomains(node.Record)
		if isTried[domains] {
			continue
		}
		isTried[domains] = true
		set := n.completeBackups(node, nil, backupPolicies[len(backupPolicies)-1])
		if riskCount := set.countRisksWithoutOwner(); copier == nil || riskCount < leastRisks {
			copier, backups, leastRisks = node, set.peers, riskCount
		}
	}
	return copier, backups
}

// countRisksWithoutOwner sums, over the backups, their failure domains whose loss leaves no read quorum.
func (s *backupSet) countRisksWithoutOwner() (riskCount int) {
	for first := range s.domains {
		var holders membership.Holders
		for _, domains := range slices.Concat(s.domains[first:], s.domains[:first]) {
			holders = holders.AddHolder(domains)
		}
		riskCount += holders.CountRisks(getFatalCount(len(s.peers)) - 1)
	}
	return riskCount
}

// activateCopy keeps the name of the last owner, which a stop shows. No incarnation is 0, so that node recovers the log like any other if it returns.
func (p *plan) activateCopy(record *pb.Shard) {
	lastOwner := &pb.Peer{Name: record.Active.Owner.Name, Address: record.Active.Owner.Address}
	log := &pb.LogConfiguration{Generation: record.Current.Generation, Owner: lastOwner, Backups: record.Current.Backups}
	p.setLogs(record, log, log, nil)
}
