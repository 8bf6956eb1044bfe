package command

import (
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// seizeTimeout bounds one wait for the tracer. The kernel blocks it while its target is inside execve.
const seizeTimeout = time.Millisecond

// tracer stops threads with ptrace for the duration of one freeze. Unlike SIGSTOP and SIGCONT, that sends no signal
// to the process or to its parent. It never waits for a stopped thread, so a signal that stopped one stays pending.
type tracer struct {
	thread *disposableThread
	// batchDone is nil unless the thread works on a batch.
	batchDone <-chan error
	// released closes once every thread is detached.
	released chan struct{}
	// boundThreads die if the tracer's thread exits.
	boundThreads []threadStatus

	mutex sync.Mutex
	// outcomes maps a tid to true if it will stop before it runs user code, and to false if it cannot be traced.
	outcomes map[int]bool
}

func startTracer() *tracer {
	return &tracer{thread: startDisposableThread(), released: make(chan struct{}), outcomes: map[int]bool{}}
}

// interruptThreads asks tids to stop, unless an earlier batch is unfinished. It returns all outcomes so far.
func (t *tracer) interruptThreads(tids []int) map[int]bool {
	if t.batchDone == nil && len(tids) > 0 {
		t.batchDone = t.thread.submitOperation(func() error {
			for _, tid := range tids {
				t.interruptThread(tid)
			}
			return nil
		})
	}
	if t.batchDone != nil {
		select {
		case <-t.batchDone: //nolint:errcheck // A batch records its failures in outcomes.
			t.batchDone = nil
		case <-time.After(seizeTimeout):
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.outcomes)
}

// interruptThread may be repeated, and must be for a running thread: execve can give its tid to an untraced one.
func (t *tracer) interruptThread(tid int) {
	seizeErr := unix.PtraceSeize(tid)
	isInterrupted := unix.PtraceInterrupt(tid) == nil
	if isInterrupted || !errors.Is(seizeErr, unix.ESRCH) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.outcomes[tid] = isInterrupted
	}
}

// bindThreads makes the kernel kill the frozen threads if the agent dies. They would otherwise be detached, and run
// until their supervisor kills them. None of threads may be inside execve.
func (t *tracer) bindThreads(threads []threadStatus) {
	t.boundThreads = threads
	<-t.setOptions(unix.PTRACE_O_EXITKILL) //nolint:errcheck // The operation cannot fail.
}

func (t *tracer) setOptions(options int) <-chan error {
	return t.thread.submitOperation(func() error {
		for _, thread := range t.boundThreads {
			// This fails for a thread that waits in vfork, has another tracer or has exited.
			_ = unix.PtraceSetOptions(thread.tid, options)
		}
		return nil
	})
}

// reapThreads collects the traced threads that have exited, for which an execve of their process waits.
func reapThreads(threads []threadStatus) {
	for _, thread := range threads {
		if thread.state == stateExited && thread.tid != thread.pid {
			// This fails for a thread that the agent does not trace.
			_, _ = unix.Wait4(thread.tid, nil, unix.WNOHANG|unix.WALL, nil)
		}
	}
}

// releaseThreads ends the tracer's thread, whose exit detaches the descendants of supervisorPID in any state.
func (t *tracer) releaseThreads(supervisorPID int) {
	defer close(t.released)
	t.setOptions(0)
	t.thread.close()
	for startTime := time.Now(); !t.thread.hasExited(); {
		sleepBetweenPolls(time.Since(startTime))
		if time.Since(startTime) > seizeTimeout {
			threads, _ := listDescendantThreads(supervisorPID)
			reapThreads(threads)
		}
	}
}
