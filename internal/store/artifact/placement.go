package artifact

import (
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

// replicaCount is the number of copies that repair maintains.
const replicaCount = 3

// member is a node as of one poolView.
type member struct {
	*pb.Peer
	domains    membership.FailureDomains
	health     pb.NodeHealth
	isDraining bool
	isRouter   bool
	impairment pb.ImpairmentKind
	nameHash   uint64
}

func (m *member) isAlive() bool { return m.health == pb.NodeHealth_NODE_HEALTH_ALIVE }

func (m *member) isDead() bool { return m.health == pb.NodeHealth_NODE_HEALTH_DEAD }

func isSameIncarnation(a, b *member) bool { return a.EqualVT(b.Peer) }

func (m *member) isImpaired() bool {
	return m.impairment != pb.ImpairmentKind_IMPAIRMENT_KIND_UNSPECIFIED
}

// acceptsReplicas includes unreachable and impaired nodes, so that a short pause or shortage moves no data.
func (m *member) acceptsReplicas() bool { return !m.isDead() && !m.isDraining }

// poolView is an immutable index of one result of Pool.ListNodes.
type poolView struct {
	nodes         []*pb.NodeStatus
	members       []*member
	membersByName map[ids.Node]*member
	census        membership.Census
	// fingerprint changes whenever placement or the validity of a confirmed replica may.
	fingerprint uint64
	// changeTime is when this process first saw fingerprint.
	changeTime time.Time
	// fullMembers lists the nodes that report a full disk.
	fullMembers []*member
}

func newPoolView(nodes []*pb.NodeStatus) *poolView {
	view := &poolView{nodes: slices.Clone(nodes), membersByName: make(map[ids.Node]*member, len(nodes))}
	view.census = membership.NewCensus(nodes)
	view.fingerprint = view.census.ComputeFingerprint()
	for _, node := range nodes {
		record := node.GetRecord()
		m := &member{
			Peer:       record.GetPeer(),
			domains:    membership.GetFailureDomains(record),
			health:     node.GetHealth(),
			isRouter:   record.GetRouter(),
			isDraining: record.GetDraining(),
			impairment: node.GetImpairment().GetKind(),
			nameHash:   membership.HashName(record.GetPeer().GetName()),
		}
		view.members = append(view.members, m)
		view.membersByName[m.GetName()] = m
		if m.impairment == pb.ImpairmentKind_IMPAIRMENT_KIND_DISK {
			view.fullMembers = append(view.fullMembers, m)
		}
		if m.acceptsReplicas() {
			view.fingerprint += computeFingerprint(m)
		}
	}
	return view
}

// computeFingerprint hashes a set of incarnations.
func computeFingerprint(members ...*member) (fingerprint uint64) {
	for _, m := range members {
		fingerprint += membership.MixBits(m.nameHash ^ m.GetIncarnation())
	}
	return fingerprint
}

// isCurrent reports whether m, from an earlier view, is still the node's incarnation and not dead.
func (v *poolView) isCurrent(m *member) bool {
	current := v.membersByName[m.GetName()]
	return current != nil && !current.isDead() && current.GetIncarnation() == m.GetIncarnation()
}

func countHolders(members []*member) (holders membership.Holders) {
	for _, m := range members {
		holders = holders.AddHolder(m.domains)
	}
	return holders
}

// isSufficient reports whether one of members, which are distinct, survives each failure that a pool with census tolerates.
func isSufficient(census membership.Census, members []*member) bool {
	return census.CanSurviveFailures(countHolders(members), len(members))
}

// selectMember returns the eligible member that ranks first in group, or nil.
func (v *poolView) selectMember(group replicaGroup, isEligible func(*member) bool) *member {
	var best *member
	var bestScore uint64
	for _, m := range v.members {
		if score := group.computeScore(m); score >= bestScore && isEligible(m) {
			best, bestScore = m, score
		}
	}
	return best
}

// selectReplicas returns the placement of name: up to replicaCount eligible members. Each after the first removes as many
// risks as possible, so that the first two suffice in a small pool, and is in a further zone if there is one.
func (v *poolView) selectReplicas(name digest, group replicaGroup, isEligible func(*member) bool) []*member {
	group = v.resolveGroup(name, group)
	selected := make([]*member, 0, replicaCount)
	for len(selected) < replicaCount {
		var best *member
		var bestPenalty int
		var bestScore uint64
		holders := countHolders(selected)
		for _, m := range v.members {
			penalty, score := 0, group.computeScore(m)
			if best != nil && bestPenalty == 0 && score < bestScore {
				continue
			}
			if len(selected) > 0 {
				penalty = 2 * holders.AddHolder(m.domains).CountRisks(len(selected)+1)
			}
			if slices.ContainsFunc(selected, func(other *member) bool { return m.domains.SharesZone(other.domains) }) {
				penalty++
			}
			if (best == nil || penalty < bestPenalty || penalty == bestPenalty && score >= bestScore) && !slices.Contains(selected, m) && isEligible(m) {
				best, bestPenalty, bestScore = m, penalty, score
			}
		}
		if best == nil {
			break
		}
		selected = append(selected, best)
	}
	return selected
}
