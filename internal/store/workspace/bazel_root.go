package workspace

import (
	"os"
	"path/filepath"
	"slices"
)

var bazelRootFiles = []string{"MODULE.bazel", "REPO.bazel", "WORKSPACE.bazel", "WORKSPACE"}

// FindBazelRoot returns the nearest Bazel workspace in or above the absolute path directory, or "".
func FindBazelRoot(directory string) string {
	for !slices.ContainsFunc(bazelRootFiles, func(name string) bool {
		info, err := os.Stat(filepath.Join(directory, name))
		return err == nil && !info.IsDir()
	}) {
		if directory == filepath.Dir(directory) {
			return ""
		}
		directory = filepath.Dir(directory)
	}
	return directory
}
