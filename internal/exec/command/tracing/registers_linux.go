package tracing

import (
	"bytes"
	"debug/elf"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"allstop/internal/base/wakeup"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/kernel"
)

// traceStopTimeout bounds the wait for frozen threads to get the processor and enter a ptrace stop.
const traceStopTimeout = 2 * time.Second

// ReadRegisters returns the registers of threads, by tid. t must hold its stops.
//
// Under the signal freezer, threads are already in a ptrace stop. Under the cgroup freezer,
// PTRACE_INTERRUPT moves a thread from the freezer into a ptrace stop without running user code.
// PTRACE_ATTACH, which debuggers use, would wait for a SIGSTOP that a frozen thread never handles.
func ReadRegisters(t *Tracer, threads []kernel.ThreadStatus, killed <-chan struct{}) map[int]backtrace.Thread {
	registers := map[int]backtrace.Thread{}
	tryReadRegisters := func(thread kernel.ThreadStatus) bool {
		if !t.suspendTransfer(thread.TID) {
			return false
		}
		general := readRegisterSet(thread.TID, elf.NT_PRSTATUS)
		if general != nil && t.follower.IsFollowing(thread.TID) {
			t.follower.RestoreRegisters(thread.TID)
			general = readRegisterSet(thread.TID, elf.NT_PRSTATUS)
		}
		if general != nil {
			registers[thread.TID] = backtrace.Thread{
				Registers: general, FloatRegisters: readRegisterSet(thread.TID, elf.NT_FPREGSET), ExtendedRegisters: readRegisterSet(thread.TID, backtrace.NoteExtendedRegisters),
			}
		}
		return general != nil
	}
	<-t.SubmitOperation(func() {
		pending := slices.DeleteFunc(slices.Clone(threads), func(thread kernel.ThreadStatus) bool {
			if tryReadRegisters(thread) || thread.State == kernel.StateInVfork || thread.State == kernel.StateUninterruptible {
				return true
			}
			isInterrupted, _ := t.interruptThread(thread.TID)
			return !isInterrupted
		})
		for startTime := time.Now(); len(pending) > 0 && time.Since(startTime) < traceStopTimeout && !wakeup.IsClosed(killed); {
			kernel.SleepBetweenPolls(time.Since(startTime))
			pending = slices.DeleteFunc(pending, tryReadRegisters)
		}
	})
	for _, thread := range threads {
		if _, found := registers[thread.TID]; !found {
			registers[thread.TID] = readSystemCallRegisters(thread)
		}
	}
	return registers
}

// suspendTransfer reports whether tid has its own registers. It gets them back at the first stop in the continuation of a transfer.
func (t *Tracer) suspendTransfer(tid int) bool {
	var status unix.WaitStatus
	if t.transfers.isContinuing(tid) {
		if stoppedTID, _ := unix.Wait4(tid, &status, unix.WNOHANG|unix.WALL, nil); stoppedTID == tid {
			t.recordEvent(Stop{tid, status})
		}
	}
	return !t.transfers.isContinuing(tid)
}

// readRegisterSet returns nil unless the calling thread holds tid in a ptrace stop.
func readRegisterSet(tid int, kind elf.NType) []byte {
	var buffer [16 << 10]byte // The extended registers take 11 KiB with AMX.
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETREGSET, uintptr(tid), uintptr(kind), uintptr(unsafe.Pointer(&vector)), 0, 0); errno != 0 {
		return nil
	}
	return bytes.Clone(buffer[:vector.Len])
}

// readSystemCallRegisters returns the few registers that /proc shows for a thread that waits in vfork or has another
// tracer. With only these, unwinding ends at the first function that needs a frame pointer.
func readSystemCallRegisters(thread kernel.ThreadStatus) backtrace.Thread {
	content, err := kernel.ReadFile(thread.GetPath() + "syscall")
	var words []uint64
	for _, field := range strings.Fields(string(content)) {
		word, _ := strconv.ParseUint(field, 0, 64)
		words = append(words, word)
	}
	// The words are the number of the call, its arguments if there is one, the stack pointer and the program counter.
	if err != nil || len(words) < 3 {
		return backtrace.Thread{Error: "the node may not trace this process"}
	}
	count := len(words)
	return backtrace.Thread{
		Registers: backtrace.BuildRegisters(words[1:count-2], words[count-2], words[count-1]),
		Error:     "the other frames need registers that cannot be read, because the thread is in vfork or has a tracer",
	}
}
