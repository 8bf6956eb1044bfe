package artifact

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
)

// protectionTracker knows the failures for which this node's artifacts have their copies. The protection falls as soon as the pool
// tolerates less, since new artifacts then get fewer copies. It rises only once repair has completed. The zero value has no artifacts.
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

// limitProtection removes what a pool with view does not provide.
func (t *protectionTracker) limitProtection(view *poolView) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current, limit := t.protection, view.census.GetCopyProtection(); current != nil {
		t.protection = &pb.CopyProtection{
			NodeCount:  min(current.NodeCount, limit.NodeCount),
			CoversZone: current.CoversZone && limit.CoversZone, CoversSpotNodes: current.CoversSpotNodes && limit.CoversSpotNodes,
		}
	}
}

// GetCopyProtection returns the value for NodeLoad.CopyProtection, which the caller must not mutate. It does not block.
func (s *Service) GetCopyProtection() *pb.CopyProtection { return s.protection.getProtection() }

// recordCompleteRepair follows a round of repair after which all synced artifacts have sufficient holders in view.
func (s *Service) recordCompleteRepair(view *poolView) {
	protection := view.census.GetCopyProtection()
	if !proto.Equal(protection, s.GetCopyProtection()) && s.haveBackupsSufficientHolders(view) && s.remote.getView().changeTime.Equal(view.changeTime) {
		s.protection.setProtection(protection)
		// The view may have changed since the check.
		s.protection.limitProtection(s.remote.getView())
	}
}
