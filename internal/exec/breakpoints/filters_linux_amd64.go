package breakpoints

import (
	"encoding/binary"
	"io"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

const filteredProcessProblem = "a process that handles or ignores SIGTRAP passes all breakpoints once its seccomp filter forbids rt_sigaction"

// forbidsTransfers reports whether a thread of p, which has entered a call with registers, is installing
// a seccomp filter under which an actionTransfer would fail or kill the process.
func (p *process) forbidsTransfers(registers *unix.PtraceRegs) bool {
	var isStrict bool
	switch operation, mode := uint32(registers.Rdi), registers.Rsi; {
	case p.trapSignal.action.handler == defaultHandler:
		return false
	case registers.Orig_rax == unix.SYS_SECCOMP && operation <= unix.SECCOMP_SET_MODE_FILTER:
		isStrict = operation == unix.SECCOMP_SET_MODE_STRICT
	case registers.Orig_rax == unix.SYS_PRCTL && operation == unix.PR_SET_SECCOMP:
		isStrict = mode == unix.SECCOMP_MODE_STRICT
	default:
		return false
	}
	filter := p.readFilter(registers.Rdx)
	return isStrict || filter != nil && (!p.allowsActionCall(filter, 0, registers.Rsp) || !p.allowsActionCall(filter, registers.Rsp, 0))
}

// readFilter returns the program of the struct sock_fprog at address. It returns nil if that is unreadable, so that the call fails.
func (p *process) readFilter(address uint64) []bpf.Instruction {
	var header struct {
		Length  uint16
		_       [6]byte
		Address uint64
	}
	readValue := func(address uint64, value any) bool {
		return binary.Read(io.NewSectionReader(p.memory, int64(address), int64(binary.Size(value))), binary.LittleEndian, value) == nil
	}
	if !readValue(address, &header) {
		return nil
	}
	encoded := make([]bpf.RawInstruction, header.Length)
	if !readValue(header.Address, encoded) {
		return nil
	}
	filter, _ := bpf.Disassemble(encoded) // The machine refuses an unknown instruction.
	return filter
}

// allowsActionCall runs filter on a call of rt_sigaction for SIGTRAP.
func (p *process) allowsActionCall(filter []bpf.Instruction, newAction, oldAction uint64) bool {
	// This is struct seccomp_data. The machine loads each word in the byte order of a network.
	var data []byte
	for _, field := range []uint64{unix.AUDIT_ARCH_X86_64<<32 | unix.SYS_RT_SIGACTION, p.stepAddress, uint64(unix.SIGTRAP), newAction, oldAction, kernel.SignalCount / 8, 0, 0} {
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, uint32(field)), uint32(field>>32))
	}
	machine, err := bpf.NewVM(filter)
	if err != nil {
		return false
	}
	verdict, err := machine.Run(data)
	action := uint32(verdict) & unix.SECCOMP_RET_ACTION_FULL
	return err == nil && (action == unix.SECCOMP_RET_ALLOW || action == unix.SECCOMP_RET_LOG)
}
