package remotemake

import (
	"bytes"
	"os"
	"syscall"

	"allstop/internal/exec/command/kernel"
)

// countActiveProcesses returns the number of descendants of this process that proceed without the help of another one.
// A compiler that sleeps in pause counts too, and so does a process whose only children have exited.
func countActiveProcesses() int {
	threads, _ := kernel.ListDescendantThreads(os.Getpid()) // A partial listing only releases waiters early.
	isActive, hasLiveChild := map[int]bool{}, map[int]bool{}
	for _, thread := range threads {
		hasLiveChild[thread.ParentPID] = hasLiveChild[thread.ParentPID] || thread.State != kernel.StateExited
	}
	for _, thread := range threads {
		if thread.State != kernel.StateExited && !isBlocked(thread, hasLiveChild[thread.PID]) {
			isActive[thread.PID] = true
		}
	}
	return len(isActive)
}

// isBlocked reports whether thread sleeps until another process acts.
func isBlocked(thread kernel.ThreadStatus, hasLiveChild bool) bool {
	if letter, _ := kernel.ReadStateLetter(thread.GetPath()); letter != 'S' {
		return false
	}
	function, _ := kernel.ReadFile(thread.GetPath() + "wchan") // It is 0 for a thread that has woken.
	isAwaitingExitedChild := bytes.Equal(function, []byte("do_wait")) && !hasLiveChild
	return len(function) > 1 && !isAwaitingExitedChild && !bytes.Contains(function, []byte("nanosleep")) && !bytes.Contains(function, []byte("pause"))
}

// newChildAttributes sends SIGTERM to a child at the death of this process.
func newChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
}
