package exclusion

import (
	"os"
	"path/filepath"
)

// HideStateDirectory makes Git ignore the existing state directory of buildDirectory, so that it changes no version from git status.
func HideStateDirectory(buildDirectory string) {
	name := filepath.Join(buildDirectory, stateDirectory, ".gitignore")
	if info, err := os.Lstat(name); err != nil || info.Size() == 0 {
		_ = os.WriteFile(name, []byte("*\n"), 0o666) // The directory may belong to another user.
	}
}
