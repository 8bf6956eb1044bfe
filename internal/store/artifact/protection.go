package artifact

import (
	"cmp"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
)

// protectionTracker knows the failures for which this node's artifacts have their copies. The protection falls as soon as the pool
// tolerates less, a node has failed, or repair finds no room. It rises only once repair has completed. The zero value has no artifacts.
type protectionTracker struct {
	mutex sync.Mutex
	// protection is never mutated.
	protection *pb.CopyProtection
}

func (t *protectionTracker) getProtection() *pb.CopyProtection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.protection
}

func (t *protectionTracker) setProtection(protection *pb.CopyProtection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.protection = protection
}

// limitProtection removes what limit lacks, unless the node has had no artifacts yet.
func (t *protectionTracker) limitProtection(limit *pb.CopyProtection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.protection != nil {
		t.protection = intersectProtections(t.protection, limit)
	}
}

// recordView follows each change of the pool. previous may be nil. A node that has died or restarted may have had a copy of any artifact.
func (t *protectionTracker) recordView(previous, view *poolView) {
	if previous != nil && slices.ContainsFunc(previous.members, func(m *member) bool { return m.acceptsReplicas() && !view.isCurrent(m) }) {
		t.limitProtection(&pb.CopyProtection{})
	}
	t.limitProtection(view.census.GetCopyProtection())
}

// intersectProtections takes nil for no limit.
func intersectProtections(a, b *pb.CopyProtection) *pb.CopyProtection {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	return &pb.CopyProtection{NodeCount: min(a.NodeCount, b.NodeCount), CoversZone: a.CoversZone && b.CoversZone, CoversSpotNodes: a.CoversSpotNodes && b.CoversSpotNodes}
}

// computeProtection returns the failures that an artifact with a copy on each of holders survives.
func computeProtection(holders []*member) *pb.CopyProtection {
	return &pb.CopyProtection{
		NodeCount:       uint32(max(len(holders)-1, 0)),
		CoversZone:      slices.ContainsFunc(holders, func(m *member) bool { return !m.domains.SharesZone(holders[0].domains) }),
		CoversSpotNodes: slices.ContainsFunc(holders, func(m *member) bool { return !m.domains.IsSpot }),
	}
}

// GetCopyProtection returns the value for NodeLoad.CopyProtection, which the caller must not mutate. It does not block.
func (s *Service) GetCopyProtection() *pb.CopyProtection { return s.protection.getProtection() }

// recordCompleteRepair follows a round of repair after which all synced artifacts have their placements in view. limit is as repairPlan.protectionLimit.
func (s *Service) recordCompleteRepair(view *poolView, limit *pb.CopyProtection) {
	protection := intersectProtections(view.census.GetCopyProtection(), limit)
	if !proto.Equal(protection, s.GetCopyProtection()) && s.haveBackupsSufficientHolders(view) && s.remote.getView().changeTime.Equal(view.changeTime) {
		s.protection.setProtection(protection)
		// The view may have changed since the check.
		s.protection.recordView(view, s.remote.getView())
	}
}
