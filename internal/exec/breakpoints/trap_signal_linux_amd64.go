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

// These hooks stand for system calls. A site that may make calls of several kinds has the one that is last in hooks.
const hookSignalCall, hookCloneCall, hookInheritingCall = "signal call", "clone call", "inheriting call"

var systemCallsByHook = map[string][]uint64{
	hookSignalCall:     {unix.SYS_RT_SIGACTION, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGRETURN, unix.SYS_SECCOMP, unix.SYS_PRCTL},
	hookCloneCall:      {unix.SYS_CLONE, unix.SYS_CLONE3},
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
	// enteredSignal is the signal whose handler the thread has just entered with SIGTRAP unblocked, or 0.
	enteredSignal int
	// transfer is nil unless the thread makes a call for the follower.
	transfer *actionTransfer
}

// processSignalState is the program's own state of SIGTRAP in one process.
type processSignalState struct {
	action        signalAction
	isActionKnown bool
	// transparentSignals is the set of signals whose present handlers are known not to block SIGTRAP.
	transparentSignals uint64
	// owner is the only thread that may run, until its next stop, or nil.
	owner *thread
	// waiters has the threads that need all others to stop. Another's trap could reset the action, and ignoring the signal discards pending traps.
	waiters map[*thread]bool
}

// actionTransfer is a call of rt_sigaction that a thread makes for the follower. At each stop, the thread has its own context again.
type actionTransfer struct {
	// These are the context that the thread does not have at present. action is exchanged with the memory at actionAddress.
	registers     unix.PtraceRegs
	mask          uint64
	action        signalAction
	actionAddress uint64
	isRunning     bool
}

// exchangeContext fails only if t has been killed.
func (x *actionTransfer) exchangeContext(t *thread) {
	next := *x
	if unix.PtraceGetRegs(t.tid, &x.registers) != nil {
		return
	}
	viewBytes := func(action *signalAction) []byte { return (*[unsafe.Sizeof(*action)]byte)(unsafe.Pointer(action))[:] }
	transferValue(unix.PTRACE_GETSIGMASK, t.tid, &x.mask)
	_, _ = t.process.memory.ReadAt(viewBytes(&x.action), int64(x.actionAddress))
	checkWrite(t.process.version, t.process.writeMemory(x.actionAddress, viewBytes(&next.action)))
	transferValue(unix.PTRACE_SETSIGMASK, t.tid, &next.mask)
	_ = unix.PtraceSetRegs(t.tid, &next.registers)
	x.isRunning = !x.isRunning
}

// writeSystemCall returns the address of an instruction that makes a system call and has no trap, or 0.
// It is in the padding of the vDSO, or else one of the process's own.
func (p *process) writeSystemCall() uint64 {
	address := p.stepAddress - uint64(len(backtrace.SystemCallCode))
	if p.stepAddress != 0 && p.readVDSOHeader() == p.vdsoHeader && checkWrite(p.version, p.writeMemory(address, []byte(backtrace.SystemCallCode))) {
		return address
	}
	for address, trap := range p.traps {
		if trap.instruction.isSystemCall() && !trap.isInserted {
			return address
		}
	}
	return 0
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

// beginTransfer makes t restore the action if it has reset that, and otherwise read it. It decides how t leaves its stop.
func (f *Follower) beginTransfer(t *thread) tracing.Resumption {
	p, x := t.process, &actionTransfer{mask: ^uint64(0), action: t.process.trapSignal.action}
	r := &x.registers
	_ = unix.PtraceGetRegs(t.tid, r) // The thread may have been killed, also before the next call.
	if r.Rip = p.writeSystemCall(); r.Rip == 0 {
		// The thread stops again at once, and then removes the traps.
		t.trapSignal.hasResetAction = t.trapSignal.hasResetAction && !p.isReleased
		p.trapSignal.forgetThread(t)
		f.releaseProcess(p)
		return tracing.ResumeTraced
	}
	// A new thread has no stack above its stack pointer, and the stack of an old one may not have grown below it yet.
	x.actionAddress = r.Rsp - uint64(unsafe.Sizeof(x.action))
	if _, err := p.memory.ReadAt(make([]byte, 1), int64(x.actionAddress)); err != nil {
		x.actionAddress = r.Rsp
	}
	r.Orig_rax, r.Rax, r.Rdi, r.Rsi, r.Rdx, r.R10 = ^uint64(0), unix.SYS_RT_SIGACTION, uint64(unix.SIGTRAP), 0, x.actionAddress, kernel.SignalCount/8
	if t.trapSignal.hasResetAction {
		r.Rsi, r.Rdx = r.Rdx, r.Rsi
	}
	t.trapSignal.transfer = x
	x.exchangeContext(t)
	return tracing.ResumeUntilSystemCall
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
		if r.Orig_rax == unix.SYS_RT_SIGACTION {
			shared.transparentSignals = 0
		}
		own.usesAction = r.Orig_rax == unix.SYS_RT_SIGACTION && int32(r.Rdi) == int32(unix.SIGTRAP) ||
			shared.action.handler != defaultHandler && slices.Contains(systemCallsByHook[hookInheritingCall], r.Orig_rax) && t.process.readCloneFlags(&r)&unix.CLONE_SIGHAND == 0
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
	return t.isInterrupted && !t.trapSignal.hasResetAction && t.hasPendingTrap()
}

// HidesSignalAction implements tracing.Follower.
func (f *Follower) HidesSignalAction(stop tracing.Stop) bool {
	if stop.GetPendingSignal() != int(unix.SIGTRAP) || !f.IsFollowing(stop.TID) {
		return false
	}
	shared := &f.threads[stop.TID].process.trapSignal
	return shared.isActionKnown && shared.action.handler != defaultHandler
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
		if own.enteredSignal != 0 && !own.isBlocked && t.process.threadCount == 1 {
			shared.transparentSignals |= 1 << (own.enteredSignal - 1)
		}
	}
	// Other threads can go on while a handler is restored, because any that uses the action waits for that.
	if own.hasResetAction && shared.action.handler != ignoringHandler && shared.owner == nil && t.isInterrupted && !t.isInExecution {
		return f.beginTransfer(t), true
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
	case !shared.waiters[t] || !t.process.stop.stopOtherThreads(t, f.config.Tracer):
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
		return f.beginTransfer(t), true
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
	own, shared, signal := &t.trapSignal, &t.process.trapSignal, stop.GetPendingSignal()
	var r unix.PtraceRegs
	// A call such as sigsuspend has its own mask, and another thread could replace the handler meanwhile.
	isPredictable := signal != 0 && t.process.threadCount == 1 && t.passedTrap == 0 && unix.PtraceGetRegs(t.tid, &r) == nil && int64(r.Orig_rax) < 0
	switch own.enteredSignal = 0; {
	case !t.process.hasTraps():
		own.isMaskKnown, shared.isActionKnown, shared.transparentSignals = false, false, 0
	case isPredictable && shared.transparentSignals>>(signal-1)&1 != 0:
	case own.isEnteringCall || signal != 0 && kernel.HasSignal(kernel.ReadThreadStatus(t.tid), "SigCgt:", unix.Signal(signal)):
		if own.isMaskKnown = false; isPredictable {
			own.enteredSignal = signal
		}
		_ = unix.PtraceInterrupt(t.tid) // The thread may have been killed.
	}
}

// readRestoredMask reports whether SIGTRAP is blocked after the call that a thread with registers is about to make.
// isKnown is set only for rt_sigreturn, which then needs no further stop.
func (p *process) readRestoredMask(registers *unix.PtraceRegs) (isBlocked, isKnown bool) {
	// This is the offset of uc_sigmask in struct ucontext.
	const maskOffset = 0x128
	var mask [1]byte
	if registers.Rax != unix.SYS_RT_SIGRETURN {
		return false, false
	}
	_, err := p.memory.ReadAt(mask[:], int64(registers.Rsp+maskOffset))
	return uint64(mask[0])&trapSignalBit != 0, err == nil
}
