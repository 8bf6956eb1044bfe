package intercept

import (
	"debug/elf"
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// UndoInterruption must precede the delivery of a signal to tid. If the signal has interrupted the wait for a report,
// the thread will restart its call after the signal handler. The kernel has moved the program counter back to the
// call, and returns EINTR unless the tracer changes the program counter. The thread therefore resumes one instruction
// earlier, provided that this instruction only loads the number of the call. A call with a pending reply ends instead.
func (s *Server) UndoInterruption(tid int, _ func() bool) {
	const instructionSize, callInstruction, loadNumberInstruction, numberShift = 4, 0xd4000001, 0xd2800008, 5
	var r unix.PtraceRegsArm64
	if unix.PtraceGetRegSetArm64(tid, int(elf.NT_PRSTATUS), &r) != nil {
		return
	}
	var memory memoryReader
	code, _ := memory.readMemory(tid, r.Pc-instructionSize, 2*instructionSize)
	number := r.Regs[8]
	c := newCall(tid, nativeArchitecture, uint32(number), r.Pc+instructionSize, [6]uint64(r.Regs[:]))
	if len(code) < 2*instructionSize || binary.LittleEndian.Uint32(code[instructionSize:]) != callInstruction {
		return
	}
	if answer := s.pendingReplies.takeReply(&c); answer != nil {
		r.Pc, r.Regs[0] = c.returnAddress, uint64(answer.writeContent(tid))
		_ = unix.PtraceSetRegSetArm64(tid, int(elf.NT_PRSTATUS), &r) // This fails if the thread has been killed.
		return
	}
	if binary.LittleEndian.Uint64(code) != callInstruction<<32|loadNumberInstruction|number<<numberShift {
		return
	}
	if !s.isInterruptible(c) {
		r.Pc -= instructionSize
		_ = unix.PtraceSetRegSetArm64(tid, int(elf.NT_PRSTATUS), &r) // This fails if the thread has been killed.
	}
}

// skipCall ends the call at which tid has a PTRACE_EVENT_SECCOMP stop with result. Its requests fail if the thread has been killed.
func skipCall(tid int, result int64) {
	var r unix.PtraceRegsArm64
	number := int32(-1)
	vector := unix.Iovec{Base: &getBytes(&number)[0], Len: uint64(unsafe.Sizeof(number))}
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SETREGSET, uintptr(tid), unix.NT_ARM_SYSTEM_CALL, uintptr(unsafe.Pointer(&vector)), 0, 0)
	if errno == 0 && unix.PtraceGetRegSetArm64(tid, int(elf.NT_PRSTATUS), &r) == nil {
		r.Regs[0] = uint64(result)
		_ = unix.PtraceSetRegSetArm64(tid, int(elf.NT_PRSTATUS), &r)
	}
}
