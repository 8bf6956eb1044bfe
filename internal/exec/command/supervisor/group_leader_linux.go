package supervisor

import (
	"errors"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// createGroupLeader returns the pid of a zombie that leads a new process group. Other processes can join the group until it is reaped.
// It has no exit signal, so only a wait with __WALL reaps it.
func createGroupLeader() (pid int, err error) {
	// Another goroutine does not run on the launcher thread, whose children get the command's root directory, filter and tracer.
	var fork sync.WaitGroup
	var errno syscall.Errno
	fork.Go(func() { pid, errno = cloneGroupLeader() })
	if fork.Wait(); errno != 0 {
		return 0, errno
	}
	for {
		var info unix.Siginfo
		if err := unix.Waitid(unix.P_PID, pid, &info, unix.WEXITED|unix.WNOWAIT|unix.WALL, nil); !errors.Is(err, unix.EINTR) {
			return pid, err
		}
	}
}

// cloneGroupLeader forks without an exit signal, which syscall.ForkExec cannot do. The child must not enter the Go runtime.
//
//go:nosplit
//go:norace
func cloneGroupLeader() (int, syscall.Errno) {
	pid, _, errno := syscall.RawSyscall6(unix.SYS_CLONE, 0, 0, 0, 0, 0, 0)
	if pid == 0 && errno == 0 {
		// A new process is no session leader, so neither call fails.
		_, _, _ = syscall.RawSyscall(unix.SYS_SETPGID, 0, 0, 0)
		_, _, _ = syscall.RawSyscall(unix.SYS_EXIT_GROUP, 0, 0, 0)
	}
	return int(pid), errno
}
