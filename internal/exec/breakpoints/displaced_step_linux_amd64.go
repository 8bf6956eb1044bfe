package breakpoints

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/tracing"
)

// stepBufferSize holds the longest instruction and a trap.
const stepBufferSize = 16

// faultSignals is the mask of the signals that an instruction can raise. The kernel would reset the handler of one that is blocked.
const faultSignals uint64 = 1<<(unix.SIGILL-1) | 1<<(unix.SIGTRAP-1) | 1<<(unix.SIGBUS-1) | 1<<(unix.SIGFPE-1) | 1<<(unix.SIGSEGV-1)

// displacedStep is the execution of a copy of the instruction under a trap. The trap stays, so the other
// threads keep running and cannot miss it. Signals are blocked meanwhile, so no handler sees the address of the copy.
type displacedStep struct {
	thread      *thread
	instruction *instruction
	// signalMask and baseValue are the thread's own signal mask and value of instruction.baseRegister.
	signalMask, baseValue uint64
	// isSingle is set if the processor, and not the trap after the copy, ends the step.
	isSingle bool
}

// beginStep prepares t, which is at an inserted trap, to execute the original instruction. Its calls fail only if t has been killed.
func (f *Follower) beginStep(t *thread) tracing.Resumption {
	if f.step != nil {
		return tracing.ResumeLater
	}
	p := t.process
	step := &displacedStep{thread: t, instruction: &p.traps[t.passedTrap].instruction}
	var registers unix.PtraceRegs
	if unix.PtraceGetRegs(t.tid, &registers) != nil || !transferValue(unix.PTRACE_GETSIGMASK, t.tid, &step.signalMask) {
		return tracing.ResumeTraced
	}
	if !checkWrite(p.version, p.writeMemory(p.stepAddress, append(slices.Clip(step.instruction.code), trapOpcode))) {
		// The thread stops again at once, and then removes the traps.
		f.releaseProcess(p)
		return tracing.ResumeTraced
	}
	base := step.instruction.selectBaseRegister(&registers)
	step.baseValue, *base, registers.Rip = *base, t.passedTrap+uint64(len(step.instruction.code)), p.stepAddress
	_ = unix.PtraceSetRegs(t.tid, &registers)
	transferValue(unix.PTRACE_SETSIGMASK, t.tid, new(step.signalMask|^faultSignals))
	if f.step, step.isSingle = step, step.instruction.isBranch || f.takesSingleStep(t); step.isSingle {
		return tracing.ResumeOneInstruction
	} else if step.instruction.isSystemCall() {
		// The step ends at the entry of the call, which may block or create a thread.
		return tracing.ResumeUntilSystemCall
	}
	// A single step would end a string instruction after its first iteration.
	return tracing.ResumeTraced
}

// RestoreRegisters implements tracing.Follower. It ends the displaced step of tid, if there is one. If the instruction
// has not completed, the thread is back at its trap, and begins another step when it is resumed.
func (f *Follower) RestoreRegisters(tid int) {
	if t := f.threads[tid]; t != nil {
		t.suspendTransfer()
		t.leaveSlot()
	}
	step := f.step
	var registers unix.PtraceRegs
	if step == nil || step.thread.tid != tid || unix.PtraceGetRegs(tid, &registers) != nil {
		return
	}
	f.step = nil
	t, size := step.thread, uint64(len(step.instruction.code))
	distance := registers.Rip - t.process.stepAddress
	switch {
	case distance == 0 || !step.instruction.isBranch:
		registers.Rip, t.expectsStepTrap = t.passedTrap+min(distance, size), distance > size || step.isSingle && distance > 0
	case step.instruction.isAbsolute:
		t.expectsStepTrap = true
	default:
		registers.Rip, t.expectsStepTrap = t.passedTrap+distance, true
	}
	if distance != 0 {
		if step.instruction.isCall {
			checkWrite(t.process.version, t.process.writeMemory(registers.Rsp, binary.LittleEndian.AppendUint64(nil, t.passedTrap+size)))
		}
		t.passedTrap = 0
	}
	*step.instruction.selectBaseRegister(&registers) = step.baseValue
	_ = unix.PtraceSetRegs(tid, &registers)
	if t.expectsStepTrap {
		step.signalMask &^= trapSignalBit // undoForcedSignal blocks it again.
	}
	transferValue(unix.PTRACE_SETSIGMASK, tid, &step.signalMask)
}
