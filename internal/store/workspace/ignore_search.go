package workspace

import (
	"io/fs"
	"os"
	"path/filepath"
)

// HasIgnoreFileAbove reports whether the absolute path or one of its ancestors is a directory with an .allstopignore.
func HasIgnoreFileAbove(path string) bool {
	if _, err := os.Lstat(filepath.Join(path, allstopIgnoreName)); err == nil {
		return true
	}
	return path != filepath.Dir(path) && HasIgnoreFileAbove(filepath.Dir(path))
}

// HasIgnoreFileBelow reports whether directory has an .allstopignore at any depth, or a link into a directory to which one applies.
func HasIgnoreFileBelow(directory string) (isFound bool) {
	_ = filepath.WalkDir(directory+"/", func(path string, entry fs.DirEntry, err error) error { // The callback returns no error.
		switch {
		case err != nil:
		case entry.Name() == allstopIgnoreName:
			isFound = true
		case entry.IsDir() && entry.Name() == ".git":
			return fs.SkipDir
		case entry.Type() == fs.ModeSymlink:
			target, err := filepath.EvalSymlinks(path)
			isFound = err == nil && HasIgnoreFileAbove(target)
		}
		if isFound {
			return fs.SkipAll
		}
		return nil
	})
	return isFound
}
