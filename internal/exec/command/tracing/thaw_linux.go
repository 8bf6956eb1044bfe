package tracing

import (
	"slices"

	"golang.org/x/sys/unix"
)

// seizeOptions are those of a thread that is traced only in order to stop it, or to complete its transfer.
const seizeOptions = unix.PTRACE_O_EXITKILL | unix.PTRACE_O_TRACESYSGOOD

// InterruptTracedThread requests a ptrace stop of tid, and returns false unless t traces it. A transfer that this shortens
// is completed when the thread is resumed. It must run on the tracer's thread.
func (t *Tracer) InterruptTracedThread(tid int) bool {
	isTraced := unix.PtraceInterrupt(tid) == nil
	if isTraced {
		t.transfers.recordInterruption(tid)
	}
	return isTraced
}

// PrepareThaw precedes the end of a freeze that has woken tids without a ptrace stop. It gives each of them a stop, at which
// the tracer resumes the interrupted call. An untraced thread gets one only if it may be in a transfer, and is detached after that.
func (t *Tracer) PrepareThaw(tids []int) {
	<-t.SubmitOperation(func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.transfers.recordFreeze()
		for _, tid := range tids {
			if t.InterruptTracedThread(tid) || t.exitingTIDs[tid] || !t.transfers.mayBeShort(tid) {
				continue
			}
			// Another borrower may be about to attach.
			isInterrupted, exists := false, true
			if borrower := t.borrowers[tid]; borrower == 0 || borrower == tid {
				isInterrupted, exists = t.interruptThread(tid)
			}
			if isInterrupted {
				t.transferringTIDs[tid] = true
			} else if exists {
				t.transfers.isUncertain.Store(true)
			}
		}
	})
}

// DetachSelfStoppedThreads precedes the ReleaseStops of a freeze. It detaches the seized threads that a signal of the command has stopped,
// because a parent that has seen such a stop may attach as soon as it runs, as strace does.
func (t *Tracer) DetachSelfStoppedThreads() {
	<-t.SubmitOperation(func() {
		for hasEvents := len(t.seizedTIDs) > 0; hasEvents; {
			hasEvents = t.recordReadyEvent()
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.stops = slices.DeleteFunc(t.stops, func(stop Stop) bool {
			isDetachable := t.seizedTIDs[stop.TID] && stop.IsGroupStop() && !t.follower.IsFollowing(stop.TID) && !t.transferringTIDs[stop.TID]
			if isDetachable {
				t.endStopLocked(stop)
			}
			return isDetachable
		})
	})
}

// MayHaveShortenedTransfer reports whether a freeze or the tracer may have left a system call of the command with a partial count.
func (t *Tracer) MayHaveShortenedTransfer() bool { return t.transfers.isUncertain.Load() }
