package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

const lockFileName = "lock"

// checkForeignFiles refuses a directory that no agent has used, if it has files in a subdirectory that an agent clears.
func checkForeignFiles(directory string) error {
	for _, marker := range []string{lockFileName, "artifacts/format_version"} {
		if info, err := os.Stat(filepath.Join(directory, marker)); err == nil && info.Mode().IsRegular() {
			return nil
		}
	}
	for _, name := range []string{"artifacts", "cache", "commands", "logs", "views"} {
		// A subdirectory that cannot be listed cannot be cleared either.
		if entries, _ := os.ReadDir(filepath.Join(directory, name)); len(entries) > 0 {
			return fmt.Errorf("data directory %s is not a node's, and contains %s/%s, which a node would delete; expected a new or empty directory", directory, name, entries[0].Name())
		}
	}
	return nil
}

// lockDataDirectory creates directory and keeps a second agent out of it, which would delete this
// one's event logs and commands at its start.
func lockDataDirectory(directory string) (unlock func(), err error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	if err := checkForeignFiles(directory); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, lockFileName))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	if !locked {
		return nil, fmt.Errorf("data directory %s is in use by another node", directory)
	}
	return func() { _ = lock.Close() }, nil
}
