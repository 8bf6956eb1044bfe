package tracing

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// transferContinuations completes the transfers that only tracing or a freeze has shortened. The kernel wakes a thread for a cgroup
// freeze, and a traced one also for PTRACE_INTERRUPT and for a signal that it ignores. A call such as write then returns the bytes
// that it has transferred so far. The thread makes another call for the rest, and gets the sum as the result of its own.
//
// Invariant: at every stop that handleStop passes on, the thread has the registers of its own call, with the true count as its result.
// It can thus be inspected or detached there. The methods must run on the tracer's thread.
type transferContinuations struct {
	running map[int]*transferContinuation
	// isUnfinished has the threads whose next result can be short although no stop for a signal or an interruption follows it:
	// the stop at the exit of a call replaces that of PTRACE_INTERRUPT, and a continuation transfers one buffer of a vector.
	isUnfinished map[int]bool
	// skipsListings is Watch.AnswersListings.
	skipsListings bool
	// isUncertain is set once any transfer may have kept a short count.
	isUncertain atomic.Bool
}

type transferContinuation struct {
	// registers are those at the end of the thread's own call. Rax is the count so far.
	registers unix.PtraceRegs
	plan      transferPlan
	// isSkipped is set if the kernel does not perform the call that the thread has entered.
	isSkipped bool
}

var (
	// interruptionResults are EINTR and the kernel's ERESTARTSYS, ERESTARTNOINTR and ERESTARTNOHAND.
	interruptionResults = []int64{-int64(unix.EINTR), -512, -513, -514}
	// repeatableErrors leave no state behind. A socket reports any other error only once, which must be to the thread's next call.
	repeatableErrors = []unix.Errno{unix.EAGAIN, unix.EPIPE, unix.EFAULT, unix.EINVAL}
)

func newTransferContinuations() *transferContinuations {
	return &transferContinuations{running: map[int]*transferContinuation{}, isUnfinished: map[int]bool{}}
}

// transferRegisters uses the layout of the tracer, also for a 32-bit thread. It returns false if tid has been killed.
func transferRegisters(request, tid int, registers *unix.PtraceRegs) bool {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), 0, uintptr(unsafe.Pointer(registers)), 0, 0)
	return errno == 0
}

// planContinuation takes a thread that has stopped with r.
func planContinuation(tid int, r *unix.PtraceRegs) transferPlan {
	if int64(r.Rax) <= 0 || int64(r.Orig_rax) < 0 {
		return transferPlan{}
	}
	if call := decodeCall(tid, r); !call.isRestarting(r) {
		return call.planRest(r.Rax)
	}
	return transferPlan{}
}

// mayBeShort reports whether the frozen thread tid, which need not be traced, can be at the end of a call that the freeze has shortened.
func (*transferContinuations) mayBeShort(tid int) bool {
	var registers unix.PtraceRegs
	if transferRegisters(unix.PTRACE_GETREGS, tid, &registers) {
		return planContinuation(tid, &registers).state != transferEnded
	}
	thread := kernel.ThreadStatus{PID: tid, TID: tid}
	directory := thread.GetPath()
	if _, err := kernel.ReadStateLetter(directory); err != nil || thread.IsExiting() {
		return false
	}
	// The file has no result. It reads "running", or is unreadable, if the call is not known.
	content, _ := kernel.ReadFile(directory + "syscall")
	var number int64
	call := threadCall{tid: tid}
	a := &call.arguments
	if count, _ := fmt.Sscan(string(content), &number, &a[0], &a[1], &a[2], &a[3], &a[4], &a[5]); count == 0 || number < 0 {
		return count == 0
	}
	program, err := elf.Open(directory + "exe")
	if err != nil {
		return true
	}
	defer program.Close()
	call.number, call.isCompat = uint64(number), program.Machine == elf.EM_386
	return call.unpackSocketCall().planRest(1).state != transferEnded
}

func (w *transferContinuations) isContinuing(tid int) bool { return w.running[tid] != nil }

// recordInterruption follows PTRACE_INTERRUPT.
func (w *transferContinuations) recordInterruption(tid int) { w.isUnfinished[tid] = true }

// recordFreeze follows a freeze of the command.
func (*transferContinuations) recordFreeze() {}

// beginContinuation precedes the end of every stop. If it returns true, the thread must be resumed with PTRACE_SYSCALL.
// Without mayContinue, it only records a transfer that stays short.
func (w *transferContinuations) beginContinuation(stop Stop, follower Follower, mayContinue bool) bool {
	tid, signal := stop.TID, unix.Signal(stop.GetPendingSignal())
	var own unix.PtraceRegs
	if stop.IsGroupStop() || signal == 0 && stop.GetEvent() != unix.PTRACE_EVENT_STOP && !w.isUnfinished[tid] || !transferRegisters(unix.PTRACE_GETREGS, tid, &own) {
		return false
	}
	// At the entry of a call, the interruption is still ahead.
	if int64(own.Rax) != -int64(unix.ENOSYS) {
		delete(w.isUnfinished, tid)
	}
	plan := planContinuation(tid, &own)
	if number := plan.call.getNativeNumber(); w.skipsListings && (number == unix.SYS_GETDENTS || number == unix.SYS_GETDENTS64) {
		return false
	}
	// A write to a pipe raises SIGPIPE itself, and would do so again.
	if plan.state == transferEnded || signal == unix.SIGPIPE || signal != 0 && kernel.HasSignal(kernel.ReadThreadStatus(tid), "SigCgt:", signal) {
		return false
	}
	var address uint64
	ownAddress := own.Rip - systemCallInstructionSize
	if plan.state == transferShort && mayContinue {
		address = follower.LocateSystemCall(tid, ownAddress)
	}
	if address == 0 || plan.call.isCompat && address != ownAddress {
		w.isUncertain.Store(true)
		return false
	}
	w.running[tid] = &transferContinuation{registers: own, plan: plan}
	plan.call.encodeCall(&own, address)
	return transferRegisters(unix.PTRACE_SETREGS, tid, &own)
}

// handleStop must see each event first. If it returns true, the thread must be resumed at once with PTRACE_SYSCALL.
// Without mayTransfer, it then stops again before it has any effect.
func (w *transferContinuations) handleStop(stop Stop, mayTransfer bool) (isConsumed bool) {
	tid := stop.TID
	if !stop.Status.Stopped() || stop.GetEvent() == unix.PTRACE_EVENT_EXIT {
		delete(w.isUnfinished, tid)
	}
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
	var call systemCall
	isSystemCall := stop.IsSystemCall() && readTraceData(unix.PTRACE_GET_SYSCALL_INFO, tid, &call)
	switch result := call.numberOrResult; {
	case isSystemCall && call.operation == unix.PTRACE_SYSCALL_INFO_ENTRY:
		// This stop has replaced that of an interruption, whose sender still waits for one.
		if c.isSkipped = !mayTransfer || w.isUnfinished[tid]; c.isSkipped {
			present.Orig_rax = noSystemCall
			transferRegisters(unix.PTRACE_SETREGS, tid, &present)
		}
		return true
	// A filter reports the call to the tracer, which has already seen the thread's own.
	case stop.GetEvent() == unix.PTRACE_EVENT_SECCOMP:
		return true
	case !isSystemCall:
	case c.isSkipped, slices.Contains(interruptionResults, result):
		w.isUnfinished[tid] = true
	case result > 0:
		c.addResult(uint64(result))
		w.isUnfinished[tid] = w.isUnfinished[tid] || uint64(result) == c.plan.size || hasPendingSignal(tid)
	default:
		if delete(w.isUnfinished, tid); result < 0 && !slices.Contains(repeatableErrors, unix.Errno(-result)) {
			w.isUncertain.Store(true)
		}
	}
	delete(w.running, tid)
	transferRegisters(unix.PTRACE_SETREGS, tid, &c.registers)
	return false
}

// hasPendingSignal reports whether a signal may have woken tid. A thread without a watch would be detached before the stop for it.
func hasPendingSignal(tid int) bool {
	status := kernel.ReadThreadStatus(tid)
	return (kernel.ParseSignalSet(status, "SigPnd:")|kernel.ParseSignalSet(status, "ShdPnd:"))&^kernel.ParseSignalSet(status, "SigBlk:") != 0
}

func (c *transferContinuation) addResult(result uint64) {
	switch call, address := c.plan.call, c.plan.countAddress; {
	case c.plan.replacesResult:
		c.registers.Rax = result
	case address != 0:
		count := binary.LittleEndian.AppendUint32(nil, uint32(call.readWords(address, 1)[0]+result))
		_, _ = unix.PtracePokeData(call.tid, uintptr(address), count) // The kernel has written there, so this fails only if the thread has been killed.
	default:
		c.registers.Rax += result
	}
}
