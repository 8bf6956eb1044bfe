package artifact

import (
	"encoding/binary"
	"math"
	"sync/atomic"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

const (
	generationBits = 16
	// generationSize is how many bytes a node produces before it moves to its next replica group. It
	// bounds what one node must copy for a group after a failure, so that repair uses the whole pool.
	generationSize = 256 << 20
	// generationFileCost is the least that one file counts towards generationSize.
	generationFileCost = 64 << 10
	// digestGenerationCount is the number of each node's groups that take artifacts without a producer.
	digestGenerationCount = 4
)

// replicaGroup ranks the nodes for the replicas of many artifacts, which therefore share connections.
// The high bits are those of the name hash of the node that ranks first, and the low bits are a
// generation. Rendezvous hashing of the whole value ranks the other nodes.
type replicaGroup uint64

// groupByDigest stands for the group that poolView.resolveGroup derives from an artifact's digest.
const groupByDigest replicaGroup = 0

// groupUntilBuildEnd has the placement of groupByDigest. Its synced pins count as unsynced once their build has ended.
const groupUntilBuildEnd replicaGroup = 2

func newReplicaGroup(nameHash uint64, generation uint16) replicaGroup {
	return replicaGroup(nameHash>>generationBits<<generationBits | uint64(generation))
}

func (g replicaGroup) belongsTo(nameHash uint64) bool {
	return uint64(g)>>generationBits == nameHash>>generationBits
}

func (g replicaGroup) computeScore(m *member) uint64 {
	if g.belongsTo(m.nameHash) {
		return math.MaxUint64
	}
	return membership.NewCandidate(m.nameHash).ComputeScore(uint64(g))
}

// resolveGroup replaces groupByDigest and groupUntilBuildEnd. The result does not depend on the health of nodes, so a death
// moves one replica instead of all.
func (v *poolView) resolveGroup(name digest, group replicaGroup) replicaGroup {
	if group != groupByDigest && group != groupUntilBuildEnd || len(v.members) == 0 {
		return group
	}
	first := v.selectMember(replicaGroup(binary.LittleEndian.Uint64(name[:])), func(*member) bool { return true })
	return newReplicaGroup(first.nameHash, uint16(name[8]%digestGenerationCount))
}

// groupSequence assigns a node's own groups to the artifacts that it produces.
type groupSequence struct {
	nameHash     uint64
	producedSize atomic.Int64
}

func (s *groupSequence) assignGroup(size int64) replicaGroup {
	cost := max(size, generationFileCost)
	return newReplicaGroup(s.nameHash, uint16((s.producedSize.Add(cost)-cost)/generationSize))
}

// locationHint specifies where to look for an artifact first. A wrong one costs a search of all nodes.
type locationHint struct {
	node  ids.Node
	group replicaGroup
}

func getHint(ref *pb.ArtifactRef) locationHint {
	return locationHint{ref.GetNode(), replicaGroup(ref.GetReplicaGroup())}
}

func (h locationHint) newRef(id contentID) *pb.ArtifactRef {
	ref := id.newRef(h.node)
	ref.ReplicaGroup = uint64(h.group)
	return ref
}
