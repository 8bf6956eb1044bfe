package command

import (
	"context"
	"sync"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
)

// substitutionSet serves each ProgramHandling.Substitute. Only the tracer's thread uses it.
type substitutionSet struct {
	tracer  *tracing.Tracer
	pending map[int]*substitution
	// isDeclined is the set of the live processes that have had a Substitute, and run their programs.
	isDeclined map[int]bool
	// firstContext is that of the command's first program, which has inherited it from the agent. It is nil before that execution.
	firstContext *processContext
}

// substitution replaces the first system call of a program: by pause until Wake, and then by write and exit_group. A sleeping process,
// unlike a stopped one, gets its signals. The exit of each replaced call restores the first one, so a detached process runs its program.
type substitution struct {
	tid        int
	substitute func(context.Context, SleepingProcess)
	// cancel is nil until substitute has started.
	cancel context.CancelFunc
	// firstCall is nil unless the process is in a replaced call.
	firstCall *unix.PtraceRegs
	isAwake   bool
	// streams holds what remains to be written to descriptors 1 and 2. It is nil if the program must run.
	streams  [][]byte
	exitCode uint64
}

// addProcess takes a process at the execution of a program.
func (s *substitutionSet) addProcess(tid int, substitute func(context.Context, SleepingProcess)) {
	if !s.hasDeclinedAncestor(tid) {
		s.pending[tid] = &substitution{tid: tid, substitute: substitute}
	}
}

// hasDeclinedAncestor includes tid itself.
func (s *substitutionSet) hasDeclinedAncestor(tid int) bool {
	for ; len(s.isDeclined) > 0 && tid > 1 && tid != s.tracer.SupervisorPID; tid = int(kernel.ParseField(kernel.ReadThreadStatus(tid), "PPid:")) {
		if s.isDeclined[tid] {
			return true
		}
	}
	return false
}

// removeThread takes each thread that exits.
func (s *substitutionSet) removeThread(tid int) {
	if pending := s.pending[tid]; pending != nil && pending.cancel != nil {
		pending.cancel()
	}
	delete(s.pending, tid)
	delete(s.isDeclined, tid)
}

// handleCall returns false if the call of tid is the program's own. isKnown is clear for a 32-bit program.
func (s *substitutionSet) handleCall(tid int, call tracing.SystemCall, isKnown bool) (isReplaced bool) {
	pending := s.pending[tid]
	switch {
	case pending == nil:
		return false
	case isKnown && !call.IsEntry:
		pending.finishCall(call.NumberOrResult)
		return true
	case isKnown && (pending.cancel != nil || s.startSubstitute(pending)) && (!pending.isAwake || pending.streams != nil):
		pending.replaceCall()
		return true
	}
	s.removeThread(tid)
	s.isDeclined[tid] = true
	return false
}

func (s *substitutionSet) startSubstitute(pending *substitution) (hasStarted bool) {
	own := readProcessContext(pending.tid)
	if !own.isEquivalent(s.firstContext) || lacksStandardDescriptor(pending.tid) {
		return false
	}
	process := SleepingProcess{ProgramPath: readExecutedPath(pending.tid), HasOtherUmask: own.umask != s.firstContext.umask}
	var wakeOnce sync.Once
	process.Wake = func(output *ProgramOutput) {
		wakeOnce.Do(func() { s.tracer.SubmitOperation(func() { s.wakeProcess(pending, output) }) })
	}
	ctx, cancel := context.WithCancel(context.Background())
	pending.cancel = cancel
	go pending.substitute(ctx, process)
	return true
}

func (s *substitutionSet) wakeProcess(pending *substitution, output *ProgramOutput) {
	if s.pending[pending.tid] != pending {
		return
	}
	if pending.isAwake = true; output != nil {
		pending.streams = [][]byte{output.Stdout, output.Stderr}
	}
	_ = unix.PtraceInterrupt(pending.tid) // The process may have been killed.
}

// findUnwrittenStream returns an index of p.streams, or -1.
func (p *substitution) findUnwrittenStream() int {
	for index, stream := range p.streams {
		if len(stream) > 0 {
			return index
		}
	}
	return -1
}

func (p *substitution) replaceCall() {
	// The kernel maps 128 KiB of stack below the arguments of a new program.
	const redZoneSize, maxWriteSize = 128, 16 << 10
	var registers unix.PtraceRegs
	if unix.PtraceGetRegs(p.tid, &registers) != nil {
		return // The process has been killed.
	}
	p.firstCall = new(registers)
	switch index := p.findUnwrittenStream(); {
	case !p.isAwake:
		registers.Orig_rax = unix.SYS_PAUSE
	case index < 0:
		registers.Orig_rax, registers.Rdi = unix.SYS_EXIT_GROUP, p.exitCode
	default:
		text := p.streams[index][:min(len(p.streams[index]), maxWriteSize)]
		registers.Orig_rax, registers.Rdi = unix.SYS_WRITE, uint64(index+1)
		registers.Rsi, registers.Rdx = registers.Rsp-redZoneSize-maxWriteSize, uint64(len(text))
		if _, err := unix.PtracePokeData(p.tid, uintptr(registers.Rsi), text); err != nil {
			registers.Rsi = 0 // The write fails with EFAULT.
		}
	}
	_ = unix.PtraceSetRegs(p.tid, &registers) // The process may have been killed.
}

// finishCall takes the exit of a system call.
func (p *substitution) finishCall(result int64) {
	const instructionSize, noSystemCall, restartIfInterrupted = 2, ^uint64(0), -512 // ERESTARTSYS
	var present unix.PtraceRegs
	if p.firstCall == nil || unix.PtraceGetRegs(p.tid, &present) != nil {
		return
	}
	switch index := p.findUnwrittenStream(); {
	case present.Orig_rax != unix.SYS_WRITE, result == restartIfInterrupted, result == -int64(unix.EINTR):
	case result > 0:
		p.streams[index] = p.streams[index][result:]
	case index == 0:
		p.streams[index], p.exitCode = nil, 1
	default:
		// A compiler also ignores the loss of its warnings.
		p.streams[index] = nil
	}
	registers := *p.firstCall
	registers.Rip, registers.Rax, registers.Orig_rax = registers.Rip-instructionSize, registers.Orig_rax, noSystemCall
	_ = unix.PtraceSetRegs(p.tid, &registers) // The process may have been killed.
	p.firstCall = nil
}
