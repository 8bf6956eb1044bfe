package workspace

import (
	"io/fs"
	"path/filepath"
	"strings"

	"allstop/internal/base/filetree"
)

// FindIgnoreFileThroughLinks returns a directory to which an .allstopignore applies, and that the Bazel workspace at the real path root
// contains or reaches by any number of links. It returns "" if there is none.
func FindIgnoreFileThroughLinks(root string) (directory string) {
	if HasIgnoreFileAbove(root) {
		return root
	}
	isVisited := map[string]bool{}
	for tops := []string{root}; len(tops) > 0 && directory == ""; tops = tops[1:] {
		_ = filepath.WalkDir(tops[0], func(name string, entry fs.DirEntry, err error) error { // The function returns no error.
			switch {
			case err != nil:
			case entry.IsDir() && isVisited[name]:
				return fs.SkipDir
			case entry.IsDir():
				isVisited[name] = true
			case entry.Name() == allstopIgnoreName:
				directory = filepath.Dir(name)
				return fs.SkipAll
			case entry.Type() == fs.ModeSymlink:
				target, err := filepath.EvalSymlinks(name)
				if err == nil && HasIgnoreFileAbove(target) {
					directory = target
					return fs.SkipAll
				}
				// Bazel follows neither its links to its own outputs, nor a link to an ancestor.
				isOutputLink := filepath.Dir(name) == root && strings.HasPrefix(entry.Name(), "bazel-")
				if err == nil && !isOutputLink && !filetree.IsWithin(name, target) {
					tops = append(tops, target)
				}
			}
			return nil
		})
	}
	return directory
}
