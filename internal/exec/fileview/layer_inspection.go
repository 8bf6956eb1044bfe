package fileview

import (
	"errors"
	"io/fs"
	"os"
	"strings"
)

// IsUnchangedDirectory implements intercept.LayerInspector.
func (s *Session) IsUnchangedDirectory(path string) bool {
	if strings.HasSuffix(path, deletedSuffix) {
		return false
	} else if _, err := os.Lstat(s.getUpperLayer() + path); errors.Is(err, fs.ErrNotExist) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e, _ := s.findOpenPath(path)
	return e != nil && e.fact != nil && !e.isWritten && !e.isRelinked && !e.hasRelinkedChild
}

// HasFinalVersion implements intercept.LayerInspector.
func (s *Session) HasFinalVersion(path string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasLookedUp(path)
}
