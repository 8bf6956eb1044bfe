package filetree

import (
	"path"
	"path/filepath"
	"strings"
)

// maxPathSize is PATH_MAX.
const maxPathSize = 4096

// IsValidPath reports whether name is absolute and clean, and short enough for the kernel.
func IsValidPath(name string) bool {
	return path.IsAbs(name) && path.Clean(name) == name && len(name) < maxPathSize && !strings.ContainsRune(name, 0)
}

// IsWithin reports whether name is directory or below it. Both are clean, and directory is not "/".
func IsWithin(name, directory string) bool {
	rest, found := strings.CutPrefix(name, directory)
	return found && (rest == "" || rest[0] == '/')
}

// ResolveRealPath returns the absolute path without symbolic links of the existing file at name.
func ResolveRealPath(name string) (string, error) {
	absolute, err := filepath.Abs(name)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}
