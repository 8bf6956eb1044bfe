package fileview

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
)

// IsUnchangedDirectory implements intercept.LayerInspector.
func (s *Session) IsUnchangedDirectory(name string) bool {
	if strings.HasSuffix(name, deletedSuffix) {
		return false
	} else if _, err := os.Lstat(s.getUpperLayer() + name); errors.Is(err, fs.ErrNotExist) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e, _ := s.findOpenPath(name)
	return e != nil && e.fact != nil && !e.isWritten && !e.isRelinked && !e.hasRelinkedChild
}

// HasFinalVersion implements intercept.LayerInspector.
func (s *Session) HasFinalVersion(name string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Only a rename of its directory puts a file into the upper layer without an entry. This saves an lstat for each listed name.
	if directory := s.findEntry(path.Dir(name)); directory != nil && !directory.isRelinked && directory.children[path.Base(name)] == nil {
		return false
	}
	return s.hasLookedUp(name)
}
