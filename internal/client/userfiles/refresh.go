package userfiles

import (
	"time"

	"allstop/internal/base/filestamp"
)

// RefreshCaches invalidates whatever the caches of nodes may have that is no longer true, so that a later job starts on the present
// files. A verification would also notice a difference, but only once the command has ended. buildTime precedes all answers.
func (s *Server) RefreshCaches(buildTime time.Time) {
	s.refreshNode(s.top, readClock(), buildTime.Add(-filestamp.CoarseResolution))
}

func (s *Server) refreshNode(node *pathNode, notBefore monotonicTime, buildTime time.Time) {
	node.mutex.Lock()
	isCached, isListed := node.isCached, node.listing != nil
	node.mutex.Unlock()
	if isCached {
		s.observeNode(node, notBefore)
	}
	if isListed {
		s.observeListing(node, notBefore)
	}
	if node.hasCachedFilter.Load() && (node.outputCount.Load() > 0 || filestamp.ReadStamp(node.getSystemPath()).GetChangeTime().After(buildTime)) {
		node.hasCachedFilter.Store(false)
		s.invalidatePath(node.path + "/.")
	}
	for _, child := range node.children.Range {
		s.refreshNode(child.(*pathNode), notBefore, buildTime)
	}
}
