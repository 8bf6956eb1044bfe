package userfiles

import (
	"os"
	"path"
	"path/filepath"
	"slices"

	"allstop/internal/base/filetree"
)

// isNewTemporaryPath reports whether the clean path name is absent, and would be created within config.TemporaryDirectories.
func (j *Job) isNewTemporaryPath(name string) bool {
	ancestor := name
	for _, err := os.Lstat(ancestor); isAbsenceError(err); _, err = os.Lstat(ancestor) {
		ancestor = path.Dir(ancestor)
	}
	resolved, err := filepath.EvalSymlinks(ancestor)
	return ancestor != name && err == nil && resolved == ancestor &&
		slices.ContainsFunc(j.config.TemporaryDirectories, func(directory string) bool { return filetree.IsWithin(ancestor, directory) })
}
