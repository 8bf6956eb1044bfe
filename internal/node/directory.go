package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// lockDataDirectory creates directory and keeps a second agent out of it, which would delete this
// one's event logs and commands at its start.
func lockDataDirectory(directory string) (unlock func(), err error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock := flock.New(filepath.Join(directory, "lock"))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	if !locked {
		return nil, fmt.Errorf("data directory %s is in use by another node", directory)
	}
	return func() { _ = lock.Close() }, nil
}
