package membership

import (
	"unique"

	"allstop/internal/base/pb"
)

// This file is the placement rule for every kind of copy: event logs, replicas of artifacts and backups of outputs.
// A pool tolerates one group failure at a time: any two nodes, one zone, or all spot nodes. Census.CanSurviveFailures
// decides whether a set of holders survives all of them.

// SpotLabel has the value "true" on a machine that may vanish at any time, together with all others of its kind.
const SpotLabel = "spot"

// FailureDomains are the groups of nodes with which a node may fail.
type FailureDomains struct {
	// Zone is the zero handle for a node without a ZoneLabel, which shares a zone with no other.
	Zone   unique.Handle[string]
	IsSpot bool
}

// GetFailureDomains returns those of record.
func GetFailureDomains(record *pb.NodeRecord) FailureDomains {
	domains := FailureDomains{IsSpot: record.GetLabels()[SpotLabel] == "true"}
	if zone := record.GetLabels()[ZoneLabel]; zone != "" {
		domains.Zone = unique.Make(zone)
	}
	return domains
}

// SharesZone reports whether the loss of one zone can take both nodes.
func (d FailureDomains) SharesZone(other FailureDomains) bool {
	return d.Zone == other.Zone && d.Zone != unique.Handle[string]{}
}

// Holders counts the nodes that have copies of one thing. Only a failure that includes the first can destroy it: the
// owner of an event log replaces any number of backups, and an artifact needs just one copy. The zero value is empty.
type Holders struct {
	First FailureDomains
	Count int
	// zoneCount and spotCount count the holders in each domain of First, including First.
	zoneCount, spotCount int
}

// AddHolder returns h with one more holder.
func (h Holders) AddHolder(domains FailureDomains) Holders {
	if h.Count++; h.Count == 1 {
		h.First = domains
	}
	h.zoneCount += countTrue(h.First.SharesZone(domains))
	h.spotCount += countTrue(h.First.IsSpot && domains.IsSpot)
	return h
}

// CountRisks returns the number of the first holder's domains whose failure takes at least fatalCount holders, which must be positive.
func (h Holders) CountRisks(fatalCount int) int {
	return countTrue(h.zoneCount >= fatalCount) + countTrue(h.spotCount >= fatalCount)
}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// Census counts the nodes that can take copies, by failure domain.
type Census struct {
	nodeCount, spotCount int
	zoneCounts           map[unique.Handle[string]]int
}

// IsInService reports whether node can take copies. One that is only unreachable or slow can, since it has not failed yet.
func IsInService(node *pb.NodeStatus) bool {
	impairment := node.GetImpairment().GetKind()
	return node.GetHealth() != pb.NodeHealth_NODE_HEALTH_DEAD && !node.GetRecord().GetDraining() &&
		impairment != pb.ImpairmentKind_IMPAIRMENT_KIND_DISK && impairment != pb.ImpairmentKind_IMPAIRMENT_KIND_NETWORK
}

// NewCensus counts those of nodes that are in service.
func NewCensus(nodes []*pb.NodeStatus) Census {
	census := Census{zoneCounts: map[unique.Handle[string]]int{}}
	for _, node := range nodes {
		if !IsInService(node) {
			continue
		}
		domains := GetFailureDomains(node.GetRecord())
		census.nodeCount++
		census.spotCount += countTrue(domains.IsSpot)
		if domains.SharesZone(domains) {
			census.zoneCounts[domains.Zone]++
		}
	}
	return census
}

const (
	// minNodeCount is the number of nodes that must remain for builds to go on.
	minNodeCount = 2
	// maxFailedNodeCount is the most nodes outside a common failure domain that may fail at once.
	maxFailedNodeCount = 2
)

// GetFailedNodeCount returns how many arbitrary nodes may fail at once.
func (c Census) GetFailedNodeCount() int {
	return min(max(c.nodeCount-minNodeCount, 0), maxFailedNodeCount)
}

// GetCopyCount returns the least number of copies that survives the failure of arbitrary nodes. It is at least 2, however small the pool is.
func (c Census) GetCopyCount() int { return max(c.GetFailedNodeCount(), 1) + 1 }

// CanSurviveFailures reports whether no failure that the pool tolerates takes fatalCount of holders, including the first.
// For copies of an artifact, fatalCount is holders.Count. The zero Census tolerates only the failure of one node.
func (c Census) CanSurviveFailures(holders Holders, fatalCount int) bool {
	return fatalCount >= c.GetCopyCount() && c.countAvoidableRisks(holders, fatalCount) == 0
}

// CountAvoidableRisks returns the number of failure domains that contain all of holders, but not all nodes in service.
func (c Census) CountAvoidableRisks(holders Holders) int {
	return c.countAvoidableRisks(holders, max(holders.Count, 1))
}

func (c Census) countAvoidableRisks(holders Holders, fatalCount int) int {
	if c.zoneCounts[holders.First.Zone] == c.nodeCount {
		holders.zoneCount = 0
	}
	if c.spotCount == c.nodeCount {
		holders.spotCount = 0
	}
	return holders.CountRisks(fatalCount)
}

// GetCopyProtection returns the protection of artifacts whose holders CanSurviveFailures.
func (c Census) GetCopyProtection() *pb.CopyProtection {
	hasOneZone := false
	for _, count := range c.zoneCounts {
		hasOneZone = hasOneZone || count == c.nodeCount
	}
	return &pb.CopyProtection{NodeCount: uint32(c.GetFailedNodeCount()), CoversZone: !hasOneZone, CoversSpotNodes: c.spotCount < c.nodeCount}
}

// ComputeFingerprint changes whenever the holders that were sufficient may no longer be.
func (c Census) ComputeFingerprint() uint64 {
	protection := c.GetCopyProtection()
	return MixBits(uint64(int(protection.NodeCount)<<2 | countTrue(!protection.CoversZone)<<1 | countTrue(!protection.CoversSpotNodes)))
}
