package tracing

import (
	"encoding/binary"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// writeContinuations completes the calls of write, writev, send and sendmsg that only tracing or a freeze has shortened. The kernel wakes a
// traced thread for PTRACE_INTERRUPT and for a signal that it ignores, so a blocking write to a pipe, socket or terminal returns the bytes
// that it has written so far. The thread then makes another call for the rest, and gets the sum as the result of its own.
//
// Invariant: at every stop that handleStop passes on, the thread has the registers of its own call, with the true count as its result.
// It can thus be inspected or detached there. The methods must run on the tracer's thread.
type writeContinuations struct {
	running map[int]*writeContinuation
	// isUnfinished has the threads whose present stop is the exit of a continuation that has not failed.
	isUnfinished map[int]bool
}

type writeContinuation struct {
	// registers are those at the end of the thread's own call. Rax is the number of bytes that have been written.
	registers unix.PtraceRegs
	// isSkipped is set if the kernel does not perform the call that the thread has entered.
	isSkipped bool
}

const (
	nativeCodeSegment = 0x33
	// systemCallInstructionSize is the size of the instruction that precedes Rip.
	systemCallInstructionSize = 2
	// noSystemCall in Orig_rax keeps the kernel from performing or restarting a call.
	noSystemCall = ^uint64(0)
	// maxVectorLength is IOV_MAX.
	maxVectorLength = 1024
)

// interruptionResults are EINTR and the kernel's ERESTARTSYS.
var interruptionResults = []int64{-int64(unix.EINTR), -512}

// transferRegisters uses the layout of the tracer, also for a 32-bit thread. It returns false if tid has been killed.
func transferRegisters(request, tid int, registers *unix.PtraceRegs) bool {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), 0, uintptr(unsafe.Pointer(registers)), 0, 0)
	return errno == 0
}

// describeWrite returns the call that has ended with r as a write or a writev, and its flags for a socket.
func describeWrite(tid int, r *unix.PtraceRegs) (call systemCall, flags uint64, isWrite bool) {
	call = systemCall{architecture: unix.AUDIT_ARCH_X86_64, numberOrResult: unix.SYS_WRITEV, arguments: [6]uint64{r.Rdi, r.Rsi, r.Rdx}}
	switch r.Orig_rax {
	case unix.SYS_SENDTO:
		flags = r.R10
		fallthrough
	case unix.SYS_WRITE:
		call.numberOrResult = unix.SYS_WRITE
		return call, flags, true
	case unix.SYS_SENDMSG:
		// The address and the ancillary data have left with the first bytes.
		var vector [16]byte
		_, _ = readMemory(tid, uintptr(r.Rsi)+unsafe.Offsetof(unix.Msghdr{}.Iov), vector[:]) // The thread may have been killed.
		call.arguments[1], call.arguments[2], flags = binary.LittleEndian.Uint64(vector[:]), binary.LittleEndian.Uint64(vector[8:]), r.Rdx
	case unix.SYS_WRITEV:
	default:
		return call, 0, false
	}
	return call, flags, call.arguments[2] > 0 && call.arguments[2] <= maxVectorLength
}

// isRestarting reports whether the kernel has already moved the thread back to the instruction of an interrupted call. The thread can
// stop again before it executes that, and Rax is then the number of the call and no count. The instruction has left its end in Rcx.
func isRestarting(r *unix.PtraceRegs) bool { return r.Rax == r.Orig_rax && r.Rcx != r.Rip }

// planRest returns the registers for the call that writes the next bytes of the one that has ended with r. It returns
// false unless that has written a part of its bytes to a file at which it can have waited.
func planRest(tid int, r unix.PtraceRegs) (next unix.PtraceRegs, isShort bool) {
	if r.Cs != nativeCodeSegment || int64(r.Rax) <= 0 || isRestarting(&r) {
		return r, false
	}
	call, flags, isWrite := describeWrite(tid, &r)
	if !isWrite || flags&(unix.MSG_DONTWAIT|unix.MSG_ZEROCOPY) != 0 {
		return r, false
	}
	rest := findUnwrittenBuffer(call.listBuffers(tid), int(r.Rax))
	if rest.Len == 0 {
		return r, false
	}
	file, err := os.Stat(call.getTargetPath(tid))
	if err != nil || file.Mode()&(os.ModeNamedPipe|os.ModeSocket|os.ModeCharDevice) == 0 {
		return r, false
	}
	r.Orig_rax, r.Rax, r.Rsi, r.Rdx = noSystemCall, unix.SYS_WRITE, uint64(rest.Base), uint64(rest.Len)
	if file.Mode()&os.ModeSocket != 0 {
		// Unlike a pipe, a socket raises SIGPIPE only for a call that has written nothing.
		r.Rax, r.R10, r.R8, r.R9 = unix.SYS_SENDTO, flags&^unix.MSG_FASTOPEN|unix.MSG_NOSIGNAL, 0, 0
	}
	return r, true
}

func (w *writeContinuations) isContinuing(tid int) bool { return w.running[tid] != nil }

// beginContinuation precedes the end of stop. If it returns true, the thread must be resumed with PTRACE_SYSCALL.
func (w *writeContinuations) beginContinuation(stop Stop, follower Follower) bool {
	tid, signal := stop.TID, unix.Signal(stop.GetPendingSignal())
	isInterrupt := stop.GetEvent() == unix.PTRACE_EVENT_STOP && !stop.IsGroupStop()
	// A write to a pipe raises SIGPIPE itself, and would do so again.
	if signal == 0 && !isInterrupt && !w.isUnfinished[tid] || signal == unix.SIGPIPE {
		return false
	}
	var own unix.PtraceRegs
	if !transferRegisters(unix.PTRACE_GETREGS, tid, &own) {
		return false
	}
	next, isShort := planRest(tid, own)
	if !isShort || signal != 0 && kernel.HasSignal(kernel.ReadThreadStatus(tid), "SigCgt:", signal) {
		return false
	}
	if next.Rip = follower.LocateSystemCall(tid, own.Rip-systemCallInstructionSize); next.Rip == 0 {
		return false
	}
	if w.running == nil {
		w.running, w.isUnfinished = map[int]*writeContinuation{}, map[int]bool{}
	}
	w.running[tid] = &writeContinuation{registers: own}
	return transferRegisters(unix.PTRACE_SETREGS, tid, &next)
}

// handleStop must see each event first. If it returns true, the thread must be resumed at once with PTRACE_SYSCALL.
// Without mayWrite, it then stops again before it has any effect.
func (w *writeContinuations) handleStop(stop Stop, mayWrite bool) (isConsumed bool) {
	tid := stop.TID
	delete(w.isUnfinished, tid)
	c := w.running[tid]
	if c == nil {
		return false
	}
	var present unix.PtraceRegs
	// After an execve by another thread, the tid belongs to that thread.
	if !transferRegisters(unix.PTRACE_GETREGS, tid, &present) || present.Rsp != c.registers.Rsp {
		delete(w.running, tid)
		return false
	}
	switch call, isSystemCall := stop.ReadSystemCall(); {
	case isSystemCall && call.IsEntry:
		if c.isSkipped = !mayWrite; c.isSkipped {
			present.Orig_rax = noSystemCall
			transferRegisters(unix.PTRACE_SETREGS, tid, &present)
		}
		return true
	case stop.GetEvent() == unix.PTRACE_EVENT_SECCOMP:
		c.registers.Orig_rax = noSystemCall
	case !isSystemCall:
	case c.isSkipped, slices.Contains(interruptionResults, call.NumberOrResult):
		w.isUnfinished[tid] = true
	case call.NumberOrResult > 0:
		c.registers.Rax += uint64(call.NumberOrResult)
		w.isUnfinished[tid] = true
	}
	delete(w.running, tid)
	transferRegisters(unix.PTRACE_SETREGS, tid, &c.registers)
	return false
}
