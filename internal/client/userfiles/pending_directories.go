package userfiles

import (
	"os"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
)

// A pending change also affects its neighbors in the tree. A removal hides all that the disk has below its path, even if a later
// change creates the directory again. Any pending entry gives its directory a modification time that the disk does not have yet.

// hideEntries must precede the change of the fact of n. It does nothing unless change replaces what the disk has below n.
func (s *Server) hideEntries(n *pathNode, change *pb.FileFact) {
	if change.Kind == pb.FileKind_FILE_KIND_DIRECTORY && !filestamp.ReadStamp(n.path).IsLink() {
		return
	}
	n.hidesEntries.Store(true)
	droppedPaths := s.dropPendingEntries(n, nil)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.hidingChanges == nil {
		n.hidingChanges = map[*pb.FileFact][]string{}
	}
	n.hidingChanges[change] = append(n.hidingChanges[change], droppedPaths...)
}

// dropPendingEntries ends the pending facts below directory, and appends their paths to droppedPaths, parents first.
func (s *Server) dropPendingEntries(directory *pathNode, droppedPaths []string) []string {
	for _, child := range directory.children.Range {
		child := child.(*pathNode)
		child.mutex.Lock()
		if child.isPending {
			s.endPendingLocked(child)
			droppedPaths = append(droppedPaths, child.path)
		}
		child.mutex.Unlock()
		droppedPaths = s.dropPendingEntries(child, droppedPaths)
	}
	return droppedPaths
}

// RevealEntries must follow the installation or the discarding of each change that AddPendingOutputs has got, also of a superseded one.
// It returns the paths of the pending outputs that change has hidden, parents first. It must not be concurrent with AddPendingOutputs.
func (s *Server) RevealEntries(change *pb.FileFact) (droppedPaths []string) {
	node := s.findNode(change.Path)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	droppedPaths = node.hidingChanges[change]
	if delete(node.hidingChanges, change); len(node.hidingChanges) == 0 {
		node.hidingChanges = nil
		node.hidesEntries.Store(false)
	}
	return droppedPaths
}

// hasHiddenEntries reports whether a pending change of n, which may be nil, or of an ancestor replaces what the disk has below n.
func (n *pathNode) hasHiddenEntries() bool {
	return n != nil && (n.hidesEntries.Load() || n.parent.hasHiddenEntries())
}

// setPendingLocked sets isPending. timeNs is the time of the change, or 0 at its end.
func (n *pathNode) setPendingLocked(isPending bool, timeNs int64) {
	n.isPending = isPending
	if n.pendingTimeNs.Store(timeNs); n.isPending {
		n.parent.pendingEntries.Store(n, nil)
	} else {
		n.parent.pendingEntries.Delete(n)
	}
}

// readDirectoryTime returns the modification time of the directory n with all pending changes, or 0 if it is absent.
func (n *pathNode) readDirectoryTime() int64 {
	// A change that is installed in between is on the disk.
	timeNs := n.pendingTimeNs.Load()
	for entry := range n.pendingEntries.Range {
		timeNs = max(timeNs, entry.(*pathNode).pendingTimeNs.Load())
	}
	if !n.hasHiddenEntries() {
		if info, err := os.Lstat(n.getSystemPath()); err == nil {
			timeNs = max(timeNs, info.ModTime().UnixNano())
		}
	}
	return timeNs
}

// addDirectoryTime returns fact, or a copy with the present time if it is that of a directory that nodes may read. No cache may keep that.
func (n *pathNode) addDirectoryTime(fact *pb.FileFact) *pb.FileFact {
	if access := n.getAccess(); fact.Kind == pb.FileKind_FILE_KIND_DIRECTORY && access != nil && (access.isRevealed || access.isPublic) {
		fact = fact.CloneVT()
		fact.ModifiedNs = n.readDirectoryTime()
	}
	return fact
}
