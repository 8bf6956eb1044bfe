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

// HandleStatusCall implements intercept.LayerInspector. The layer adds permissions for the owner, which the agent needs.
func (s *Session) HandleStatusCall(name string, mode uint16) uint16 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e := s.findEntry(name)
	if e == nil || e.fact == nil {
		return mode
	}
	// Without hasContent, a write has truncated the file, and so has replaced its time.
	e.isTimeVisible = e.isTimeVisible || !e.isWritten || e.hasContent
	if permissions := uint16(fs.ModePerm); e.link == "" && !e.isWritten && !e.isRelinked && mode&permissions == uint16(getPermissions(e.fact)) {
		return mode&^permissions | uint16(e.fact.Permissions)
	}
	return mode
}
