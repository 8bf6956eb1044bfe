package tracing

import (
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/kernel"
)

const (
	// SeizeTimeout bounds one wait for the tracer's thread, which PTRACE_SEIZE blocks while the target thread is inside execve.
	SeizeTimeout = time.Millisecond
	// wakeupSignal interrupts the wait4 of a tracer's thread. The Go runtime discards it, and GDB passes it without stopping.
	wakeupSignal = unix.SIGVTALRM
)

// Tracer makes all of the agent's ptrace calls on the threads of one command. Unlike SIGSTOP and SIGCONT, a
// ptrace stop sends no signal to the process or to its parent. If the agent dies, the kernel kills the traced
// threads, so that they cannot keep running. All methods are safe for concurrent use.
type Tracer struct {
	SupervisorPID int
	hasOperations wakeup.Signal

	mutex sync.Mutex
	// thread makes all calls of ptrace. It is nil before the first operation.
	thread     *kernel.DisposableThread
	operations []func()
	isClosed   bool
	// No thread leaves its stop while holdCount is above 0.
	holdCount int
	stops     []Stop
	// interruptResults is the result of GetInterruptResults.
	interruptResults map[int]bool
	// watch is nil if each thread is detached at the end of its stop.
	watch *Watch
	// detachingTIDs holds the threads that are detached at the end of their next stop despite a watch.
	detachingTIDs map[int]bool
	// exitingTIDs holds the threads that were detached at their exit. Only the tracer's thread uses it.
	exitingTIDs map[int]bool
	// borrowers maps each thread that LendThread has released to the thread for which it did.
	borrowers map[int]int
	// isHoldingExits is set while a Watch holds a process that has begun to exit.
	isHoldingExits bool
	// transferringTIDs holds the threads that are detached, despite a watch, once they have completed a transfer.
	transferringTIDs map[int]bool
	// seizedTIDs holds the threads that a freeze has seized. They leave their stops as if there were no watch.
	seizedTIDs map[int]bool
	// Only the tracer's thread uses seizedTIDs, follower and transfers.
	follower  Follower
	transfers *transferContinuations
	// undoInterruption is as in NewTracer.
	undoInterruption func(tid int)
}

// Watch keeps the threads of a command traced between their stops.
type Watch struct {
	// LauncherTID is the supervisor's thread, which no freeze holds.
	LauncherTID int
	// KeepsStoppedProcesses keeps a process traced even while a signal has stopped it.
	KeepsStoppedProcesses bool
	// StopsAtSystemCalls stops each thread at the entry and the exit of each system call. It needs PTRACE_O_TRACESYSGOOD.
	StopsAtSystemCalls bool
	// AnswersListings is set if the agent performs getdents for the command. The answer to a continuation could be lost, so there is none.
	AnswersListings bool
	// FollowsSystemCalls, unless nil, selects further threads that stop there. It runs on the tracer's thread.
	FollowsSystemCalls func(tid int) bool
	// Options are the ptrace options of the command's threads.
	Options int
	// HandleEvent is HandleStop for the stops that deliver no signal, including that of an exit. It precedes the Follower.
	HandleEvent func(Stop) (isHeld bool)
	// HandleStop runs on the tracer's thread. If it returns true, all stops are held until a call of ReleaseStops.
	HandleStop func(Stop) (isHeld bool)
	// HandleExit, unless nil, runs on the tracer's thread when tid has ended, or has begun to, with status.
	HandleExit func(tid int, status unix.WaitStatus)
}

// reportExit calls HandleExit if stop is an exit. w may be nil.
func (w *Watch) reportExit(stop Stop) {
	switch {
	case w == nil || w.HandleExit == nil:
	case !stop.Status.Stopped():
		w.HandleExit(stop.TID, stop.Status)
	case stop.GetEvent() == unix.PTRACE_EVENT_EXIT:
		status, err := unix.PtraceGetEventMsg(stop.TID)
		if err != nil {
			status = uint(unix.SIGKILL) // Nothing else ends a ptrace stop.
		}
		w.HandleExit(stop.TID, unix.WaitStatus(status))
	}
}

// Stop is a ptrace stop of one thread.
type Stop struct {
	TID    int
	Status unix.WaitStatus
}

// GetEvent returns the PTRACE_EVENT value of the stop, or 0 if the thread is about to receive s.Status.StopSignal().
func (s Stop) GetEvent() int { return int(s.Status >> 16) }

// NewTracer returns a tracer for the descendants of supervisorPID. The caller must close it.
// undoInterruption runs on the tracer's thread, when a thread without a watch leaves the stop of a freeze.
func NewTracer(supervisorPID int, undoInterruption func(tid int)) *Tracer {
	return &Tracer{
		SupervisorPID: supervisorPID, follower: absentFollower{},
		hasOperations: wakeup.NewSignal(), interruptResults: map[int]bool{}, detachingTIDs: map[int]bool{}, exitingTIDs: map[int]bool{},
		borrowers: map[int]int{}, transferringTIDs: map[int]bool{}, seizedTIDs: map[int]bool{},
		transfers: newTransferContinuations(), undoInterruption: undoInterruption,
	}
}

// CallPtrace performs a request without an address. It must run in an operation of a Tracer.
func CallPtrace(request, tid, data int) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), 0, uintptr(data), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// disableWakeupRestart clears SA_RESTART, in the second word of the kernel's struct sigaction.
var disableWakeupRestart = sync.OnceFunc(func() {
	const restartFlag = 0x10000000
	var action [8]uintptr
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(wakeupSignal), 0, uintptr(unsafe.Pointer(&action)), kernel.SignalCount/8, 0, 0)
	action[1] &^= restartFlag
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(wakeupSignal), uintptr(unsafe.Pointer(&action)), 0, kernel.SignalCount/8, 0, 0)
})

// SubmitOperation never blocks. The channel closes once the tracer's thread has run operation, or at once after close.
func (t *Tracer) SubmitOperation(operation func()) <-chan struct{} {
	t.mutex.Lock()
	defer t.unlockAndWakeThread()
	return t.submitOperationLocked(operation)
}

func (t *Tracer) submitOperationLocked(operation func()) <-chan struct{} {
	done := make(chan struct{})
	if t.isClosed {
		close(done)
		return done
	}
	if t.thread == nil {
		disableWakeupRestart()
		t.thread = kernel.StartDisposableThread()
		t.thread.SubmitOperation(t.serveEvents)
		t.thread.Close()
	}
	tid := t.thread.TID
	repetition := time.AfterFunc(SeizeTimeout, func() { t.repeatWakeup(tid, done) })
	t.operations = append(t.operations, func() {
		operation()
		repetition.Stop()
		close(done)
	})
	return done
}

// unlockAndWakeThread releases the mutex after submitOperationLocked. It does so first, because the tracer's thread may preempt the caller.
func (t *Tracer) unlockAndWakeThread() {
	thread, hasOperations := t.thread, len(t.operations) > 0
	if t.mutex.Unlock(); hasOperations {
		t.hasOperations.NotifyReceiver()
		_ = unix.Tgkill(os.Getpid(), thread.TID, wakeupSignal)
	}
}

// GetThreadID returns the thread that makes the calls of ptrace, or 0 before the first operation.
func (t *Tracer) GetThreadID() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.thread == nil {
		return 0
	}
	return t.thread.TID
}

// repeatWakeup repeats the signal until done closes, because one that arrives just before wait4 is lost.
func (t *Tracer) repeatWakeup(tid int, done <-chan struct{}) {
	for ; !wakeup.IsClosed(done); time.Sleep(SeizeTimeout) {
		// The tracer's thread may be waiting for an execve, which in turn waits until the other threads of its process have been reaped.
		if letter, _ := kernel.ReadStateLetter(kernel.ThreadStatus{PID: tid, TID: tid}.GetPath()); letter != 'R' {
			threads, _ := kernel.ListDescendantThreads(t.SupervisorPID)
			reapThreads(threads)
		}
		_ = unix.Tgkill(os.Getpid(), tid, wakeupSignal)
	}
}

func reapThreads(threads []kernel.ThreadStatus) {
	for _, thread := range threads {
		if thread.State == kernel.StateExited && thread.TID != thread.PID {
			// This fails for a thread that the agent does not trace.
			_, _ = unix.Wait4(thread.TID, nil, unix.WNOHANG|unix.WALL, nil)
		}
	}
}

// serveEvents runs operations and handles the stops and exits of traced threads, until close.
func (t *Tracer) serveEvents() error {
	for waiter := new(eventWaiter); ; {
		t.mutex.Lock()
		operations, isClosed := t.operations, t.isClosed
		t.operations = nil
		t.mutex.Unlock()
		for _, operation := range operations {
			operation()
		}
		if isClosed {
			t.follower.Close()
			return nil
		}
		if t.endStops(); len(operations) > 0 {
			continue
		}
		if stop, err := waiter.waitForEvent(); err == nil {
			t.recordEvent(stop)
			t.recordReadyEvents()
		} else if errors.Is(err, unix.ECHILD) {
			<-t.hasOperations
		}
	}
}

// recordReadyEvents spares endStops its pass over many waiting threads after each of their events.
func (t *Tracer) recordReadyEvents() {
	// With fewer stops, that pass costs less than another wait4.
	const minStopCount = 8
	t.mutex.Lock()
	stopCount := len(t.stops)
	t.mutex.Unlock()
	for eventCount := 0; stopCount >= minStopCount && eventCount < stopCount && t.recordReadyEvent(); {
		eventCount++
	}
}

// recordReadyEvent returns false if no event is ready.
func (t *Tracer) recordReadyEvent() bool {
	var stop Stop
	if stop.TID, _ = unix.Wait4(-1, &stop.Status, waitFlags|unix.WNOHANG, nil); stop.TID > 0 {
		t.recordEvent(stop)
	}
	return stop.TID > 0
}

func (t *Tracer) recordEvent(stop Stop) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stops = slices.DeleteFunc(t.stops, func(earlier Stop) bool { return earlier.TID == stop.TID })
	delete(t.exitingTIDs, stop.TID)
	if t.transfers.handleStop(stop, t.holdCount == 0 && !t.detachingTIDs[stop.TID]) {
		_ = CallPtrace(unix.PTRACE_SYSCALL, stop.TID, 0) // This fails if the thread has been killed.
		return
	}
	t.watch.reportExit(stop)
	t.reportEventLocked(stop)
	switch {
	case !stop.Status.Stopped():
		t.forgetThreadLocked(stop.TID)
	case stop.GetEvent() == unix.PTRACE_EVENT_EXIT:
		delete(t.seizedTIDs, stop.TID)
		if delete(t.detachingTIDs, stop.TID); t.isHoldingExits {
			t.stops = append(t.stops, stop)
		} else {
			t.detachExitingThread(stop.TID)
		}
	case t.follower.HandleStop(stop):
		t.stops = append(t.stops, Stop{stop.TID, interruptionStatus})
	case t.watch != nil && t.watch.HandleStop(stop):
		t.stops, t.holdCount = append(t.stops, stop), t.holdCount+1
	case t.watch != nil && stop.TID == t.watch.LauncherTID:
		t.endStopLocked(stop)
	default:
		t.stops = append(t.stops, stop)
	}
}

// forgetThreadLocked takes a thread that has exited or is being detached. That also releases a borrower that waits for it.
func (t *Tracer) forgetThreadLocked(tid int) {
	t.follower.ForgetThread(tid)
	delete(t.detachingTIDs, tid)
	delete(t.transferringTIDs, tid)
	delete(t.seizedTIDs, tid)
}

// reportEventLocked calls Watch.HandleEvent.
func (t *Tracer) reportEventLocked(stop Stop) {
	if t.watch == nil || !stop.Status.Stopped() || stop.GetPendingSignal() != 0 {
		return
	}
	isExit := stop.GetEvent() == unix.PTRACE_EVENT_EXIT
	if isExit {
		t.reclaimThreadsLocked(stop.TID)
	}
	if t.watch.HandleEvent(stop) {
		t.holdCount, t.isHoldingExits = t.holdCount+1, t.isHoldingExits || isExit
	}
}

// detachExitingThread takes a thread that runs no more user code. The pidfd of a traced zombie is readable before its parent can reap it.
func (t *Tracer) detachExitingThread(tid int) {
	t.exitingTIDs[tid] = CallPtrace(unix.PTRACE_DETACH, tid, 0) == nil
	t.follower.ForgetThread(tid)
}

// stopsAtSystemCalls is false if w is nil.
func (w *Watch) stopsAtSystemCalls(tid int) bool {
	return w != nil && tid != w.LauncherTID && (w.StopsAtSystemCalls || w.FollowsSystemCalls != nil && w.FollowsSystemCalls(tid))
}

// endStops resumes the stopped threads, unless holdCount is above 0.
func (t *Tracer) endStops() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isHoldingExits = t.isHoldingExits && t.holdCount > 0
	// The follower may keep one thread stopped until another has been resumed.
	for stopCount := 0; t.holdCount == 0 && stopCount != len(t.stops); {
		stopCount = len(t.stops)
		t.stops = slices.DeleteFunc(t.stops, t.resumeThreadLocked)
	}
}

// endStopLocked resumes the thread of stop as if it had no tracer: the thread
// receives its pending signal, or stays in its group stop.
func (t *Tracer) endStopLocked(stop Stop) {
	request := unix.PTRACE_CONT
	isGroupStop, isLauncher := stop.IsGroupStop(), t.watch != nil && stop.TID == t.watch.LauncherTID
	isWatched := t.watch != nil && !t.seizedTIDs[stop.TID]
	if t.watch == nil && stop.GetEvent() == unix.PTRACE_EVENT_STOP && !isGroupStop {
		t.undoInterruption(stop.TID)
	}
	if t.watch.stopsAtSystemCalls(stop.TID) {
		request = unix.PTRACE_SYSCALL
	}
	switch {
	case !isLauncher && t.transfers.beginContinuation(stop, t.follower, !t.detachingTIDs[stop.TID]):
		request = unix.PTRACE_SYSCALL
	case isGroupStop && (isWatched && t.watch.KeepsStoppedProcesses || t.transferringTIDs[stop.TID]) && !t.detachingTIDs[stop.TID]:
		request = unix.PTRACE_LISTEN
	// Without KeepsStoppedProcesses, a process in a group stop is detached, because
	// /proc would otherwise show its state as "t" instead of "T".
	case isGroupStop, !isWatched, t.detachingTIDs[stop.TID], t.transferringTIDs[stop.TID]:
		request = unix.PTRACE_DETACH
		t.forgetThreadLocked(stop.TID)
	}
	_ = CallPtrace(request, stop.TID, stop.getSignalToDeliver()) // This fails if the thread has been killed.
}

// HoldStops keeps each stopped thread stopped until ReleaseStops.
func (t *Tracer) HoldStops() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.holdCount++
	t.interruptResults = map[int]bool{}
}

// ReleaseStops undoes one HoldStops. It returns a channel that closes once endStops has run, or nil if no thread is stopped.
func (t *Tracer) ReleaseStops() <-chan struct{} {
	t.mutex.Lock()
	defer t.unlockAndWakeThread()
	if t.holdCount--; len(t.stops) == 0 {
		return nil
	}
	return t.submitOperationLocked(t.endStops)
}

// InterruptThreads requests a ptrace stop of each of tids. The caller must repeat it for a thread that is still
// running, because execve can give that tid to an untraced thread. If isExcluded is not nil, a thread that has
// been lent, or for which it returns true, is not seized, and is recorded as untraceable.
// A thread of deferredTIDs is interrupted only if it is traced already.
func (t *Tracer) InterruptThreads(tids []int, isExcluded func(tid int) bool, deferredTIDs ...int) (done <-chan struct{}) {
	t.mutex.Lock()
	defer t.unlockAndWakeThread()
	interruptResults := t.interruptResults
	return t.submitOperationLocked(func() {
		t.transfers.recordFreeze()
		for _, tid := range tids {
			isInterrupted, exists := t.InterruptTracedThread(tid), true
			if !isInterrupted && slices.Contains(deferredTIDs, tid) {
				continue
			}
			// The borrower of a thread may be about to attach. Only this thread writes borrowers.
			if !isInterrupted && (isExcluded == nil || t.exitingTIDs[tid] || t.borrowers[tid] == 0 && !isExcluded(tid)) {
				if isInterrupted, exists = t.interruptThread(tid); isInterrupted && isExcluded != nil && !t.exitingTIDs[tid] {
					t.seizedTIDs[tid] = true
				}
			}
			if exists {
				t.mutex.Lock()
				interruptResults[tid] = isInterrupted
				t.mutex.Unlock()
			}
		}
	})
}

// interruptThread calls PTRACE_SEIZE only if tid is not traced yet, because that call
// waits for an execve, which may itself wait for the tracer.
func (t *Tracer) interruptThread(tid int) (isInterrupted, exists bool) {
	if isInterrupted = t.InterruptTracedThread(tid); isInterrupted || t.exitingTIDs[tid] {
		return isInterrupted, isInterrupted
	}
	seizeErr := CallPtrace(unix.PTRACE_SEIZE, tid, seizeOptions)
	if seizeErr == nil {
		t.follower.ExcludeThread(tid)
	}
	isInterrupted = t.InterruptTracedThread(tid)
	return isInterrupted, isInterrupted || !errors.Is(seizeErr, unix.ESRCH)
}

// GetInterruptResults maps each thread that InterruptThreads has tried since the last HoldStops to true if
// it will stop before it runs user code, and to false if it cannot be traced.
func (t *Tracer) GetInterruptResults() map[int]bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.interruptResults)
}

// SetWatch replaces the watch, which may be nil.
func (t *Tracer) SetWatch(w *Watch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watch, t.transfers.skipsListings = w, w != nil && w.AnswersListings
}

// DetachStoppedThreads detaches tids in their order, even while the stops are held. They must have
// received SIGSTOP, and stay in a group stop until SIGCONT. A thread with a short transfer completes that first.
func (t *Tracer) DetachStoppedThreads(tids []int) (done <-chan struct{}) {
	return t.SubmitOperation(func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, tid := range tids {
			switch {
			case t.follower.IsFollowing(tid):
			case t.transfers.isContinuing(tid), t.transfers.mayBeShort(tid) && t.InterruptTracedThread(tid):
				t.transferringTIDs[tid] = true
			case CallPtrace(unix.PTRACE_DETACH, tid, 0) == nil:
				t.forgetThreadLocked(tid)
				t.stops = slices.DeleteFunc(t.stops, func(stop Stop) bool { return stop.TID == tid })
			}
		}
	})
}

// DetachThreads detaches the threads for which isSelected returns true, and waits for that. It does not wait
// for a thread in vfork, which cannot stop yet, and is detached before it runs again.
func (t *Tracer) DetachThreads(isSelected func(tid int) bool) {
	for startTime, isTraced := time.Now(), true; isTraced; kernel.SleepBetweenPolls(time.Since(startTime)) {
		isTraced = false
		<-t.SubmitOperation(func() {
			threads, _ := kernel.ListDescendantThreads(t.SupervisorPID)
			t.mutex.Lock()
			defer t.mutex.Unlock()
			for _, thread := range threads {
				if isSelected(thread.TID) && t.InterruptTracedThread(thread.TID) {
					t.detachingTIDs[thread.TID] = true
					isTraced = isTraced || thread.State != kernel.StateInVfork && thread.State != kernel.StateExited
				}
			}
		})
	}
}

// Close kills the threads of the command that are still traced.
func (t *Tracer) Close() {
	t.mutex.Lock()
	defer t.unlockAndWakeThread()
	if t.thread != nil {
		t.submitOperationLocked(func() {})
	}
	t.isClosed, t.watch = true, nil
}
