package intercept

import (
	"debug/elf"
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// UndoInterruption must precede the delivery of a signal to tid. If the signal has interrupted the wait for a report,
// the thread will restart its call after the signal handler. The kernel has moved the program counter back to the
// call, and returns EINTR unless the tracer changes the program counter. The thread therefore resumes one instruction
// earlier, provided that this instruction only loads the number of the call.
func (s *Server) UndoInterruption(tid int, _ func() bool) {
	const instructionSize, callInstruction, loadNumberInstruction, numberShift = 4, 0xd4000001, 0xd2800008, 5
	var r unix.PtraceRegsArm64
	if unix.PtraceGetRegSetArm64(tid, int(elf.NT_PRSTATUS), &r) != nil {
		return
	}
	var memory memoryReader
	code, _ := memory.readMemory(tid, r.Pc-instructionSize, 2*instructionSize)
	number := r.Regs[8]
	if len(code) < 2*instructionSize || binary.LittleEndian.Uint64(code) != callInstruction<<32|loadNumberInstruction|number<<numberShift {
		return
	}
	if !s.isInterruptible(newCall(tid, nativeArchitecture, uint32(number), r.Pc+instructionSize, [6]uint64(r.Regs[:]))) {
		r.Pc -= instructionSize
		_ = unix.PtraceSetRegSetArm64(tid, int(elf.NT_PRSTATUS), &r) // This fails if the thread has been killed.
	}
}
