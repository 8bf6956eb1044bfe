package identity

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"allstop/internal/base/durablefile"
)

// WriteCredentials replaces the file at path with bundle atomically, with mode 0600.
func WriteCredentials(path string, bundle []byte) error {
	if err := writePrivateFile(path, bundle, durablefile.ReplaceFile); err != nil {
		return fmt.Errorf("write credentials %s: %w", path, err)
	}
	return nil
}

// readPrivateFile refuses a file that all users or a group can access.
func readPrivateFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o006 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("%s has mode %04o, which exposes its private key to all users; run chmod 600 %[1]s", path, mode)
	}
	if mode := info.Mode().Perm(); mode&0o060 != 0 && runtime.GOOS != "windows" && !isGroupExcludedByACL(path) {
		return nil, fmt.Errorf("%s has mode %04o, which exposes its private key to a group; run chmod 600 %[1]s", path, mode)
	}
	return os.ReadFile(path)
}

// writePrivateFile creates the directory of path, and calls write with mode 0600.
func writePrivateFile(path string, content []byte, write func(string, []byte, fs.FileMode) error) error {
	if err := durablefile.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return write(path, content, 0o600)
}
