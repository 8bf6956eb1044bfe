package userfiles

import (
	"errors"

	"golang.org/x/sys/unix"
)

// hasAdvisoryLock reports whether a process holds a lock of flock or fcntl on the file at path. Only an attempt can show the former.
func hasAdvisoryLock(path string) bool {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK {
		return true
	}
	defer unix.Flock(descriptor, unix.LOCK_UN) //nolint:errcheck // A concurrent fork may hold the descriptor beyond its close.
	return errors.Is(unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}
