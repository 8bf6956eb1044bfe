package fileview

import (
	"strconv"
	"strings"

	"allstop/internal/exec/intercept"
)

// A lock belongs to an inode, and the client checks it by the path that its own file has. A lock through a path that a rename, link or
// removal has changed therefore counts for every file that may have got there. That costs a run only if the client has a lock on one.

// trackLocks must precede the other updates of e for a call with effect.
func (s *Session) trackLocks(e *entry, effect intercept.Effect) {
	if s.getActionOptions().GetHasNoFallback() {
		return
	}
	// If a rename fails with EXDEV, mv reads and removes the files instead.
	mayBeReachable := effect&intercept.Reads != 0 || e.hasContent || e.isWritten
	if effect&(intercept.Relinks|intercept.AddsHardLink) != 0 && e.fact != nil && mayBeReachable {
		s.aliasedEntries[e] = true
	}
	if effect&intercept.Locks == 0 {
		return
	}
	if e.fact != nil && !e.isNameReleased {
		s.markLocked(e)
	}
	if e.isRelinked || strings.HasSuffix(e.path, deletedSuffix) {
		for aliased := range s.aliasedEntries {
			s.markLocked(aliased)
		}
		clear(s.aliasedEntries)
	}
}

func (s *Session) markLocked(e *entry) {
	e.isLocked = true
	s.recordSideEffect("it used a lock of " + strconv.Quote(e.path))
}
