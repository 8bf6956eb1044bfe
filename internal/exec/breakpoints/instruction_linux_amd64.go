package breakpoints

import (
	"bytes"
	"fmt"
	"slices"

	"golang.org/x/arch/x86/x86asm"
	"golang.org/x/sys/unix"

	"allstop/internal/exec/backtrace"
)

// The numbers of rbp, rsi and rdi in an instruction. None that has an operand in memory uses them implicitly.
const numberRBP, numberRSI, numberRDI = 5, 6, 7

// instruction is the original instruction of a site, in a form that can run at another address.
type instruction struct {
	// code has the size of the original.
	code []byte
	// isBranch is set if the next instruction need not be the following one. isAbsolute is set if its address does not depend on that of code.
	isBranch, isAbsolute, isCall bool
	// usesStackPointer may be unset for an instruction without baseRegister. It is set for one whose operands are not known.
	usesStackPointer bool
	// baseRegister, unless 0, replaces rip in an operand of code. It must hold the address after the original instruction.
	baseRegister byte
}

func (i *instruction) isSystemCall() bool { return string(i.code) == backtrace.SystemCallCode }

// unmovableOperations would make a system call, raise a signal or begin a transaction at the wrong address, or change the code segment.
var unmovableOperations = []x86asm.Op{
	x86asm.SYSCALL, x86asm.SYSENTER, x86asm.INT, x86asm.ICEBP, x86asm.XBEGIN, x86asm.LCALL, x86asm.LJMP, x86asm.LRET, x86asm.IRET, x86asm.IRETD, x86asm.IRETQ,
}

// decodeInstruction decodes the instruction with which code begins.
func decodeInstruction(code []byte) (instruction, error) {
	if bytes.HasPrefix(code, []byte(backtrace.SystemCallCode)) {
		return instruction{code: []byte(backtrace.SystemCallCode)}, nil
	}
	decoded, layout, err := backtrace.DecodeInstruction(code)
	if err != nil || slices.Contains(unmovableOperations, decoded.Op) {
		return instruction{}, fmt.Errorf("the instruction at the start of %x cannot run at another address", code)
	}
	_, isRelative := decoded.Args[0].(x86asm.Rel)
	result := instruction{code: bytes.Clone(code[:decoded.Len]), isCall: decoded.Op == x86asm.CALL}
	result.isBranch = isRelative || result.isCall || decoded.Op == x86asm.JMP || decoded.Op == x86asm.RET
	result.usesStackPointer = slices.Contains([]x86asm.Op{0, x86asm.PUSH, x86asm.POP}, decoded.Op) || slices.ContainsFunc(decoded.Args[:], func(operand x86asm.Arg) bool {
		return operand == x86asm.RSP || operand == x86asm.ESP || operand == x86asm.SP || operand == x86asm.SPB
	})
	result.isAbsolute = result.isBranch && !isRelative
	result.replaceRelativeOperand(layout)
	return result, nil
}

// replaceRelativeOperand turns an operand that is relative to rip, if there is one, into one that is relative to i.baseRegister.
func (i *instruction) replaceRelativeOperand(layout backtrace.InstructionLayout) {
	const modeMask, relativeMode, displacementMode = 0xc7, 0x05, 0x80
	start, prefixSize, operandIndex := layout.PrefixSize, layout.VectorPrefixSize, layout.OperandIndex
	if operandIndex == 0 || i.code[operandIndex]&modeMask != relativeMode {
		return
	}
	usedRegisters := []byte{i.code[operandIndex] >> 3 & 7}
	if prefixSize > 0 {
		usedRegisters = append(usedRegisters, ^i.code[start+min(prefixSize-1, 2)]>>3&7)
	}
	// The prefix bit B, which VEX and EVEX invert, would select one of the registers from r8 on.
	if prefixSize > 2 {
		i.code[start+1] |= 0x20
	} else if layout.HasREX {
		i.code[start] &^= 1
	}
	for i.baseRegister = numberRBP; slices.Contains(usedRegisters, i.baseRegister); {
		i.baseRegister++
	}
	i.code[operandIndex] = i.code[operandIndex]&^modeMask | displacementMode | i.baseRegister
}

// selectBaseRegister returns the field of registers for i.baseRegister, or an unrelated word if that is 0.
func (i *instruction) selectBaseRegister(registers *unix.PtraceRegs) *uint64 {
	return [...]*uint64{0: new(uint64), numberRBP: &registers.Rbp, numberRSI: &registers.Rsi, numberRDI: &registers.Rdi}[i.baseRegister]
}
