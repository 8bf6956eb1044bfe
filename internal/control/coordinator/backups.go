package coordinator

import (
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
	"allstop/internal/store/eventlog"
)

// This file chooses the backups of event logs.
//
// A live owner has its shard's state, and replaces any number of failed backups. A failure is therefore fatal only if it takes the owner
// and leaves no read quorum. With three backups, that takes two backups in the owner's zone, or two spot backups of a spot owner.

const backupCount = eventlog.BackupCount

// backupKey is what ranks a node as a backup.
type backupKey struct {
	candidate membership.Candidate
	stability uint64
	domains   membership.FailureDomains
}

// hasReadQuorum reports whether those of backups for which isMissing is false are a read quorum.
func hasReadQuorum(backups []*pb.Peer, isMissing func(*pb.Peer) bool) bool {
	presentCount := 0
	for _, backup := range backups {
		presentCount += countTrue(!isMissing(backup))
	}
	return presentCount >= eventlog.GetReadQuorum(len(backups))
}

func countTrue(conditions ...bool) (count int) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}

// backupSet is the backups of one owner.
type backupSet struct {
	// holders begins with the owner.
	holders membership.Holders
	peers   []*pb.Peer
	domains []membership.FailureDomains
}

func (s *backupSet) addBackup(record *pb.NodeRecord) {
	domains := membership.GetFailureDomains(record)
	s.holders, s.peers, s.domains = s.holders.AddHolder(domains), append(s.peers, record.Peer), append(s.domains, domains)
}

// getFatalCount returns how many of an owner and its backupCount backups must fail for no read quorum to remain.
func getFatalCount(backupCount int) int { return 2 + backupCount - eventlog.GetReadQuorum(backupCount) }

// countRisks returns the number of the owner's failure domains whose loss leaves no read quorum.
func (s *backupSet) countRisks() int { return s.holders.CountRisks(getFatalCount(len(s.peers))) }

// scoreCandidate is higher for a better next backup. In descending order of weight, that one is not the second to share a domain with the
// owner, is not the first either, is no spot node, is stable, and shares no zone with another backup, so that commits go on without that zone.
// The rendezvous order breaks ties, so that all logs of a node share the same links.
func (s *backupSet) scoreCandidate(key backupKey, ownerHash uint64) uint64 {
	pair := membership.Holders{}.AddHolder(s.holders.First).AddHolder(key.domains)
	var score uint64
	for _, penalty := range [...]int{
		s.holders.AddHolder(key.domains).CountRisks(getFatalCount(backupCount)),
		pair.CountRisks(pair.Count),
		countTrue(key.domains.IsSpot),
		countTrue(key.stability == 0),
		countTrue(slices.ContainsFunc(s.domains, key.domains.SharesZone)),
	} {
		score = score<<2 | uint64(2-penalty)
	}
	return score<<54 | key.candidate.ComputeScore(ownerHash)>>10
}

// isAvoidedAsBackup reports whether node is impaired and others suffice. A full disk can keep a backup from taking a log's
// image, without which the log never becomes active, so one other backup suffices then.
func (n nodeIndex) isAvoidedAsBackup(node, owner *pb.NodeStatus) bool {
	if node.Impairment.GetKind() == pb.ImpairmentKind_IMPAIRMENT_KIND_DISK {
		return n.unimpairedCount > 1 || n.unimpairedCount == 1 && (owner.Impairment != nil || !isUsable(owner))
	}
	return node.Impairment != nil && n.unimpairedCount > backupCount
}

// chooseBackups keeps the usable ones of present and adds others, unless a new choice has fewer risks.
func (n nodeIndex) chooseBackups(owner *pb.NodeStatus, present []*pb.Peer) []*pb.Peer {
	kept := n.completeBackups(owner, present)
	if leastRisks, isKnown := n.leastRisks[kept.holders.First]; len(present) == 0 || kept.countRisks() == 0 || isKnown && kept.countRisks() <= leastRisks {
		return kept.peers
	}
	best := n.completeBackups(owner, nil)
	if n.leastRisks[kept.holders.First] = best.countRisks(); best.countRisks() < kept.countRisks() {
		return best.peers
	}
	return kept.peers
}

func (n nodeIndex) completeBackups(owner *pb.NodeStatus, present []*pb.Peer) backupSet {
	set := backupSet{
		holders: membership.Holders{}.AddHolder(membership.GetFailureDomains(owner.Record)),
		peers:   make([]*pb.Peer, 0, backupCount), domains: make([]membership.FailureDomains, 0, backupCount),
	}
	for _, peer := range present {
		if node := n.findStatus(peer); isUsable(node) && peer.Name != owner.Record.Peer.Name && !n.isAvoidedAsBackup(node, owner) {
			set.addBackup(node.Record)
		}
	}
	for len(set.peers) < backupCount {
		var best *pb.NodeRecord
		var bestScore uint64
		ownerHash := membership.HashName(owner.Record.Peer.Name)
		for index, key := range n.listBackupKeys() {
			node, score := n.usable[index], set.scoreCandidate(key, ownerHash)
			if score >= bestScore && node != owner && !n.isAvoidedAsBackup(node, owner) && !slices.ContainsFunc(set.peers, node.Record.Peer.EqualVT) {
				best, bestScore = node.Record, score
			}
		}
		if best == nil {
			break
		}
		set.addBackup(best)
	}
	return set
}
