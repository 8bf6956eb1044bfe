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
	// SeizeTimeout bounds one wait for the tracer. The kernel blocks it while its target is inside execve.
	SeizeTimeout = time.Millisecond
	// wakeupSignal interrupts the wait4 of a tracer's thread. The Go runtime discards it.
	wakeupSignal = unix.Signal(kernel.SignalCount - 1)
)

// Tracer is the agent's one use of ptrace on the threads of a command. Unlike SIGSTOP and SIGCONT, a stop by ptrace sends no
// signal to the process or to its parent. A traced thread is killed if the agent dies, so that it cannot run on.
// All methods are safe for concurrent use.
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
	// outcomes maps a tid to true if it will stop before it runs user code, and to false if it cannot be traced.
	outcomes map[int]bool
	// watch is nil if each thread is detached at the end of its stop.
	watch *Watch
	// leavingTIDs holds the threads that are detached at the end of their next stop despite a watch.
	leavingTIDs map[int]bool
	// exitingTIDs holds the threads that were detached at their exit. Only the tracer's thread uses it.
	exitingTIDs map[int]bool
}

// Watch keeps the threads of a command traced between their stops.
type Watch struct {
	// LauncherTID is the supervisor's thread, which no freeze holds.
	LauncherTID int
	// KeepsStoppedProcesses keeps even a process traced that a signal has stopped.
	KeepsStoppedProcesses bool
	// HandleStop runs on the tracer's thread. If it returns true, all stops are held until a call of ReleaseStops.
	HandleStop func(Stop) (isHeld bool)
}

// Stop is a ptrace stop of one thread.
type Stop struct {
	TID    int
	Status unix.WaitStatus
}

// GetEvent returns 0 if the thread is about to receive s.status.StopSignal.
func (s Stop) GetEvent() int { return int(s.Status >> 16) }

// NewTracer returns a tracer for the descendants of supervisorPID. The caller must close it.
func NewTracer(supervisorPID int) *Tracer {
	return &Tracer{SupervisorPID: supervisorPID, hasOperations: wakeup.NewSignal(), outcomes: map[int]bool{}, leavingTIDs: map[int]bool{}, exitingTIDs: map[int]bool{}}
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
	defer t.mutex.Unlock()
	return t.submitOperationLocked(operation)
}

func (t *Tracer) submitOperationLocked(operation func()) <-chan struct{} {
	done := make(chan struct{})
	if t.isClosed {
		close(done)
		return done
	}
	t.operations = append(t.operations, func() { operation(); close(done) })
	if t.thread == nil {
		disableWakeupRestart()
		t.thread = kernel.StartDisposableThread()
		t.thread.SubmitOperation(t.serveEvents)
		t.thread.Close()
	}
	t.hasOperations.NotifyReceiver()
	go t.wakeThread(t.thread.TID, done)
	return done
}

// wakeThread repeats its signal until done closes, because one that arrives just before wait4 is lost.
func (t *Tracer) wakeThread(tid int, done <-chan struct{}) {
	for {
		_ = unix.Tgkill(os.Getpid(), tid, wakeupSignal)
		select {
		case <-done:
			return
		case <-time.After(SeizeTimeout):
		}
		// The thread may wait for an execve, which waits until the other threads of its process are reaped.
		if letter, _ := kernel.ReadStateLetter(kernel.ThreadStatus{PID: tid, TID: tid}.GetPath()); letter != 'R' {
			threads, _ := kernel.ListDescendantThreads(t.SupervisorPID)
			reapThreads(threads)
		}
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
	for {
		t.mutex.Lock()
		operations, isClosed := t.operations, t.isClosed
		t.operations = nil
		t.mutex.Unlock()
		for _, operation := range operations {
			operation()
		}
		if isClosed {
			return nil
		}
		if t.endStops(); len(operations) > 0 {
			continue
		}
		// These flags select the threads that this one traces, and leave out the agent's own children.
		var status unix.WaitStatus
		if tid, err := unix.Wait4(-1, &status, unix.WCLONE|unix.WNOTHREAD, nil); err == nil {
			t.recordEvent(Stop{tid, status})
		} else if errors.Is(err, unix.ECHILD) {
			<-t.hasOperations
		}
	}
}

func (t *Tracer) recordEvent(stop Stop) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stops = slices.DeleteFunc(t.stops, func(earlier Stop) bool { return earlier.TID == stop.TID })
	delete(t.exitingTIDs, stop.TID)
	switch {
	case !stop.Status.Stopped():
		delete(t.leavingTIDs, stop.TID)
	case stop.GetEvent() == unix.PTRACE_EVENT_EXIT:
		// The pidfd of a traced zombie is readable before its parent can reap it. The thread runs no more user code.
		t.exitingTIDs[stop.TID] = CallPtrace(unix.PTRACE_DETACH, stop.TID, 0) == nil
		delete(t.leavingTIDs, stop.TID)
	case t.watch != nil && t.watch.HandleStop(stop):
		t.stops, t.holdCount = append(t.stops, stop), t.holdCount+1
	case t.watch != nil && stop.TID == t.watch.LauncherTID:
		t.endStopLocked(stop)
	default:
		t.stops = append(t.stops, stop)
	}
}

// endStops lets the stopped threads go on, unless they are held.
func (t *Tracer) endStops() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.holdCount == 0 {
		for _, stop := range t.stops {
			t.endStopLocked(stop)
		}
		t.stops = nil
	}
}

// endStopLocked leaves the thread as it would be without a tracer: it gets its signal, or stays in the stop of its process.
func (t *Tracer) endStopLocked(stop Stop) {
	request, signal := unix.PTRACE_CONT, 0
	if stop.GetEvent() == 0 {
		signal = int(stop.Status.StopSignal())
	}
	isGroupStop := stop.GetEvent() == unix.PTRACE_EVENT_STOP && stop.Status.StopSignal() != unix.SIGTRAP
	switch {
	case isGroupStop && t.watch != nil && t.watch.KeepsStoppedProcesses && !t.leavingTIDs[stop.TID]:
		request = unix.PTRACE_LISTEN
	// Otherwise a process that has stopped itself leaves the watch, because /proc would show its state as that of a traced one.
	case isGroupStop, t.watch == nil, t.leavingTIDs[stop.TID]:
		request = unix.PTRACE_DETACH
		delete(t.leavingTIDs, stop.TID)
	}
	_ = CallPtrace(request, stop.TID, signal) // This fails if the thread has been killed.
}

// HoldStops keeps each stopped thread stopped until ReleaseStops.
func (t *Tracer) HoldStops() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.holdCount++
	t.outcomes = map[int]bool{}
}

// ReleaseStops returns a channel that closes once the threads go on, or nil if none is stopped.
func (t *Tracer) ReleaseStops() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.holdCount--; len(t.stops) == 0 {
		return nil
	}
	return t.submitOperationLocked(t.endStops)
}

// InterruptThreads asks tids to stop. It may be repeated, and must be for a running thread: execve can give its tid to an untraced one.
// Without a watch, a thread counts as one that cannot be traced if isExcluded, unless nil, holds just before its seizure.
func (t *Tracer) InterruptThreads(tids []int, isExcluded func(tid int) bool) (done <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	outcomes, checksExclusion := t.outcomes, t.watch == nil && isExcluded != nil
	return t.submitOperationLocked(func() {
		for _, tid := range tids {
			isInterrupted, exists := false, true
			// Only this thread writes outcomes.
			if !checksExclusion || outcomes[tid] || !isExcluded(tid) {
				isInterrupted, exists = t.interruptThread(tid)
			}
			if exists {
				t.mutex.Lock()
				outcomes[tid] = isInterrupted
				t.mutex.Unlock()
			}
		}
	})
}

// interruptThread seizes no thread needlessly, because that waits for an execve, which may wait for the tracer.
func (t *Tracer) interruptThread(tid int) (isInterrupted, exists bool) {
	if isInterrupted = unix.PtraceInterrupt(tid) == nil; isInterrupted || t.exitingTIDs[tid] {
		return isInterrupted, isInterrupted
	}
	seizeErr := CallPtrace(unix.PTRACE_SEIZE, tid, unix.PTRACE_O_EXITKILL)
	isInterrupted = unix.PtraceInterrupt(tid) == nil
	return isInterrupted, isInterrupted || !errors.Is(seizeErr, unix.ESRCH)
}

// GetOutcomes covers the calls of InterruptThreads since HoldStops.
func (t *Tracer) GetOutcomes() map[int]bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.outcomes)
}

// SetWatch replaces the watch, which may be nil.
func (t *Tracer) SetWatch(w *Watch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watch = w
}

// DetachStoppedThreads returns tids to the stop that a signal has caused, although the stops are held.
func (t *Tracer) DetachStoppedThreads(tids []int) (done <-chan struct{}) {
	return t.SubmitOperation(func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, tid := range tids {
			if CallPtrace(unix.PTRACE_DETACH, tid, 0) == nil {
				t.stops = slices.DeleteFunc(t.stops, func(stop Stop) bool { return stop.TID == tid })
			}
		}
	})
}

// DetachThreads returns once no thread for which isSelected holds is traced. One in vfork cannot stop yet, and is detached before it runs again.
func (t *Tracer) DetachThreads(isSelected func(tid int) bool) {
	for startTime, isTraced := time.Now(), true; isTraced; kernel.SleepBetweenPolls(time.Since(startTime)) {
		isTraced = false
		<-t.SubmitOperation(func() {
			threads, _ := kernel.ListDescendantThreads(t.SupervisorPID)
			t.mutex.Lock()
			defer t.mutex.Unlock()
			for _, thread := range threads {
				if isSelected(thread.TID) && unix.PtraceInterrupt(thread.TID) == nil {
					t.leavingTIDs[thread.TID] = true
					isTraced = isTraced || thread.State != kernel.StateInVfork && thread.State != kernel.StateExited
				}
			}
		})
	}
}

// Close kills the threads of the command that are still traced.
func (t *Tracer) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.thread != nil {
		t.submitOperationLocked(func() {})
	}
	t.isClosed, t.watch = true, nil
}
