package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/gofrs/flock"
)

const lockFileName = "lock"

// checkForeignFiles refuses a directory that no agent has used, if it has files at a path that an agent clears or replaces.
func checkForeignFiles(directory string) error {
	for _, marker := range []string{lockFileName, "artifacts/format_version"} {
		if info, err := os.Stat(filepath.Join(directory, marker)); err == nil && info.Mode().IsRegular() {
			return nil
		}
	}
	if history, err := openHistoryFile(directory); err == nil && history.saved != nil {
		return nil
	}
	for _, name := range []string{"artifacts", "cache", "commands", "logs", "views", historyFileName} {
		path := filepath.Join(directory, name)
		entries, err := os.ReadDir(path)
		if index := slices.IndexFunc(entries, func(entry os.DirEntry) bool { return isForeignEntry(filepath.Join(path, entry.Name())) }); index >= 0 {
			path = filepath.Join(path, entries[index].Name())
		} else if !errors.Is(err, syscall.ENOTDIR) {
			continue
		}
		return fmt.Errorf("data directory %s is not a node's, and contains %s, which a node could delete; expected a new or empty directory", directory, path)
	}
	return nil
}

// isForeignEntry is false only for the lost+found of a new file system, which is empty or inaccessible to the agent.
func isForeignEntry(path string) bool {
	if filepath.Base(path) != "lost+found" {
		return true
	}
	entries, err := os.ReadDir(path)
	return len(entries) > 0 || err != nil && !errors.Is(err, os.ErrPermission)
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
