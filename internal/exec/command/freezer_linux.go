package command

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
)

// freezer stops and continues the descendants of one supervisor.
type freezer interface {
	// advanceFreeze asks every thread to stop, without waiting. Unless isFrozen, it must be called
	// again, while t holds its stops; tids then holds threads that were asked and may need the processor in order to comply.
	advanceFreeze(t *tracing.Tracer) (isFrozen bool, tids []int, err error)
	thawProcesses(t *tracing.Tracer) error
}

// cgroupFreezer uses the cgroup v2 freezer.
type cgroupFreezer struct {
	cgroup      kernel.Cgroup
	isRequested bool
}

// advanceFreeze reads cgroup.events instead of waiting for its notification, which the kernel delays by
// up to 10 ms after the previous one.
func (f *cgroupFreezer) advanceFreeze(*tracing.Tracer) (bool, []int, error) {
	if !f.isRequested {
		if err := f.cgroup.WriteFile("cgroup.freeze", "1"); err != nil {
			return false, nil, err
		}
		f.isRequested = true
	}
	isFrozen, err := f.readFrozen()
	if err != nil {
		return false, nil, err
	}
	tids, err := kernel.ReadIntegers(f.cgroup.GetFilePath("cgroup.threads"))
	// A thread that its tracer has just continued counts as frozen until it is scheduled, and then completes its system call.
	if err != nil || !isFrozen || slices.ContainsFunc(tids, isRunnable) {
		return false, tids, err
	}
	isFrozen, err = f.readFrozen()
	return isFrozen, tids, err
}

func (f *cgroupFreezer) readFrozen() (bool, error) {
	events, err := kernel.ReadFile(f.cgroup.GetFilePath("cgroup.events"))
	return bytes.Contains(events, []byte("frozen 1")) || bytes.Contains(events, []byte("populated 0")), err
}

func isRunnable(tid int) bool {
	letter, _ := kernel.ReadStateLetter(kernel.ThreadStatus{PID: tid, TID: tid}.GetPath())
	return letter == 'R'
}

func (f *cgroupFreezer) thawProcesses(*tracing.Tracer) error {
	f.isRequested = false
	return f.cgroup.WriteFile("cgroup.freeze", "0")
}

// signalFreezer needs no cgroup. It holds each thread with ptrace. One that has a tracer within the command is
// held by that. Any other that cannot or must not be traced gets SIGSTOP and SIGCONT, which its process and its parent can observe.
type signalFreezer struct {
	supervisorPID int
	// batchDone is nil unless the tracer is asking threads to stop.
	batchDone <-chan struct{}
	// signalled holds the processes to continue, parents first. A process that had stopped itself is not
	// among them. The handles are immune to the reuse of pids during a long freeze.
	signalled     []*os.Process
	signalledPIDs map[int]bool
	// heldTIDs are the threads of signalled, once the freeze is confirmed.
	heldTIDs []int
}

// advanceFreeze confirms only if two consecutive listings are equal and show every thread stopped,
// because one listing can miss a process whose parent exits meanwhile.
func (f *signalFreezer) advanceFreeze(t *tracing.Tracer) (bool, []int, error) {
	var previous []kernel.ThreadStatus
	for listingCount := 0; ; listingCount++ {
		threads, err := kernel.ListDescendantThreads(f.supervisorPID)
		if err != nil {
			return false, nil, err
		}
		if isSettled, tids, err := f.stopThreads(t, threads); err != nil || !isSettled {
			return false, tids, err
		}
		if listingCount > 0 && slices.Equal(threads, previous) {
			f.holdSignalledThreads(t, threads)
			return true, nil, nil
		}
		previous = threads
	}
}

// stopThreads asks each thread to stop. isSettled is true if none can run; tids are those that will stop before they do.
//
// A process gets SIGSTOP only once its ancestors have stopped. A parent inside waitpid with WUNTRACED, such
// as a shell with job control, would otherwise learn of the stop and act on it after the thaw.
func (f *signalFreezer) stopThreads(t *tracing.Tracer, threads []kernel.ThreadStatus) (isSettled bool, tids []int, err error) {
	allThreads := threads
	threads = slices.DeleteFunc(slices.Clone(threads), func(thread kernel.ThreadStatus) bool {
		return thread.State == kernel.StateStopped || thread.State == kernel.StateExited
	})
	var targetTIDs []int
	// A refusal counts only if the thread is still there in a later listing, because an exiting thread is refused too.
	earlierOutcomes := t.GetOutcomes()
	for _, thread := range threads {
		targetTIDs = append(targetTIDs, thread.TID)
	}
	f.interruptThreads(t, targetTIDs)
	outcomes := t.GetOutcomes()
	isSettled = true
	blocksChildren := map[int]bool{}
	for _, thread := range threads {
		isDeferred := blocksChildren[thread.ParentPID]
		blocksChildren[thread.PID] = blocksChildren[thread.PID] || isDeferred || thread.MayRun()
		isAsked := outcomes[thread.TID]
		if _, wasTried := earlierOutcomes[thread.TID]; wasTried && !isAsked && !isDeferred {
			if err := f.signalThread(thread, allThreads); err != nil {
				return false, nil, err
			}
			isAsked = true
		}
		isSettled = isSettled && isAsked && !thread.MayRun()
		if isAsked && thread.MayRun() {
			tids = append(tids, thread.TID)
		}
	}
	return isSettled, tids, nil
}

// hasSanitizer recognizes LeakSanitizer by its terabytes of address space. At its exit, such a process forks a child
// that attaches to it, and fails if it has been seized while that child could run.
func hasSanitizer(tid int) bool {
	const minSize = 2 << 40
	return kernel.ParseField(kernel.ReadThreadStatus(tid), "VmSize:")<<10 >= minSize
}

// holdSignalledThreads keeps the SIGCONT of a shell's fg from continuing a console command. No thread may be running.
func (f *signalFreezer) holdSignalledThreads(t *tracing.Tracer, threads []kernel.ThreadStatus) {
	for _, thread := range threads {
		if f.signalledPIDs[thread.PID] {
			f.heldTIDs = append(f.heldTIDs, thread.TID)
		}
	}
	if len(f.heldTIDs) > 0 {
		<-t.InterruptThreads(f.heldTIDs, nil)
	}
}

// interruptThreads asks tids to stop, unless an earlier batch is unfinished.
func (f *signalFreezer) interruptThreads(t *tracing.Tracer, tids []int) {
	if f.batchDone == nil && len(tids) > 0 {
		f.batchDone = t.InterruptThreads(tids, hasSanitizer)
	}
	if f.batchDone != nil {
		select {
		case <-f.batchDone:
			f.batchDone = nil
		case <-time.After(tracing.SeizeTimeout):
		}
	}
}

// signalThread addresses the thread, because a signal to its process might go to one that cannot take it, such as one in vfork.
func (f *signalFreezer) signalThread(thread kernel.ThreadStatus, allThreads []kernel.ThreadStatus) error {
	status := kernel.ReadThreadStatus(thread.TID)
	tracerTID := int(kernel.ParseField(status, "TracerPid:"))
	if index := slices.IndexFunc(allThreads, func(other kernel.ThreadStatus) bool { return other.TID == tracerTID }); index >= 0 {
		if allThreads[index].MayRun() {
			return nil
		}
		// GDB would report SIGSTOP. A traced thread waits for its tracer at any signal, and debuggers pass these on in silence.
		for _, signal := range []unix.Signal{unix.SIGURG, unix.SIGWINCH} {
			if !kernel.HasSignal(status, "SigBlk:", signal) && !kernel.HasSignal(status, "SigCgt:", signal) {
				return kernel.SendThreadSignal(thread, signal)
			}
		}
	}
	if !f.signalledPIDs[thread.PID] {
		process, err := os.FindProcess(thread.PID)
		if err != nil {
			return err
		}
		f.signalled = append(f.signalled, process)
		f.signalledPIDs[thread.PID] = true
	}
	return kernel.SendThreadSignal(thread, unix.SIGSTOP)
}

// thawProcesses continues children first, so that a parent with job control does not find them stopped.
func (f *signalFreezer) thawProcesses(t *tracing.Tracer) error {
	// A sanitizer must find its process untraced as soon as it runs.
	if len(f.heldTIDs) > 0 {
		<-t.DetachStoppedThreads(f.heldTIDs)
	}
	var failure error
	for _, process := range slices.Backward(f.signalled) {
		if err := process.Signal(unix.SIGCONT); !errors.Is(err, os.ErrProcessDone) {
			failure = errors.Join(failure, err)
		}
		failure = errors.Join(failure, process.Release())
	}
	f.signalled, f.heldTIDs, f.batchDone = nil, nil, nil
	clear(f.signalledPIDs)
	return failure
}
