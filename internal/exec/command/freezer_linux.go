package command

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
)

// freezer stops and continues the descendants of one supervisor.
type freezer interface {
	// advanceFreeze requests that every thread stop, and does not wait. If isFrozen is false, the
	// caller must call it again, and tids lists the threads that have received the request and may
	// need CPU time to stop. t must hold its stops (Tracer.HoldStops).
	advanceFreeze(t *tracing.Tracer) (isFrozen bool, tids []int, err error)
	thawProcesses(t *tracing.Tracer) error
}

// cgroupFreezer uses the cgroup v2 freezer.
type cgroupFreezer struct {
	cgroup      kernel.Cgroup
	isRequested bool
	// pollCount is the number of calls of advanceFreeze in this freeze.
	pollCount int
}

// advanceFreeze reads cgroup.events instead of waiting for its notification, which the kernel delays by
// up to 10 ms after the previous one.
func (f *cgroupFreezer) advanceFreeze(t *tracing.Tracer) (bool, []int, error) {
	if !f.isRequested {
		if err := f.cgroup.WriteFile("cgroup.freeze", "1"); err != nil {
			return false, nil, err
		}
		f.isRequested, f.pollCount = true, 0
	}
	isFrozen, err := f.readFrozen()
	if err != nil {
		return false, nil, err
	}
	tids, err := kernel.ReadIntegers(f.cgroup.GetFilePath("cgroup.threads"))
	if f.pollCount++; err == nil && !isFrozen && f.pollCount > quickPollCount && areStoppedOrExiting(tids) && hasExitingThread(t.SupervisorPID) {
		// One pass can miss a thread that another has created or woken just before it stopped.
		laterTIDs, err := kernel.ReadIntegers(f.cgroup.GetFilePath("cgroup.threads"))
		return err == nil && slices.Equal(tids, laterTIDs) && areStoppedOrExiting(tids), tids, err
	}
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

// quickPollCount is the number of polls in which most freezes end. They spare the reads of areStoppedOrExiting.
const quickPollCount = 3

// hasExitingThread reports whether the cgroup has a thread that it never counts as frozen. Some kernels omit that from cgroup.threads.
func hasExitingThread(supervisorPID int) bool {
	threads, _ := kernel.ListDescendantThreads(supervisorPID) // The next poll repeats it.
	return slices.ContainsFunc(threads, func(thread kernel.ThreadStatus) bool { return thread.State != kernel.StateExited && thread.IsExiting() })
}

// areStoppedOrExiting follows the request to freeze, which has ended each interruptible sleep but that in the freezer.
func areStoppedOrExiting(tids []int) bool {
	return !slices.ContainsFunc(tids, func(tid int) bool {
		thread := kernel.ThreadStatus{PID: tid, TID: tid}
		if letter, _ := kernel.ReadStateLetter(thread.GetPath()); letter == 'S' || thread.IsExiting() {
			return false
		}
		thread.State, _ = kernel.ReadThreadState(thread.GetPath()) // After an error, the next listing lacks the thread.
		return thread.MayRun()
	})
}

func isRunnable(tid int) bool {
	letter, _ := kernel.ReadStateLetter(kernel.ThreadStatus{PID: tid, TID: tid}.GetPath())
	return letter == 'R'
}

// thawProcesses first gives each traced thread a ptrace stop, at which the tracer resumes the call that the freeze has interrupted.
func (f *cgroupFreezer) thawProcesses(t *tracing.Tracer) error {
	if tids, err := kernel.ReadIntegers(f.cgroup.GetFilePath("cgroup.threads")); err == nil && f.isRequested {
		t.PrepareThaw(tids)
	}
	f.isRequested = false
	return f.cgroup.WriteFile("cgroup.freeze", "0")
}

// signalFreezer needs no cgroup. It stops each thread with ptrace. A thread that a process of the
// command traces is stopped by that tracer. Any other thread that cannot or must not be traced gets
// SIGSTOP and SIGCONT, which its process and its parent can observe.
type signalFreezer struct {
	supervisorPID int
	// isExcluded reports whether thread tid must not be seized while it runs.
	isExcluded func(tid int) bool
	// seizesParentsFirst is set if no filter reports the command's calls of ptrace.
	seizesParentsFirst bool
	// batchDone is nil unless the tracer is asking threads to stop.
	batchDone <-chan struct{}
	// signalled holds the processes that need SIGCONT, parents first. It excludes processes that had stopped
	// themselves. Unlike a pid, an os.Process cannot be reused during a long freeze.
	signalled     []*os.Process
	signalledPIDs map[int]bool
	// wokenTIDs has the threads that a signal of the freezer has woken. Those of signalled are added at the thaw.
	wokenTIDs map[int]bool
	// heldTIDs are the threads of the processes of signalled that have several, once the freeze is confirmed.
	// heldSoleTIDs are those of the others, parents first.
	heldTIDs, heldSoleTIDs []int
}

// advanceFreeze returns true only if two consecutive listings are equal and show every thread as
// stopped, because one listing can miss a process whose parent exits during it.
func (f *signalFreezer) advanceFreeze(t *tracing.Tracer) (bool, []int, error) {
	var previous []kernel.ThreadStatus
	for listingCount := 0; ; listingCount++ {
		// ptrace also fails for an exiting thread, so a thread counts as untraceable only if a listing after the failure still has it.
		earlierResults := t.GetInterruptResults()
		threads, err := kernel.ListDescendantThreads(f.supervisorPID)
		if err != nil {
			return false, nil, err
		}
		if isQuiescent, tids, err := f.stopThreads(t, threads, earlierResults); err != nil || !isQuiescent {
			return false, tids, err
		}
		if listingCount > 0 && slices.Equal(threads, previous) {
			f.holdSignalledThreads(t, threads)
			return true, nil, nil
		}
		previous = threads
	}
}

// stopThreads requests that each of threads stop. isQuiescent is true if none of them can run. tids
// lists those that have not stopped yet, but will stop before they run user code.
// earlierResults is t.GetInterruptResults from before the listing of threads.
//
// A process gets SIGSTOP only once its ancestors have stopped. A parent inside waitpid with WUNTRACED, such
// as a shell with job control, would otherwise learn of the stop and act on it after the thaw.
func (f *signalFreezer) stopThreads(t *tracing.Tracer, threads []kernel.ThreadStatus, earlierResults map[int]bool) (isQuiescent bool, tids []int, err error) {
	allThreads := threads
	threads = slices.DeleteFunc(slices.Clone(threads), func(thread kernel.ThreadStatus) bool {
		return thread.State == kernel.StateStopped || thread.State == kernel.StateExited || thread.IsExiting()
	})
	var targetTIDs []int
	for _, thread := range threads {
		targetTIDs = append(targetTIDs, thread.TID)
	}
	f.interruptThreads(t, targetTIDs, f.listDeferredThreads(allThreads, earlierResults))
	results := t.GetInterruptResults()
	isQuiescent = true
	blocksChildren := map[int]bool{}
	for _, thread := range threads {
		isDeferred := blocksChildren[thread.ParentPID]
		blocksChildren[thread.PID] = blocksChildren[thread.PID] || isDeferred || thread.MayRun()
		isStopRequested := results[thread.TID]
		if wasInterrupted, wasTried := earlierResults[thread.TID]; wasTried && !wasInterrupted && !isStopRequested && !isDeferred {
			if err := f.signalThread(thread, allThreads); err != nil {
				return false, nil, err
			}
			isStopRequested = true
		}
		isQuiescent = isQuiescent && isStopRequested && !thread.MayRun()
		if isStopRequested && thread.MayRun() {
			tids = append(tids, thread.TID)
		}
	}
	return isQuiescent, tids, nil
}

// holdSignalledThreads also stops the threads of f.signalled with ptrace, so that the SIGCONT of a
// shell's fg does not continue a console command. None of threads may be running.
func (f *signalFreezer) holdSignalledThreads(t *tracing.Tracer, threads []kernel.ThreadStatus) {
	threadCounts := map[int]int{}
	for _, thread := range threads {
		threadCounts[thread.PID]++
	}
	for _, thread := range threads {
		switch {
		case !f.signalledPIDs[thread.PID]:
		case threadCounts[thread.PID] == 1:
			f.heldSoleTIDs = append(f.heldSoleTIDs, thread.TID)
		default:
			f.heldTIDs = append(f.heldTIDs, thread.TID)
		}
	}
	if tids := slices.Concat(f.heldTIDs, f.heldSoleTIDs); len(tids) > 0 {
		<-t.InterruptThreads(tids, nil)
	}
}

// listDeferredThreads returns those of threads that must not be seized yet: their parent may be inside a call that attaches to a new child,
// which an interruption does not end. A process with children is not new, so a tree of any depth takes two rounds. A parent in
// uninterruptible sleep is not about to attach. One that cannot be seized is not awaited either, because it may be waiting for that child, its tracer.
func (f *signalFreezer) listDeferredThreads(threads []kernel.ThreadStatus, results map[int]bool) (tids []int) {
	if !f.seizesParentsFirst {
		return nil
	}
	isAwaited, hasChildren := map[int]bool{}, map[int]bool{}
	for _, thread := range threads {
		hasChildren[thread.ParentPID] = true
		if isInterrupted, isTried := results[thread.TID]; thread.State == kernel.StateRunning && (isInterrupted || !isTried) && !thread.IsExiting() {
			isAwaited[thread.PID] = true
		}
	}
	for _, thread := range threads {
		if isAwaited[thread.ParentPID] && !hasChildren[thread.PID] {
			tids = append(tids, thread.TID)
		}
	}
	return tids
}

// interruptThreads asks tids to stop, unless an earlier batch is unfinished.
func (f *signalFreezer) interruptThreads(t *tracing.Tracer, tids, deferredTIDs []int) {
	if f.batchDone == nil && len(tids) > 0 {
		f.batchDone = t.InterruptThreads(tids, f.isExcluded, deferredTIDs...)
	}
	// This polls, because a goroutine that blocks on a channel loses the benefit of kernel.BoostGoroutine.
	for startTime := time.Now(); f.batchDone != nil && time.Since(startTime) < tracing.SeizeTimeout; {
		if wakeup.IsClosed(f.batchDone) {
			f.batchDone = nil
		} else {
			kernel.SleepBetweenPolls(0)
		}
	}
}

// signalThread sends the signal to thread itself, because the kernel might deliver a signal for
// the process to a thread that cannot handle it, such as one in vfork.
func (f *signalFreezer) signalThread(thread kernel.ThreadStatus, allThreads []kernel.ThreadStatus) error {
	status := kernel.ReadThreadStatus(thread.TID)
	tracerTID := int(kernel.ParseField(status, "TracerPid:"))
	if index := slices.IndexFunc(allThreads, func(other kernel.ThreadStatus) bool { return other.TID == tracerTID }); index >= 0 {
		if allThreads[index].MayRun() {
			return nil
		}
		// A process of the command traces thread, and GDB would report SIGSTOP to its user. Any signal stops a traced thread
		// until its tracer continues it, and debuggers forward SIGURG and SIGWINCH without a message.
		for _, signal := range []unix.Signal{unix.SIGURG, unix.SIGWINCH} {
			if !kernel.HasSignal(status, "SigBlk:", signal) && !kernel.HasSignal(status, "SigCgt:", signal) {
				f.wokenTIDs[thread.TID] = true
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
	for pid := range f.signalledPIDs {
		tids, _ := kernel.ListThreadIDs(pid) // The process may have exited.
		for _, tid := range tids {
			f.wokenTIDs[tid] = true
		}
	}
	if len(f.wokenTIDs) > 0 {
		t.PrepareThaw(slices.Collect(maps.Keys(f.wokenTIDs)))
	}
	// LeakSanitizer needs all threads of its process to be untraced from the moment that one runs again.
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
	// These run only after the last SIGCONT, which would discard a SIGSTOP that they send, as the PTRACE_ATTACH of LeakSanitizer's tracer does.
	if len(f.heldSoleTIDs) > 0 {
		<-t.DetachStoppedThreads(f.heldSoleTIDs)
	}
	if f.seizesParentsFirst {
		t.DetachSelfStoppedThreads()
	}
	f.signalled, f.heldTIDs, f.heldSoleTIDs, f.batchDone = nil, nil, nil, nil
	clear(f.signalledPIDs)
	clear(f.wokenTIDs)
	return failure
}
