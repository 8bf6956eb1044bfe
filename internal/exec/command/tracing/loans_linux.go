package tracing

import (
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// A thread can have only one tracer. A Tracer with a Watch therefore lends a thread to another thread of the command, its borrower,
// which is about to trace it. It takes the thread back when the borrower exits, as that of LeakSanitizer does before the report.

// LendThread detaches tid at its next stop, and keeps borrowerTID in its present stop until then. If both are the same
// thread, the loan is permanent. It may be called only from Watch.HandleEvent.
func (t *Tracer) LendThread(tid, borrowerTID int) {
	if t.InterruptTracedThread(tid) {
		t.detachingTIDs[tid], t.borrowers[tid] = true, borrowerTID
	}
}

// ReleaseStoppedThread detaches tid at the end of its present stop, or of the transfer that this stop has interrupted. It may be called only from Watch.HandleStop.
func (t *Tracer) ReleaseStoppedThread(tid int) { t.transferringTIDs[tid] = true }

// LendThreads is LendThread for a borrower that waits elsewhere. It returns once the threads that isSelected accepts are detached.
func (t *Tracer) LendThreads(borrowerTID int, isSelected func(tid int) bool) {
	t.DetachThreads(func(tid int) bool {
		if !isSelected(tid) {
			return false
		}
		if t.borrowers[tid] = borrowerTID; tid != borrowerTID {
			t.AdoptThread(borrowerTID)
		}
		return true
	})
}

// AdoptThread puts tid under the watch if it has no tracer, and has not been lent. It may be called only from Watch.HandleEvent.
func (t *Tracer) AdoptThread(tid int) {
	delete(t.seizedTIDs, tid)
	if t.watch == nil || t.borrowers[tid] != 0 || CallPtrace(unix.PTRACE_SEIZE, tid, t.watch.Options|unix.PTRACE_O_EXITKILL) != nil {
		return
	}
	if t.follower.ExcludeThread(tid); t.watch.StopsAtSystemCalls || t.watch.FollowsSystemCalls != nil {
		t.InterruptTracedThread(tid) // Only the end of a stop can ask for system calls. The thread may have been killed.
	}
}

// awaitsLoanLocked reports whether another thread that has been lent to borrowerTID is still traced.
func (t *Tracer) awaitsLoanLocked(borrowerTID int) bool {
	for tid := range t.detachingTIDs {
		if tid != borrowerTID && t.borrowers[tid] == borrowerTID {
			return true
		}
	}
	return false
}

// reclaimThreadsLocked ends the loans of borrowerTID, which is at its exit.
func (t *Tracer) reclaimThreadsLocked(borrowerTID int) {
	isLent := map[int]bool{}
	for tid, borrower := range t.borrowers {
		if borrower == borrowerTID {
			isLent[tid] = tid != borrowerTID
			delete(t.borrowers, tid)
		}
	}
	if len(isLent) == 0 {
		return
	}
	// The id of a thread that has exited may belong to any process by now.
	threads, _ := kernel.ListDescendantThreads(t.SupervisorPID) // After an error, the threads stay untraced.
	for _, thread := range threads {
		if isLent[thread.TID] {
			t.AdoptThread(thread.TID)
		}
	}
}

// SystemCall is a call of a 64-bit program, at its entry or its exit.
type SystemCall struct {
	IsEntry bool
	// NumberOrResult is the number at the entry, where Arguments is valid too.
	NumberOrResult int64
	Arguments      [6]uint64
}

// ReadSystemCall returns false unless s is the stop of a 64-bit program at a system call. It must run on the tracer's thread.
func (s Stop) ReadSystemCall() (SystemCall, bool) {
	const has64Bits = 0x80000000 // __AUDIT_ARCH_64BIT
	var call systemCall
	isValid := s.IsSystemCall() && readTraceData(unix.PTRACE_GET_SYSCALL_INFO, s.TID, &call) && call.architecture&has64Bits != 0
	return SystemCall{call.operation == unix.PTRACE_SYSCALL_INFO_ENTRY, call.numberOrResult, call.arguments}, isValid
}
