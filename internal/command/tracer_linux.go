package command

import (
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"allstop/internal/wakeup"
)

const (
	// seizeTimeout bounds one wait for the tracer. The kernel blocks it while its target is inside execve.
	seizeTimeout = time.Millisecond
	// wakeupSignal interrupts the wait4 of a tracer's thread. The Go runtime discards it.
	wakeupSignal = unix.Signal(signalCount - 1)
)

// tracer is the agent's one use of ptrace on the threads of a command. Unlike SIGSTOP and SIGCONT, a stop by ptrace sends no
// signal to the process or to its parent. A traced thread is killed if the agent dies, so that it cannot run on.
// All methods are safe for concurrent use.
type tracer struct {
	supervisorPID int
	hasOperations wakeup.Signal

	mutex sync.Mutex
	// thread makes all calls of ptrace. It is nil before the first operation.
	thread     *disposableThread
	operations []func()
	isClosed   bool
	// No thread leaves its stop while holdCount is above 0.
	holdCount int
	stops     []traceStop
	// outcomes maps a tid to true if it will stop before it runs user code, and to false if it cannot be traced.
	outcomes map[int]bool
	// watcher is nil if each thread is detached at the end of its stop.
	watcher *watcher
	// leavingTIDs holds the threads that are detached at the end of their next stop despite a watcher.
	leavingTIDs map[int]bool
}

type traceStop struct {
	tid    int
	status unix.WaitStatus
}

// getEvent returns 0 if the thread is about to receive s.status.StopSignal.
func (s traceStop) getEvent() int { return int(s.status >> 16) }

func newTracer(supervisorPID int) *tracer {
	return &tracer{supervisorPID: supervisorPID, hasOperations: wakeup.NewSignal(), outcomes: map[int]bool{}, leavingTIDs: map[int]bool{}}
}

func callPtrace(request, tid, data int) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), 0, uintptr(data), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// disableWakeupRestart clears SA_RESTART, in the second word of the kernel's struct sigaction.
var disableWakeupRestart = sync.OnceFunc(func() {
	const restartFlag = 0x10000000
	var action [8]uintptr
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(wakeupSignal), 0, uintptr(unsafe.Pointer(&action)), signalCount/8, 0, 0)
	action[1] &^= restartFlag
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(wakeupSignal), uintptr(unsafe.Pointer(&action)), 0, signalCount/8, 0, 0)
})

// submitOperation never blocks. The channel closes once the tracer's thread has run operation, or at once after close.
func (t *tracer) submitOperation(operation func()) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.submitOperationLocked(operation)
}

func (t *tracer) submitOperationLocked(operation func()) <-chan struct{} {
	done := make(chan struct{})
	if t.isClosed {
		close(done)
		return done
	}
	t.operations = append(t.operations, func() { operation(); close(done) })
	if t.thread == nil {
		disableWakeupRestart()
		t.thread = startDisposableThread()
		t.thread.submitOperation(t.serveEvents)
		t.thread.close()
	}
	t.hasOperations.NotifyReceiver()
	go t.wakeThread(t.thread.tid, done)
	return done
}

// wakeThread repeats its signal until done closes, because one that arrives just before wait4 is lost.
func (t *tracer) wakeThread(tid int, done <-chan struct{}) {
	for {
		_ = unix.Tgkill(os.Getpid(), tid, wakeupSignal)
		select {
		case <-done:
			return
		case <-time.After(seizeTimeout):
		}
		// The thread may wait for an execve, which waits until the other threads of its process are reaped.
		if letter, _ := readStateLetter(threadStatus{pid: tid, tid: tid}.getPath()); letter != 'R' {
			threads, _ := listDescendantThreads(t.supervisorPID)
			reapThreads(threads)
		}
	}
}

func reapThreads(threads []threadStatus) {
	for _, thread := range threads {
		if thread.state == stateExited && thread.tid != thread.pid {
			// This fails for a thread that the agent does not trace.
			_, _ = unix.Wait4(thread.tid, nil, unix.WNOHANG|unix.WALL, nil)
		}
	}
}

// serveEvents runs operations and handles the stops and exits of traced threads, until close.
func (t *tracer) serveEvents() error {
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
			t.recordEvent(traceStop{tid, status})
		} else if errors.Is(err, unix.ECHILD) {
			<-t.hasOperations
		}
	}
}

func (t *tracer) recordEvent(stop traceStop) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stops = slices.DeleteFunc(t.stops, func(earlier traceStop) bool { return earlier.tid == stop.tid })
	switch {
	case !stop.status.Stopped():
		delete(t.leavingTIDs, stop.tid)
	case t.watcher != nil && t.watcher.handleStop(stop):
		t.stops, t.holdCount = append(t.stops, stop), t.holdCount+1
	case t.watcher != nil && stop.tid == t.watcher.launcherTID:
		t.endStopLocked(stop)
	default:
		t.stops = append(t.stops, stop)
	}
}

// endStops lets the stopped threads go on, unless they are held.
func (t *tracer) endStops() {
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
func (t *tracer) endStopLocked(stop traceStop) {
	request, signal := unix.PTRACE_CONT, 0
	if stop.getEvent() == 0 {
		signal = int(stop.status.StopSignal())
	}
	isGroupStop := stop.getEvent() == unix.PTRACE_EVENT_STOP && stop.status.StopSignal() != unix.SIGTRAP
	switch {
	case isGroupStop && t.watcher != nil && !t.watcher.hasListener:
		request = unix.PTRACE_LISTEN
	// A process that has stopped itself leaves the watch, because /proc would show its state as that of a traced one.
	case isGroupStop, t.watcher == nil, t.leavingTIDs[stop.tid]:
		request = unix.PTRACE_DETACH
		delete(t.leavingTIDs, stop.tid)
	}
	_ = callPtrace(request, stop.tid, signal) // This fails if the thread has been killed.
}

// holdStops keeps each stopped thread stopped until releaseStops.
func (t *tracer) holdStops() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.holdCount++
	t.outcomes = map[int]bool{}
}

// releaseStops returns a channel that closes once the threads go on, or nil if none is stopped.
func (t *tracer) releaseStops() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.holdCount--; len(t.stops) == 0 {
		return nil
	}
	return t.submitOperationLocked(t.endStops)
}

// interruptThreads asks tids to stop. It may be repeated, and must be for a running thread: execve can give its tid to an untraced one.
func (t *tracer) interruptThreads(tids []int) (done <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	outcomes := t.outcomes
	return t.submitOperationLocked(func() {
		for _, tid := range tids {
			if isInterrupted, exists := interruptThread(tid); exists {
				t.mutex.Lock()
				outcomes[tid] = isInterrupted
				t.mutex.Unlock()
			}
		}
	})
}

func interruptThread(tid int) (isInterrupted, exists bool) {
	seizeErr := callPtrace(unix.PTRACE_SEIZE, tid, unix.PTRACE_O_EXITKILL)
	isInterrupted = unix.PtraceInterrupt(tid) == nil
	return isInterrupted, isInterrupted || !errors.Is(seizeErr, unix.ESRCH)
}

// getOutcomes covers the calls of interruptThreads since holdStops.
func (t *tracer) getOutcomes() map[int]bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.outcomes)
}

func (t *tracer) setWatcher(w *watcher) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watcher = w
}

// detachThreads returns once no thread for which isSelected holds is traced. One in vfork cannot stop yet, and is detached before it runs again.
func (t *tracer) detachThreads(isSelected func(tid int) bool) {
	for startTime, isTraced := time.Now(), true; isTraced; sleepBetweenPolls(time.Since(startTime)) {
		isTraced = false
		<-t.submitOperation(func() {
			threads, _ := listDescendantThreads(t.supervisorPID)
			t.mutex.Lock()
			defer t.mutex.Unlock()
			for _, thread := range threads {
				if isSelected(thread.tid) && unix.PtraceInterrupt(thread.tid) == nil {
					t.leavingTIDs[thread.tid] = true
					isTraced = isTraced || thread.state != stateInVfork && thread.state != stateExited
				}
			}
		})
	}
}

// close kills the threads of the command that are still traced.
func (t *tracer) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.thread != nil {
		t.submitOperationLocked(func() {})
	}
	if t.watcher != nil {
		t.watcher.server.Close()
	}
	t.isClosed, t.watcher = true, nil
}
