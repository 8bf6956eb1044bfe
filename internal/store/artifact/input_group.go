package artifact

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/net/membership"
)

// The inputs that one user uploads belong to an input group, which ranks all nodes. The last ones hold the uploads, so a
// later build finds them without a search. The whole ranking is a tree in level order, in which each node reads from its parent.
const (
	inputGeneration  = math.MaxUint16
	inputHolderCount = 4
	// inputFanOut gives a pool of 600 nodes three levels, and 16 nodes in a fourth.
	inputFanOut = 8
)

func newInputGroup(user string) replicaGroup {
	// The prefix keeps a user's group apart from those of a node with the same name.
	return newReplicaGroup(membership.HashName("inputs of "+user), inputGeneration)
}

func (g replicaGroup) isInputGroup() bool { return uint16(g) == inputGeneration }

// rankMembers returns the eligible members other than routers, by descending score.
func (v *poolView) rankMembers(group replicaGroup, isEligible func(*member) bool) []*member {
	ranking := slices.DeleteFunc(slices.Clone(v.members), func(m *member) bool { return m.isRouter || !isEligible(m) })
	slices.SortFunc(ranking, func(a, b *member) int { return cmp.Compare(group.computeScore(b), group.computeScore(a)) })
	return ranking
}

func (v *poolView) selectInputHolders(group replicaGroup, isEligible func(*member) bool) []*member {
	ranking := v.rankMembers(group, isEligible)
	return ranking[max(0, len(ranking)-inputHolderCount):]
}

// selectByDigest returns the one of holders that rendezvous hashing ranks first for name.
func selectByDigest(holders []*member, name digest) *member {
	key := replicaGroup(binary.LittleEndian.Uint64(name[:]))
	return slices.MaxFunc(holders, func(a, b *member) int { return cmp.Compare(key.computeScore(a), key.computeScore(b)) })
}

// listAncestors returns the parent of the node name in the tree of group, the parent of that, and so on. A parent has a
// higher score than its child in any view, so requests form no cycle.
func (v *poolView) listAncestors(group replicaGroup, name ids.Node) (ancestors []*member) {
	ranking := v.rankMembers(group, func(m *member) bool { return m.GetName() == name || m.acceptsReplicas() && !m.isImpaired() })
	for rank := slices.Index(ranking, v.membersByName[name]); rank >= inputFanOut; {
		rank = rank/inputFanOut - 1
		ancestors = append(ancestors, ranking[rank])
	}
	return ancestors
}
