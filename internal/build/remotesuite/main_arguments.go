package remotesuite

import (
	"bytes"
	"debug/elf"
	"slices"

	"golang.org/x/arch/x86/x86asm"
)

// The third argument of main is the environment, and its use leaves no symbol or constant. On x86-64 it arrives in RDX, so
// main uses it if some path reads that register before it writes it.

// branchMarker is the instruction ENDBR64, which x86asm does not decode.
var branchMarker = []byte{0xf3, 0x0f, 0x1e, 0xfa}

// assignmentOperations write their first operand without reading it.
var assignmentOperations = []x86asm.Op{x86asm.MOV, x86asm.MOVQ, x86asm.MOVSX, x86asm.MOVSXD, x86asm.MOVZX, x86asm.LEA, x86asm.POP, x86asm.CVTTSD2SI}

// profilingFunctionNames are called at the start of each function under -pg. Unlike other library functions, they preserve RDX.
var profilingFunctionNames = []string{"mcount", "_mcount", "__fentry__"}

// machineCode is the section .text of an x86-64 program, which begins at the virtual address startAddress.
type machineCode struct {
	content      []byte
	startAddress uint64
}

// usesEnvironmentArgument reports whether program defines a function main that may use its third argument. code is its section .text.
func usesEnvironmentArgument(program *elf.File, code machineCode, dynamicSymbols []elf.Symbol) bool {
	if program.Machine != elf.EM_X86_64 {
		return false
	}
	if slices.ContainsFunc(dynamicSymbols, isProfilingImport) && hasInterpreter(program) {
		return true
	}
	symbols, _ := program.Symbols() // A stripped program has none.
	for _, table := range [][]elf.Symbol{dynamicSymbols, symbols} {
		if index := slices.IndexFunc(table, func(symbol elf.Symbol) bool { return symbol.Name == "main" }); index >= 0 {
			return code.readsThirdArgument(table[index].Value)
		}
	}
	return hasInterpreter(program) && code.readsThirdArgument(code.findMainAddress(program.Entry))
}

func isProfilingImport(symbol elf.Symbol) bool {
	return symbol.Section == elf.SHN_UNDEF && slices.Contains(profilingFunctionNames, symbol.Name)
}

func hasInterpreter(program *elf.File) bool {
	return slices.ContainsFunc(program.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_INTERP })
}

// decodeInstruction returns HLT for an address outside c, such as a stub of a library function, and the Op 0 for an unknown encoding.
func (c machineCode) decodeInstruction(address uint64) (instruction x86asm.Inst, nextAddress uint64) {
	switch offset := address - c.startAddress; {
	case offset >= uint64(len(c.content)):
		instruction.Op = x86asm.HLT
	case bytes.HasPrefix(c.content[offset:], branchMarker):
		instruction.Op, instruction.Len = x86asm.NOP, len(branchMarker)
	default:
		instruction, _ = x86asm.Decode(c.content[offset:], 64) // Op is 0 after an error.
	}
	return instruction, address + uint64(instruction.Len)
}

// findMainAddress returns the constant that the code at entryAddress passes to __libc_start_main, or 0.
func (c machineCode) findMainAddress(entryAddress uint64) uint64 {
	for address := entryAddress; ; {
		var instruction x86asm.Inst
		if instruction, address = c.decodeInstruction(address); instruction.Op == 0 || instruction.Op == x86asm.HLT || instruction.Op == x86asm.CALL {
			return 0
		}
		if instruction.Args[0] != x86asm.RDI && instruction.Args[0] != x86asm.EDI {
			continue
		}
		if constant, isConstant := instruction.Args[1].(x86asm.Imm); isConstant {
			return uint64(constant)
		} else if operand, _ := instruction.Args[1].(x86asm.Mem); instruction.Op == x86asm.LEA && operand.Base == x86asm.RIP {
			return address + uint64(int32(operand.Disp))
		}
	}
}

// argumentUse is what a function does with RDX. Of its paths, that with the greatest value counts.
type argumentUse int

const (
	argumentDiscarded argumentUse = iota
	// argumentPreserved lets a compiler keep RDX across the call of the function.
	argumentPreserved
	argumentRead
)

func (c machineCode) readsThirdArgument(functionAddress uint64) bool {
	return c.traceThirdArgument(functionAddress, map[uint64]argumentUse{}) == argumentRead
}

// traceThirdArgument follows the direct jumps and calls from address, each to its first access of RDX. knownUses caches the results by address.
func (c machineCode) traceThirdArgument(address uint64, knownUses map[uint64]argumentUse) (use argumentUse) {
	if use, isKnown := knownUses[address]; isKnown {
		return use
	}
	// This entry ends a loop.
	knownUses[address] = argumentDiscarded
	defer func() { knownUses[address] = use }()
	instruction, nextAddress := c.decodeInstruction(address)
	switch isRead, isOverwritten := findThirdArgumentAccess(instruction); {
	case isRead:
		return argumentRead
	case isOverwritten, instruction.Op == 0, instruction.Op == x86asm.HLT, instruction.Op == x86asm.UD2:
		return argumentDiscarded
	case instruction.Op == x86asm.RET:
		return argumentPreserved
	}
	if offset, isDirect := instruction.Args[0].(x86asm.Rel); isDirect {
		use = c.traceThirdArgument(nextAddress+uint64(offset), knownUses)
	}
	switch {
	case instruction.Op == x86asm.CALL && use == argumentPreserved:
		return c.traceThirdArgument(nextAddress, knownUses)
	case instruction.Op == x86asm.CALL, instruction.Op == x86asm.JMP:
		return use
	}
	return max(use, c.traceThirdArgument(nextAddress, knownUses))
}

// findThirdArgumentAccess takes the use of a part of RDX for a sign that the register no longer holds a pointer.
func findThirdArgumentAccess(instruction x86asm.Inst) (isRead, isOverwritten bool) {
	for index, operand := range instruction.Args {
		memory, _ := operand.(x86asm.Mem)
		switch {
		case operand == x86asm.EDX, operand == x86asm.DX, operand == x86asm.DL, operand == x86asm.RDX && index == 0 && slices.Contains(assignmentOperations, instruction.Op):
			isOverwritten = true
		case operand == x86asm.RDX, memory.Base == x86asm.RDX, memory.Index == x86asm.RDX:
			isRead = true
		}
	}
	isWideMultiplication := instruction.Op == x86asm.MUL || instruction.Op == x86asm.IMUL && instruction.Args[1] == nil
	return isRead, isOverwritten || isWideMultiplication || instruction.Op == x86asm.CDQ || instruction.Op == x86asm.CQO
}
