package command

import (
	"bytes"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// freezer stops and continues the descendants of one supervisor.
type freezer interface {
	// advanceFreeze asks every thread to stop, without waiting. Unless isFrozen, it must be called
	// again; tids then holds threads that were asked and may need the processor in order to comply.
	advanceFreeze() (isFrozen bool, tids []int, err error)
	thawProcesses() error
}

// cgroupFreezer uses the cgroup v2 freezer.
type cgroupFreezer struct {
	cgroup      cgroup
	isRequested bool
}

// advanceFreeze reads cgroup.events instead of waiting for its notification, which the kernel delays by
// up to 10 ms after the previous one.
func (f *cgroupFreezer) advanceFreeze() (bool, []int, error) {
	if !f.isRequested {
		if err := f.cgroup.writeFile("cgroup.freeze", "1"); err != nil {
			return false, nil, err
		}
		f.isRequested = true
	}
	events, err := readKernelFile(f.cgroup.getFilePath("cgroup.events"))
	if err != nil {
		return false, nil, err
	}
	if bytes.Contains(events, []byte("frozen 1")) || bytes.Contains(events, []byte("populated 0")) {
		return true, nil, nil
	}
	tids, err := readIntegers(f.cgroup.getFilePath("cgroup.threads"))
	return false, tids, err
}

func (f *cgroupFreezer) thawProcesses() error {
	f.isRequested = false
	return f.cgroup.writeFile("cgroup.freeze", "0")
}

// signalFreezer uses SIGSTOP and SIGCONT.
type signalFreezer struct {
	supervisorPID int
	// signalled holds the processes to continue, parents first. A process that had stopped itself is not
	// among them. The handles are immune to the reuse of pids during a long freeze.
	signalled     []*os.Process
	signalledPIDs map[int]bool
}

// advanceFreeze confirms only if two consecutive listings are equal and show every thread stopped,
// because one listing can miss a process whose parent exits meanwhile.
func (f *signalFreezer) advanceFreeze() (bool, []int, error) {
	var previous []threadStatus
	for listingCount := 0; ; listingCount++ {
		threads, err := listDescendantThreads(f.supervisorPID)
		if err != nil {
			return false, nil, err
		}
		if tids, err := f.stopThreads(threads); err != nil || len(tids) > 0 {
			return false, tids, err
		}
		if listingCount > 0 && slices.Equal(threads, previous) {
			return true, nil, nil
		}
		previous = threads
	}
}

// stopThreads signals each running thread, because a signal to its process might go to a thread that
// cannot take it, such as one in vfork. It returns no tids only if no thread is running.
//
// A process is signalled only once its ancestors have stopped. A parent inside waitpid with WUNTRACED, such
// as a shell with job control, would otherwise learn of the stop and act on it after the thaw.
func (f *signalFreezer) stopThreads(threads []threadStatus) (tids []int, err error) {
	blocksChildren := map[int]bool{}
	for _, thread := range threads {
		isDeferred := blocksChildren[thread.parentPID]
		if isDeferred || thread.state == stateRunning {
			blocksChildren[thread.pid] = true
		}
		if isDeferred || thread.state == stateStopped {
			continue
		}
		if !f.signalledPIDs[thread.pid] {
			process, err := os.FindProcess(thread.pid)
			if err != nil {
				return nil, err
			}
			f.signalled = append(f.signalled, process)
			f.signalledPIDs[thread.pid] = true
		}
		if err := unix.Tgkill(thread.pid, thread.tid, unix.SIGSTOP); err != nil && !isProcessGone(err) {
			return nil, os.NewSyscallError("tgkill", err)
		}
		if thread.state == stateRunning {
			tids = append(tids, thread.tid)
		}
	}
	return tids, nil
}

// thawProcesses continues children first, so that a parent with job control does not find them stopped.
func (f *signalFreezer) thawProcesses() error {
	var failure error
	for _, process := range slices.Backward(f.signalled) {
		if err := process.Signal(unix.SIGCONT); !errors.Is(err, os.ErrProcessDone) {
			failure = errors.Join(failure, err)
		}
		failure = errors.Join(failure, process.Release())
	}
	f.signalled = nil
	clear(f.signalledPIDs)
	return failure
}
