package tracing

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// writeContinuations completes the calls of write and writev that only tracing has shortened. The kernel wakes a traced thread for
// PTRACE_INTERRUPT and for a signal that it ignores, so a blocking write to a pipe or socket returns the bytes that it has written so far.
// The thread then calls write for the rest, and gets the sum as the result of its own call.
//
// Invariant: at every stop that handleStop passes on, the thread has the registers of its own call, with the true count as its result.
// It can thus be inspected or detached there. The methods must run on the tracer's thread.
type writeContinuations struct {
	// registers holds those at the end of each thread's own call. Rax is the number of bytes that have been written.
	registers map[int]unix.PtraceRegs
}

const (
	nativeCodeSegment = 0x33
	// systemCallInstructionSize is the size of the instruction that precedes Rip.
	systemCallInstructionSize = 2
	// noSystemCall in Orig_rax keeps the kernel from performing or restarting a call.
	noSystemCall = ^uint64(0)
)

// transferRegisters uses the layout of the tracer, also for a 32-bit thread. It returns false if tid has been killed.
func transferRegisters(request, tid int, registers *unix.PtraceRegs) bool {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), 0, uintptr(unsafe.Pointer(registers)), 0, 0)
	return errno == 0
}

// findRest returns the next bytes of the call that has ended with r. Its Len is 0 unless that is a short write.
func findRest(tid int, r *unix.PtraceRegs) unix.RemoteIovec {
	if r.Cs != nativeCodeSegment || r.Orig_rax != unix.SYS_WRITE && r.Orig_rax != unix.SYS_WRITEV || int64(r.Rax) <= 0 {
		return unix.RemoteIovec{}
	}
	call := systemCall{architecture: unix.AUDIT_ARCH_X86_64, numberOrResult: int64(r.Orig_rax), arguments: [6]uint64{r.Rdi, r.Rsi, r.Rdx}}
	return findUnwrittenBuffer(call.listBuffers(tid), int(r.Rax))
}

func (w *writeContinuations) isContinuing(tid int) bool {
	_, isContinuing := w.registers[tid]
	return isContinuing
}

// beginContinuation precedes the end of stop. If it returns true, the thread must be resumed with PTRACE_SYSCALL.
func (w *writeContinuations) beginContinuation(stop Stop) bool {
	signal := unix.Signal(stop.GetPendingSignal())
	isInterrupt := stop.GetEvent() == unix.PTRACE_EVENT_STOP && !stop.IsGroupStop()
	// A write raises these two signals itself, and would do so again.
	if signal == 0 && !isInterrupt || signal == unix.SIGPIPE || signal == unix.SIGXFSZ {
		return false
	}
	var registers unix.PtraceRegs
	if !transferRegisters(unix.PTRACE_GETREGS, stop.TID, &registers) {
		return false
	}
	rest := findRest(stop.TID, &registers)
	if rest.Len == 0 || signal != 0 && kernel.HasSignal(kernel.ReadThreadStatus(stop.TID), "SigCgt:", signal) {
		return false
	}
	w.prepareWrite(stop.TID, registers, rest)
	return true
}

func (w *writeContinuations) prepareWrite(tid int, registers unix.PtraceRegs, rest unix.RemoteIovec) {
	if w.registers == nil {
		w.registers = map[int]unix.PtraceRegs{}
	}
	w.registers[tid] = registers
	registers.Rip -= systemCallInstructionSize
	registers.Orig_rax, registers.Rax, registers.Rsi, registers.Rdx = noSystemCall, unix.SYS_WRITE, uint64(rest.Base), uint64(rest.Len)
	transferRegisters(unix.PTRACE_SETREGS, tid, &registers)
}

// handleStop must see each event first. If it returns true, which needs mayContinue, the thread must be resumed at once with PTRACE_SYSCALL.
func (w *writeContinuations) handleStop(stop Stop, mayContinue bool) (isConsumed bool) {
	registers, isContinuing := w.registers[stop.TID]
	if !isContinuing {
		return false
	}
	call, isSystemCall := stop.ReadSystemCall()
	if isSystemCall && call.IsEntry && mayContinue {
		return true
	}
	delete(w.registers, stop.TID)
	var present unix.PtraceRegs
	// After an execve by another thread, the tid belongs to that thread.
	if !transferRegisters(unix.PTRACE_GETREGS, stop.TID, &present) || present.Rsp != registers.Rsp {
		return false
	}
	switch {
	case isSystemCall && call.IsEntry, stop.GetEvent() == unix.PTRACE_EVENT_SECCOMP:
		registers.Orig_rax = noSystemCall
	case isSystemCall && call.NumberOrResult > 0:
		registers.Rax += uint64(call.NumberOrResult)
		// A writev goes on with its next buffer.
		if rest := findRest(stop.TID, &registers); mayContinue && rest.Len > 0 && uint64(call.NumberOrResult) == present.Rdx {
			w.prepareWrite(stop.TID, registers, rest)
			return true
		}
	}
	transferRegisters(unix.PTRACE_SETREGS, stop.TID, &registers)
	return false
}
