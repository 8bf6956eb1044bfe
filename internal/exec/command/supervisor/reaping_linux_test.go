package supervisor

import (
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// startChildWithoutExitSignal returns the pid of a child that exits with code 7 after duration, and sends no SIGCHLD.
//
//go:norace
//go:nosplit
func startChildWithoutExitSignal(duration *syscall.Timespec) (pid uintptr, errno syscall.Errno) {
	if pid, _, errno = syscall.RawSyscall6(syscall.SYS_CLONE, 0, 0, 0, 0, 0, 0); pid == 0 && errno == 0 {
		_, _, _ = syscall.RawSyscall6(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(duration)), 0, 0, 0, 0, 0)
		_, _, _ = syscall.RawSyscall6(syscall.SYS_EXIT_GROUP, 7, 0, 0, 0, 0, 0)
	}
	return pid, errno
}

func TestExitIsSeenWithoutASignal(t *testing.T) {
	pid, errno := startChildWithoutExitSignal(&syscall.Timespec{Nsec: 50_000_000})
	require.Zero(t, errno)
	require.Equal(t, Exit{Code: 7}, reapUntilExit(int(pid)))
}
