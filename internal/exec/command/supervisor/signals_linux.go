package supervisor

import (
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/kernel"
)

// childPollInterval is the time between two checks whether a signaled command still has a process.
const childPollInterval = 10 * time.Millisecond

func (j *job) handleSignalRequest(request SignalRequest) {
	j.awaitsDescendants.Store(request.AwaitsDescendants)
	switch {
	case request.ReachesAllProcesses:
		go j.signalAllProcesses(request.Signal)
	case request.IsForFirstProcess:
		if pid := int(j.firstPID.Load()); pid != 0 && !j.isFirstReaped.Load() {
			_ = unix.Kill(pid, request.Signal) // It may have exited.
		}
	case request.Signal != 0 && (!request.EndsWithFirstProcess || !j.isFirstReaped.Load()):
		if request.ReachesSharedGroup {
			j.signalSharedGroup(request.Signal)
		}
		j.signalProcessGroup(request.Signal)
		// A command in the background of the user's terminal is stopped by job control once it uses that terminal.
		// The wrapper of a Bazel test traps SIGCONT too, and then misses SIGTERM.
		if j.request.Convention != pb.ProcessConvention_PROCESS_CONVENTION_MESON && !j.request.isBazelAction() {
			j.signalProcessGroup(unix.SIGCONT)
		}
	}
	if request.EndsWithFirstProcess {
		kernel.CloseFiles(j.outputReaders)
	}
}

// awaitDescendants implements SignalRequest.AwaitsDescendants. The first process must have been reaped.
func (j *job) awaitDescendants() {
	for j.awaitsDescendants.Load() && !wakeup.IsClosed(j.killed) && hasChildren() {
		time.Sleep(childPollInterval)
	}
}

// signalSharedGroup spares the members of that group which do not belong to the command.
func (j *job) signalSharedGroup(signal unix.Signal) {
	if wakeup.IsClosed(j.done) {
		return
	}
	for _, pid := range listDescendantsInGroup(j.request.ProcessGroupID) {
		_, _ = unix.Kill(pid, signal), unix.Kill(pid, unix.SIGCONT) // It may have exited.
	}
}

func (j *job) signalProcessGroup(signal unix.Signal) {
	if groupID := int(j.groupLeaderPID.Load()); groupID != 0 && !wakeup.IsClosed(j.done) && hasDescendantInGroup(groupID) {
		_ = unix.Kill(-groupID, signal) // The group may have ended.
	}
	if pid := int(j.firstPID.Load()); pid != 0 && !wakeup.IsClosed(j.done) && (!j.isFirstReaped.Load() || !isProcessIDUsed(pid) && hasDescendantInGroup(pid)) {
		_ = unix.Kill(-pid, signal) // A console command has no group of its own.
	}
}

func hasDescendantInGroup(groupID int) bool { return len(listDescendantsInGroup(groupID)) > 0 }

// listDescendantsInGroup returns each pid once.
func listDescendantsInGroup(groupID int) (pids []int) {
	threads, _ := kernel.ListDescendantThreads(os.Getpid()) // killDescendants ends what a failed listing has missed.
	for _, thread := range threads {
		if id, err := unix.Getpgid(thread.PID); err == nil && id == groupID && !slices.Contains(pids, thread.PID) {
			pids = append(pids, thread.PID)
		}
	}
	return pids
}

// isProcessIDUsed reports whether a process has pid. No new process gets the id of a group that still has a member.
func isProcessIDUsed(pid int) bool { return !errors.Is(unix.Kill(pid, 0), unix.ESRCH) }
