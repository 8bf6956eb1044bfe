//go:build unix

package watchdog

import (
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// NewDetachedAttributes keeps the signals of the client's terminal and process group from a child process.
func NewDetachedAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

// releaseInheritedFiles closes the descriptors of the client's caller, such as the lock of flock. Those of this process close on exec.
func releaseInheritedFiles() {
	entries, _ := os.ReadDir("/dev/fd") // After an error, they stay open until the exit.
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name()) // All names are numbers.
		if flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFD, 0); err == nil && descriptor > unix.Stderr && flags&unix.FD_CLOEXEC == 0 {
			_ = unix.Close(descriptor)
		}
	}
}
