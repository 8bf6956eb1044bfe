package fileview

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
)

// ExportMetadata gives the files in the complete directory inputs of ExportFiles their original permissions and times.
// It returns the paths within the roots that the command has found absent, which include those that it has created.
func (s *Session) ExportMetadata(inputs string) (absentPaths []string, _ error) {
	root, err := os.OpenRoot(inputs)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	isOutsideRoots := func(name string) bool {
		return !slices.ContainsFunc(s.GetRoots(), func(directory string) bool { return filetree.IsWithin(name, directory) })
	}
	facts := s.listDeclaredFiles()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.entries {
		if e.fact != nil {
			facts = append(facts, &pb.FileFact{Path: e.path, Kind: e.fact.Kind, Permissions: e.fact.Permissions, ModifiedNs: e.fact.ModifiedNs})
		} else if _, err := root.Lstat("." + e.path); err != nil && !isOutsideRoots(e.path) {
			if parent, err := root.Lstat("." + path.Dir(e.path)); err == nil && parent.IsDir() {
				absentPaths = append(absentPaths, e.path)
			}
		}
	}
	for _, fact := range facts {
		name := "." + path.Clean("/"+fact.Path)
		info, statErr := root.Lstat(name)
		if statErr != nil || isOutsideRoots(fact.Path) {
			continue
		}
		if info.Mode().Type() != os.ModeSymlink {
			err = errors.Join(err, root.Chmod(name, getPermissions(fact)))
		}
		if fact.ModifiedNs != 0 {
			err = errors.Join(err, filestamp.SetModificationTime(filepath.Join(inputs, name), fact.ModifiedNs))
		}
	}
	return absentPaths, err
}
