package breakpoints

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
)

// The kernel forces the SIGTRAP of a trap or a single step: if the thread blocks or ignores that signal, the kernel unblocks it
// and resets its action, and keeps no record of either. This file keeps that record, and undoes both changes.
//
// Invariant: while a process has traps, each of its threads stops before it runs user code after any change of its signal mask or of the action.

const trapSignalBit uint64 = 1 << (unix.SIGTRAP - 1)

// These hooks stand for system calls. A site that may make calls of both kinds has hookSignalCall.
const hookSignalCall, hookInheritingCall = "signal call", "inheriting call"

var systemCallsByHook = map[string][]uint64{
	hookSignalCall:     {unix.SYS_RT_SIGACTION, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGRETURN},
	hookInheritingCall: {unix.SYS_CLONE, unix.SYS_CLONE3, unix.SYS_FORK, unix.SYS_VFORK, unix.SYS_EXECVE, unix.SYS_EXECVEAT},
}

// signalAction is the kernel's struct sigaction.
type signalAction struct{ handler, flags, restorer, mask uint64 }

const defaultHandler, ignoringHandler = 0, 1

// threadSignalState is the program's own state of SIGTRAP in one thread.
type threadSignalState struct {
	// isMaskKnown is unset if isBlocked must be read at the next stop.
	isMaskKnown, isBlocked bool
	// hasResetAction is set from a trap that has reset the action until the thread has restored it.
	hasResetAction bool
	// isEnteringCall is set at the entry of a call that can change the mask, and usesAction at a stop after which the kernel reads or writes the action.
	isEnteringCall, usesAction bool
	// transfer is nil unless the thread makes a call for the follower.
	transfer *actionTransfer
}

// processSignalState is the program's own state of SIGTRAP in one process.
type processSignalState struct {
	action        signalAction
	isActionKnown bool
	// owner is the only thread that may run, until its next stop, or nil.
	owner *thread
	// waiters has the threads that need all others to stop. Another's trap could reset the action, and ignoring the signal discards pending traps.
	waiters map[*thread]bool
}

// actionTransfer is a call of rt_sigaction that a thread makes for the follower. At each stop, the thread has its own context again.
type actionTransfer struct {
	// These are the context that the thread does not have at present. action is exchanged with the memory at the stack pointer.
	registers unix.PtraceRegs
	mask      uint64
	action    signalAction
	isRunning bool
}

// exchangeContext fails only if t has been killed.
func (x *actionTransfer) exchangeContext(t *thread) {
	next := *x
	if unix.PtraceGetRegs(t.tid, &x.registers) != nil {
		return
	}
	viewBytes := func(action *signalAction) []byte { return (*[unsafe.Sizeof(*action)]byte)(unsafe.Pointer(action))[:] }
	transferValue(unix.PTRACE_GETSIGMASK, t.tid, &x.mask)
	_, _ = t.process.memory.ReadAt(viewBytes(&x.action), int64(x.registers.Rsp))
	_ = t.process.writeMemory(x.registers.Rsp, viewBytes(&next.action))
	transferValue(unix.PTRACE_SETSIGMASK, t.tid, &next.mask)
	_ = unix.PtraceSetRegs(t.tid, &next.registers)
	x.isRunning = !x.isRunning
}

// writeSystemCall returns the address of an instruction in the padding of the vDSO that makes a system call.
func (p *process) writeSystemCall() uint64 {
	address := p.stepAddress - uint64(len(backtrace.SystemCallCode))
	_ = p.writeMemory(address, []byte(backtrace.SystemCallCode)) // The process may have been killed.
	return address
}

// LocateSystemCall implements tracing.Follower.
func (f *Follower) LocateSystemCall(tid int, ownAddress uint64) uint64 {
	switch t := f.threads[tid]; {
	case !f.IsFollowing(tid) || !t.process.hasTraps():
		return ownAddress
	case t.passedTrap != 0, t.slotPass.slotAddress != 0, t.trapSignal.transfer != nil:
		return 0
	default:
		return t.process.writeSystemCall()
	}
}

// beginTransfer makes t restore the action if it has reset that, and otherwise read it.
func (t *thread) beginTransfer() {
	p, x := t.process, &actionTransfer{mask: ^uint64(0), action: t.process.trapSignal.action}
	r := &x.registers
	_ = unix.PtraceGetRegs(t.tid, r) // The thread may have been killed, also before the next call.
	r.Rip = p.writeSystemCall()
	r.Orig_rax, r.Rax, r.Rdi, r.Rsi, r.Rdx, r.R10 = ^uint64(0), unix.SYS_RT_SIGACTION, uint64(unix.SIGTRAP), 0, r.Rsp, kernel.SignalCount/8
	if t.trapSignal.hasResetAction {
		r.Rsi, r.Rdx = r.Rdx, r.Rsi
	}
	t.trapSignal.transfer = x
}

// suspendTransfer gives the stopped thread t its own context.
func (t *thread) suspendTransfer() {
	if x := t.trapSignal.transfer; x != nil && x.isRunning {
		x.exchangeContext(t)
	}
}

func isSystemCallEntry(registers *unix.PtraceRegs) bool {
	return int64(registers.Rax) == -int64(unix.ENOSYS)
}

// recordSignalState sees each stop of t first, once t has its own registers.
func (t *thread) recordSignalState(stop tracing.Stop) (isConsumed bool) {
	own, shared := &t.trapSignal, &t.process.trapSignal
	if x := own.transfer; x != nil {
		if stop.IsSystemCall() && !isSystemCallEntry(&x.registers) {
			t.process.isOutdated = t.process.isOutdated || shared.action != x.action
			shared.action, shared.isActionKnown, shared.owner = x.action, true, nil
			own.transfer, own.hasResetAction = nil, false
			delete(shared.waiters, t)
			// The kernel restarts the thread's own interrupted call only on its way from such a stop.
			_ = unix.PtraceInterrupt(t.tid) // The thread may have been killed.
		}
		return stop.IsSystemCall()
	}
	shared.forgetThread(t)
	var r unix.PtraceRegs
	own.isEnteringCall, own.usesAction = false, false
	if stop.IsSystemCall() && unix.PtraceGetRegs(t.tid, &r) == nil && isSystemCallEntry(&r) {
		own.isEnteringCall = r.Orig_rax == unix.SYS_RT_SIGPROCMASK || r.Orig_rax == unix.SYS_RT_SIGRETURN
		own.usesAction = r.Orig_rax == unix.SYS_RT_SIGACTION && int32(r.Rdi) == int32(unix.SIGTRAP) ||
			shared.action.handler != defaultHandler && slices.Contains(systemCallsByHook[hookInheritingCall], r.Orig_rax)
	}
	return false
}

func (s *processSignalState) forgetThread(t *thread) {
	if delete(s.waiters, t); s.owner == t {
		s.owner = nil
	}
}

// undoForcedSignal follows a SIGTRAP that the follower has caused. hasTakenPendingSignal is set if t has stopped with the
// information of the program's own blocked SIGTRAP, with which the kernel has merged it. The calls fail only if t has been killed.
func (t *thread) undoForcedSignal(hasTakenPendingSignal bool) {
	own, handler := &t.trapSignal, t.process.trapSignal.action.handler
	own.hasResetAction = handler == ignoringHandler || own.isBlocked && handler != defaultHandler
	var mask uint64
	if own.isBlocked && transferValue(unix.PTRACE_GETSIGMASK, t.tid, &mask) {
		transferValue(unix.PTRACE_SETSIGMASK, t.tid, new(mask|trapSignalBit))
	}
	if hasTakenPendingSignal {
		_ = unix.Tgkill(t.process.pid, t.tid, unix.SIGTRAP)
	}
}

// hasUnreportedTrap reports whether the stopped thread t would at once stop again, with SIGTRAP.
func (t *thread) hasUnreportedTrap() bool {
	return t.isInterrupted && !t.trapSignal.hasResetAction && hasPendingTrap(t.tid)
}

// stopOtherThreads reports whether all other threads of the process of t are stopped, with no trap unreported. Otherwise it requests that.
func (f *Follower) stopOtherThreads(t *thread) (areStopped bool) {
	areStopped = true
	for _, other := range f.threads {
		if other.process != t.process || other == t {
			continue
		}
		if other.isRunning {
			f.config.Tracer.InterruptTracedThread(other.tid) // The thread may have been killed.
		}
		areStopped = areStopped && !other.isRunning && !other.hasUnreportedTrap()
	}
	return areStopped
}

// synchronizeAction decides how t leaves stop while the action of SIGTRAP must be read, restored or protected. That runs no user code.
func (f *Follower) synchronizeAction(t *thread, stop tracing.Stop) (resumption tracing.Resumption, isDecided bool) {
	own, shared := &t.trapSignal, &t.process.trapSignal
	if stop.IsGroupStop() {
		return tracing.ResumeTraced, own.transfer != nil || own.hasResetAction
	} else if own.transfer != nil {
		own.transfer.exchangeContext(t)
		return tracing.ResumeUntilSystemCall, true
	}
	hasTraps := t.process.hasTraps()
	// A trap that has since been removed may have changed the mask.
	if mask := new(uint64); hasTraps && !own.isMaskKnown && !t.hasUnreportedTrap() && transferValue(unix.PTRACE_GETSIGMASK, t.tid, mask) {
		own.isMaskKnown, own.isBlocked = true, *mask&trapSignalBit != 0
	}
	own.usesAction = own.usesAction || stop.GetPendingSignal() == int(unix.SIGTRAP)
	if own.hasResetAction || hasTraps && (own.usesAction || !shared.isActionKnown) {
		shared.waiters[t] = true
	} else {
		delete(shared.waiters, t)
	}
	switch {
	case shared.owner != nil:
		return tracing.ResumeLater, true
	case len(shared.waiters) == 0:
		return 0, false
	case t.hasUnreportedTrap():
		return tracing.ResumeTraced, true
	case !shared.waiters[t] || !f.stopOtherThreads(t):
		return tracing.ResumeLater, true
	}
	if !own.hasResetAction {
		for _, other := range f.threads {
			if other.process == t.process && other.trapSignal.hasResetAction {
				return tracing.ResumeLater, true
			}
		}
		if status := kernel.ReadThreadStatus(t.tid); !own.usesAction && !kernel.HasSignal(status, "SigCgt:", unix.SIGTRAP) && !kernel.HasSignal(status, "SigIgn:", unix.SIGTRAP) {
			shared.action, shared.isActionKnown = signalAction{}, true
			clear(shared.waiters)
			return 0, false
		}
	}
	if shared.owner = t; t.isInterrupted && !t.isInExecution {
		t.beginTransfer()
		return f.synchronizeAction(t, stop)
	}
	// The thread receives its signal or completes its call. That can change the action.
	shared.isActionKnown, own.isMaskKnown = false, false
	if own.usesAction && stop.IsSystemCall() {
		// An interruption would make clone start again.
		return tracing.ResumeUntilSystemCall, true
	}
	_ = unix.PtraceInterrupt(t.tid) // The thread may have been killed.
	return tracing.ResumeTraced, true
}

// watchSignalMask precedes the end of stop. It makes t stop again if its mask can change before it runs user code.
func (t *thread) watchSignalMask(stop tracing.Stop) {
	if !t.process.hasTraps() {
		t.trapSignal.isMaskKnown, t.process.trapSignal.isActionKnown = false, false
	} else if signal := stop.GetPendingSignal(); t.trapSignal.isEnteringCall || signal != 0 && kernel.HasSignal(kernel.ReadThreadStatus(t.tid), "SigCgt:", unix.Signal(signal)) {
		t.trapSignal.isMaskKnown = false
		_ = unix.PtraceInterrupt(t.tid) // The thread may have been killed.
	}
}
