package command

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
)

// reexecution makes a traced process repeat its execve, which has denied it the privileges of its program. That happens at its first
// system call, so nothing has had an effect. A call of prctl precedes it, without which the kernel hides the arguments.
type reexecution struct {
	tid int
	// stackPointer is the initial one, at which argc precedes argv and envp.
	stackPointer uint64
	// firstCall is nil until prctl has replaced the first system call.
	firstCall *unix.PtraceRegs
}

// newReexecution takes a thread that is stopped at its execution of a program.
func newReexecution(tid int) *reexecution {
	var registers unix.PtraceRegs
	_ = unix.PtraceGetRegs(tid, &registers) // The thread may have been killed.
	return &reexecution{tid: tid, stackPointer: registers.Rsp}
}

// advanceCalls takes each stop at a system call. If it returns true, the caller must detach the thread at this one.
func (r *reexecution) advanceCalls(call tracing.SystemCall) (isFinished bool) {
	const instructionSize = 2
	var registers unix.PtraceRegs
	switch {
	case r.firstCall != nil:
		registers = *r.firstCall
		registers.Rip, registers.Rax, isFinished = registers.Rip-instructionSize, registers.Orig_rax, true
		r.prepareExecution(&registers)
	case !call.IsEntry:
		return false
	case unix.PtraceGetRegs(r.tid, &registers) == nil:
		r.firstCall = new(registers)
		registers.Orig_rax, registers.Rdi, registers.Rsi = unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 1
	}
	return unix.PtraceSetRegs(r.tid, &registers) != nil || isFinished
}

// prepareExecution turns the system call in registers into execve, unless no path leads to the program any more.
func (r *reexecution) prepareExecution(registers *unix.PtraceRegs) {
	const wordSize, redZoneSize = 8, 128
	directory, word := fmt.Sprintf("/proc/%d/", r.tid), make([]byte, wordSize)
	program, err := os.Stat(directory + "exe")
	if _, peekErr := unix.PtracePeekData(r.tid, uintptr(r.stackPointer), word); err != nil || peekErr != nil {
		return
	}
	// The original path keeps the name of the process. It is that of the script if the program is an interpreter.
	resolvedPath, _ := os.Readlink(directory + "exe")
	for _, name := range []string{readExecutedPath(r.tid), resolvedPath} {
		base := "cwd/"
		if path.IsAbs(name) {
			base = "root"
		}
		if info, err := os.Stat(directory + base + name); err != nil || !os.SameFile(info, program) {
			continue
		}
		address := (registers.Rsp - redZoneSize - uint64(len(name)+1)) &^ (wordSize - 1)
		if _, err := unix.PtracePokeData(r.tid, uintptr(address), append([]byte(name), 0)); err == nil {
			registers.Rax, registers.Rdi, registers.Rsi = unix.SYS_EXECVE, address, r.stackPointer+wordSize
			registers.Rdx = registers.Rsi + wordSize*(binary.LittleEndian.Uint64(word)+1)
		}
		return
	}
}

// readExecutedPath returns the first argument of the last execve of tid, or "".
func readExecutedPath(tid int) string {
	const entrySize, executedFileName = 16, 31 // AT_EXECFN
	vector, _ := kernel.ReadFile(fmt.Sprintf("/proc/%d/auxv", tid))
	for ; len(vector) >= entrySize; vector = vector[entrySize:] {
		if binary.LittleEndian.Uint64(vector) == executedFileName {
			name := make([]byte, unix.PathMax)
			size, _ := unix.PtracePeekData(tid, uintptr(binary.LittleEndian.Uint64(vector[entrySize/2:])), name) // The stack ends after the name.
			name, _, _ = bytes.Cut(name[:size], []byte{0})
			return string(name)
		}
	}
	return ""
}
