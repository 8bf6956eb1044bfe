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
// With four backups it takes three.

const backupCount = eventlog.BackupCount

// backupPolicy is one way to choose backups.
type backupPolicy struct {
	count int
	// usesAllInService admits impaired nodes that are in service, although others would suffice in number.
	usesAllInService bool
}

// backupPolicies is in the order of preference. The last gives each log a sufficient set if the pool's census allows one.
var backupPolicies = [...]backupPolicy{{backupCount, false}, {backupCount, true}, {backupCount + 1, false}, {backupCount + 1, true}}

// backupKey is what ranks a node as a backup.
type backupKey struct {
	candidate membership.Candidate
	stability uint64
	domains   membership.FailureDomains
}

// hasReadQuorum reports whether those backups of log for which isMissing is false are a read quorum.
func hasReadQuorum(log *pb.LogConfiguration, isMissing func(*pb.Peer) bool) bool {
	presentCount := 0
	for _, backup := range log.Backups {
		presentCount += countTrue(!isMissing(backup))
	}
	return presentCount >= eventlog.GetReadQuorum(len(log.Backups), log.IsCopy)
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
func getFatalCount(backupCount int) int {
	return 2 + backupCount - eventlog.GetReadQuorum(backupCount, false)
}

// countRisks returns the number of the owner's failure domains whose loss leaves no read quorum.
func (s *backupSet) countRisks() int { return s.holders.CountRisks(getFatalCount(len(s.peers))) }

// scoreCandidate is higher for a better next backup. In descending order of weight, that one is not the second to share a domain with the
// owner, is not the first either, is no spot node, is stable, and shares no zone with another backup, so that commits go on without that zone.
// The rendezvous order breaks ties, so that all logs of a node share the same links.
func (s *backupSet) scoreCandidate(key backupKey, ownerHash uint64, count int) uint64 {
	pair := membership.Holders{}.AddHolder(s.holders.First).AddHolder(key.domains)
	var score uint64
	for _, penalty := range [...]int{
		s.holders.AddHolder(key.domains).CountRisks(getFatalCount(count)),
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

// chooseBackups keeps the usable ones of present and adds others, unless those would not survive a tolerated failure and another choice has fewer risks.
func (n nodeIndex) chooseBackups(owner *pb.NodeStatus, present []*pb.Peer) []*pb.Peer {
	best := n.completeBackups(owner, present, backupPolicies[0])
	if leastRisks, isKnown := n.leastRisks[best.holders.First]; isKnown && best.countRisks() <= leastRisks ||
		len(best.peers) == 0 || n.getCensus().CanSurviveFailures(best.holders, getFatalCount(len(best.peers))) {
		return best.peers
	}
	for _, policy := range backupPolicies {
		for _, kept := range [...][]*pb.Peer{present, nil} {
			if other := n.completeBackups(owner, kept, policy); other.countRisks() < best.countRisks() {
				best = other
			}
		}
	}
	n.leastRisks[best.holders.First] = best.countRisks()
	return best.peers
}

func (n nodeIndex) completeBackups(owner *pb.NodeStatus, present []*pb.Peer, policy backupPolicy) backupSet {
	isAdmitted := func(node *pb.NodeStatus) bool {
		return !n.isAvoidedAsBackup(node, owner) || policy.usesAllInService && membership.IsInService(node)
	}
	set := backupSet{
		holders: membership.Holders{}.AddHolder(membership.GetFailureDomains(owner.Record)),
		peers:   make([]*pb.Peer, 0, backupCount), domains: make([]membership.FailureDomains, 0, backupCount),
	}
	for _, peer := range present {
		if node := n.findStatus(peer); isUsable(node) && peer.Name != owner.Record.Peer.Name && (isAdmitted(node) || n.toleratesLag && isLagging(node)) {
			set.addBackup(node.Record)
		}
	}
	for len(set.peers) < policy.count {
		var best *pb.NodeRecord
		var bestScore uint64
		ownerHash := membership.HashName(owner.Record.Peer.Name)
		for index, key := range n.listBackupKeys() {
			node, score := n.usable[index], set.scoreCandidate(key, ownerHash, policy.count)
			if score >= bestScore && node != owner && isAdmitted(node) && !slices.ContainsFunc(set.peers, node.Record.Peer.EqualVT) {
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
