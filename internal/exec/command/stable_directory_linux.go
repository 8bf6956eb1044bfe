package command

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/supervisor"
)

// Without a sandbox, a command sees the real path of its directory, and a compiler records that in its output.
// A command that runs again on another node must produce the same bytes, so all agents of one account derive
// the path from the command's key. A lock on the directory shows that its agent is alive.

// stableDirectories is the path of the directory that contains these command directories.
type stableDirectories string

// openStableDirectories removes the directories of agents that have died.
func openStableDirectories() (stableDirectories, error) {
	// TMPDIR may differ between agents, and may be too long for the path of a socket below it.
	parent := fmt.Sprint("/tmp/allstop-commands-", os.Geteuid())
	if err := os.Mkdir(parent, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	if info, err := os.Lstat(parent); err != nil {
		return "", err
	} else if !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return "", fmt.Errorf("%s is not a directory of uid %d; remove it", parent, os.Geteuid())
	}
	// Commands of another account must pass through it.
	if err := os.Chmod(parent, 0o711); err != nil {
		return "", err
	}
	entries, err := os.ReadDir(parent)
	for _, entry := range entries {
		if lock, _ := tryLockDirectory(filepath.Join(parent, entry.Name())); lock != nil {
			err = errors.Join(err, emptyDirectory(lock.Name()), os.Remove(lock.Name()), lock.Close())
		}
	}
	return stableDirectories(parent), err
}

// tryLockDirectory returns nil if another command holds path, or has just removed it.
func tryLockDirectory(path string) (*os.File, error) {
	lock, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	locked, _ := lock.Stat()
	if current, _ := os.Stat(path); err == nil && os.SameFile(locked, current) {
		return lock, nil
	}
	lock.Close()
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, nil
	}
	return nil, os.NewSyscallError("flock", err)
}

// createDirectory returns the first unlocked directory for key. The caller must remove directory before it calls unlock.
func (s stableDirectories) createDirectory(key []byte) (directory supervisor.Directory, unlock func(), err error) {
	digest := sha256.Sum256(key)
	for index := 0; ; index++ {
		path := fmt.Sprintf("%s/%x-%d", s, digest[:6], index)
		if err := os.MkdirAll(path, 0o700); err != nil {
			return "", nil, err
		}
		lock, err := tryLockDirectory(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", nil, err
		}
		if lock == nil {
			continue
		}
		if err := errors.Join(os.Chmod(path, 0o700), emptyDirectory(path), supervisor.Directory(path).CreateChildren()); err != nil {
			return "", nil, errors.Join(err, lock.Close())
		}
		return supervisor.Directory(path), func() { lock.Close() }, nil
	}
}
