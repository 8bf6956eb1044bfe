package supervisor

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/kernel"
)

// signalAllProcesses implements SignalRequest.ReachesAllProcesses. It returns when the job has ended or been killed.
func (j *job) signalAllProcesses(signal unix.Signal) {
	// The children of a process that exits before their listing become children of the supervisor, and a later pass finds them.
	for isSignaled := map[int]bool{}; !wakeup.IsClosed(j.done) && !wakeup.IsClosed(j.killed); {
		if !signalNewChildren(os.Getpid(), signal, isSignaled) {
			time.Sleep(childPollInterval)
		}
	}
}

// signalNewChildren signals the children of parentPID that isSignaled lacks, each before its own descendants, so that
// Make has its signal before it sees the exit of a recipe. It spares what a signaled process starts for its cleanup.
func signalNewChildren(parentPID int, signal unix.Signal, isSignaled map[int]bool) (hasSignaled bool) {
	tids, _ := kernel.ListThreadIDs(parentPID) // The process may have exited.
	for _, tid := range tids {
		children, _ := kernel.ReadIntegers(kernel.ThreadStatus{PID: parentPID, TID: tid}.GetPath() + "children")
		for _, pid := range children {
			if !isSignaled[pid] {
				isSignaled[pid], hasSignaled = true, true
				_, _ = unix.Kill(pid, signal), unix.Kill(pid, unix.SIGCONT) // It may have exited.
				signalNewChildren(pid, signal, isSignaled)
			}
		}
	}
	return hasSignaled
}

// terminateWithoutAgent gives a job with PrepareRequest.DeletesPartialOutputs the signal and grace period that its lost agent would.
func (j *job) terminateWithoutAgent() {
	if !j.request.DeletesPartialOutputs || j.firstPID.Load() == 0 || j.isFirstReaped.Load() {
		return
	}
	j.handleSignalRequest(SignalRequest{Signal: unix.SIGTERM, ReachesAllProcesses: true, AwaitsDescendants: true})
	if j.Cgroup != "" {
		_ = j.Cgroup.WriteFile("cgroup.freeze", "0") // SIGKILL also ends frozen processes.
	}
	select {
	case <-j.done:
	case <-time.After(GracePeriod):
	}
}
