package supervisor

import (
	"errors"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// createGroupLeader returns the pid of a zombie that leads a new process group. Other processes can join the group until it is reaped.
func createGroupLeader() (pid int, err error) {
	// Another goroutine does not run on the launcher thread, whose children get the command's root directory, filter and tracer.
	var fork sync.WaitGroup
	fork.Go(func() {
		// Without a socket, this supervisor would exit by itself.
		pid, err = syscall.ForkExec("/proc/self/exe", []string{ProcessName}, &syscall.ProcAttr{Sys: &syscall.SysProcAttr{Setpgid: true}})
	})
	if fork.Wait(); err != nil {
		return 0, err
	}
	_ = unix.Kill(pid, unix.SIGKILL) // The child exists until it is reaped.
	waitForChild(pid, unix.WNOWAIT)
	return pid, nil
}

// waitForChild returns once the child pid has exited. It passes options to waitid.
func waitForChild(pid, options int) {
	var info unix.Siginfo
	for {
		if err := unix.Waitid(unix.P_PID, pid, &info, unix.WEXITED|options, nil); !errors.Is(err, unix.EINTR) {
			return
		}
	}
}
