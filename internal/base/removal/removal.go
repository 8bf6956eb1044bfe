// Package removal removes directories that commands have written to.
package removal

import (
	"io/fs"
	"os"
	"path/filepath"
)

// RemoveTree is os.RemoveAll for trees that may contain directories without permissions, such as
// Go's module cache and the work directory of an overlay mount.
func RemoveTree(path string) error {
	if os.RemoveAll(path) == nil {
		return nil
	}
	// The second RemoveAll reports whatever the walk could not repair.
	_ = filepath.WalkDir(path, func(child string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(child, 0o700)
		}
		return nil
	})
	return os.RemoveAll(path)
}
