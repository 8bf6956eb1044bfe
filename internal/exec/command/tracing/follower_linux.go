package tracing

import (
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// interruptionStatus is the status of a stop after which the thread receives no signal.
const interruptionStatus = unix.WaitStatus(unix.PTRACE_EVENT_STOP<<16 | unix.SIGTRAP<<8 | 0x7f)

// Resumption says how a thread leaves its stop.
type Resumption int

// These are the values of Resumption.
const (
	// ResumeLater keeps the thread stopped. The tracer asks again after each event and each operation.
	ResumeLater Resumption = iota
	// ResumeUnfollowed treats the thread as if the tracer had no follower.
	ResumeUnfollowed
	ResumeTraced
	ResumeOneInstruction
	ResumeUntilSystemCall
)

// Follower changes how the threads of a command run, which a Watch only observes. Its methods are called on the tracer's
// thread, and must neither block nor call the Tracer.
type Follower interface {
	// HandleStop precedes Watch.HandleStop. If it returns true, neither the watch nor the thread gets the signal of stop.
	HandleStop(stop Stop) (isConsumed bool)
	// PrepareResume is called while no stops are held. isDetaching is set if DetachThreads has selected the thread.
	PrepareResume(stop Stop, isDetaching bool) Resumption
	// RestoreRegisters precedes a read of the registers of tid, whose stop HandleStop may not have seen yet.
	RestoreRegisters(tid int)
	// LocateSystemCall returns the address of an instruction with which the stopped thread tid can make a system call without
	// reaching a trap, or 0 if it may make none now. ownAddress is that of the call that it has just made.
	LocateSystemCall(tid int, ownAddress uint64) uint64
	// HidesSignalAction reports whether the program handles or ignores the signal of stop, although /proc may show the default action.
	HidesSignalAction(stop Stop) bool
	// ExcludeThread reports a thread that has been seized only in order to stop it.
	ExcludeThread(tid int)
	// ForgetThread reports a thread that has exited or been detached.
	ForgetThread(tid int)
	// IsFollowing reports whether tid must stay traced.
	IsFollowing(tid int) bool
	Close()
}

// absentFollower is the Follower of a tracer before SetFollower.
type absentFollower struct{}

func (absentFollower) HandleStop(Stop) bool                             { return false }
func (absentFollower) PrepareResume(Stop, bool) Resumption              { return ResumeUnfollowed }
func (absentFollower) RestoreRegisters(int)                             {}
func (absentFollower) LocateSystemCall(_ int, ownAddress uint64) uint64 { return ownAddress }
func (absentFollower) HidesSignalAction(Stop) bool                      { return false }
func (absentFollower) ExcludeThread(int)                                {}
func (absentFollower) ForgetThread(int)                                 {}
func (absentFollower) IsFollowing(int) bool                             { return false }
func (absentFollower) Close()                                           {}

// IsGroupStop reports whether a signal such as SIGSTOP has stopped the whole process.
func (s Stop) IsGroupStop() bool {
	return s.GetEvent() == unix.PTRACE_EVENT_STOP && s.Status.StopSignal() != unix.SIGTRAP
}

// SetFollower must run in an operation of t.
func (t *Tracer) SetFollower(follower Follower) { t.follower = follower }

// IsFollowed reports whether the follower needs tid to stay traced. It must run on the tracer's thread.
func (t *Tracer) IsFollowed(tid int) bool { return t.follower.IsFollowing(tid) }

// HasDefaultAction reports whether the program neither handles nor ignores the signal of stop. status is the thread's status file.
// It must run on the tracer's thread.
func (t *Tracer) HasDefaultAction(stop Stop, status []byte) bool {
	signal := stop.Status.StopSignal()
	return !kernel.HasSignal(status, "SigIgn:", signal) && !kernel.HasSignal(status, "SigCgt:", signal) && !t.follower.HidesSignalAction(stop)
}

// SeizeThread traces tid unless t does already, and reports whether it will stop before it runs user code. exists is false once it has begun to exit.
// It must run in an operation of t.
func (t *Tracer) SeizeThread(tid int) (isInterrupted, exists bool) { return t.interruptThread(tid) }

// resumeThreadLocked ends stop as the follower decides, and returns false if that keeps the thread stopped.
func (t *Tracer) resumeThreadLocked(stop Stop) bool {
	if stop.GetEvent() == unix.PTRACE_EVENT_EXIT {
		t.detachExitingThread(stop.TID)
		return true
	} else if t.awaitsLoanLocked(stop.TID) {
		return false
	}
	request := unix.PTRACE_CONT
	switch resumption := t.follower.PrepareResume(stop, t.detachingTIDs[stop.TID]); {
	case resumption == ResumeLater:
		return false
	case resumption == ResumeUnfollowed:
		t.endStopLocked(stop)
		return true
	case stop.IsGroupStop():
		request = unix.PTRACE_LISTEN
	case t.transfers.beginContinuation(stop, t.follower, resumption != ResumeOneInstruction && t.follower.IsFollowing(stop.TID)):
		request = unix.PTRACE_SYSCALL
	case resumption == ResumeOneInstruction:
		request = unix.PTRACE_SINGLESTEP
	case resumption == ResumeUntilSystemCall, t.watch.stopsAtSystemCalls(stop.TID):
		request = unix.PTRACE_SYSCALL
	}
	_ = CallPtrace(request, stop.TID, stop.getSignalToDeliver()) // This fails if the thread has been killed.
	return true
}

// GetPendingSignal returns the signal that the thread is about to receive, or 0.
func (s Stop) GetPendingSignal() int {
	if s.GetEvent() != 0 || s.IsSystemCall() {
		return 0
	}
	return int(s.Status.StopSignal())
}
