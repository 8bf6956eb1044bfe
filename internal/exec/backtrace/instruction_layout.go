package backtrace

import (
	"bytes"
	"errors"
	"strings"

	"golang.org/x/arch/x86/x86asm"
)

// MaxInstructionSize is the limit of amd64.
const MaxInstructionSize = 15

// InstructionLayout locates the parts of an amd64 instruction. They follow from its prefixes and its opcode alone, so they are also
// known for the instructions that package x86asm lacks, or gives a wrong length.
type InstructionLayout struct {
	Size int
	// PrefixSize is the number of legacy prefixes. VectorPrefixSize is the size of the VEX, EVEX or XOP prefix after them, or 0.
	PrefixSize, VectorPrefixSize int
	HasREX                       bool
	// OperandIndex is the index of the ModRM byte, or 0.
	OperandIndex int
}

// These tables give each opcode its operands:
//
//	.  none                              m  ModRM
//	b  1 byte                            B  ModRM and 1 byte
//	z  2 or 4 bytes, by operand size     Z  ModRM and those
//	w  2 bytes     e  3 bytes            t  ModRM, and b or z for test
//	j  the 4 bytes of a branch           D  ModRM and 4 bytes
//	v  2, 4 or 8 bytes                   a  an address
//	r  ModRM that never selects memory   !  invalid, a prefix, or different among processors
const (
	oneByteOperands = "mmmmbz!!mmmmbz!!" + "mmmmbz!!mmmmbz!!" + "mmmmbz!!mmmmbz!!" + "mmmmbz!!mmmmbz!!" +
		"!!!!!!!!!!!!!!!!" + "................" + "!!!m!!!!zZbB...." + "bbbbbbbbbbbbbbbb" +
		"BZ!Bmmmmmmmmmmmm" + "..........!....." + "aaaa....bz......" + "bbbbbbbbvvvvvvvv" +
		"BBw.!!BZe.w..b!." + "mmmm!!!.mmmmmmmm" + "bbbbbbbbjj!b...." + "!.!!..tt......mm"
	twoByteOperands = "mmmm!.....!.!m.B" + "mmmmmmmmmmmmmmmm" + "rrrr!!!!mmmmmmmm" + "......!.!!!!!!!!" +
		"mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "BBBBmmm.!!!!mmmm" +
		"jjjjjjjjjjjjjjjj" + "mmmmmmmmmmmmmmmm" + "...mBmmm...mBmmm" + "mmmmmmmmmmBmmmmm" +
		"mmBmBBBm........" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmm!"
	legacyPrefixes = "\x26\x2e\x36\x3e\x64\x65\x66\x67\xf0\xf2\xf3"
)

// branchTargetCode is endbr64, which package x86asm lacks.
const branchTargetCode = "\xf3\x0f\x1e\xfa"

var errUnknownLength = errors.New("the length of the instruction is not known")

// findVectorOperands takes code from a possible VEX, EVEX or XOP prefix on. prefixSize is 0 if there is none.
func findVectorOperands(code []byte) (prefixSize int, operands byte) {
	var opcodeMap byte
	switch {
	case code[0] == 0xc5:
		prefixSize, opcodeMap = 2, 1
	case code[0] == 0xc4 && code[1]&0x1f <= 3, code[0] == 0x8f && code[1]&0x1f >= 8:
		prefixSize, opcodeMap = 3, code[1]&0x1f
	// The fourth bit belongs to APX.
	case code[0] == 0x62 && code[1]&8 == 0:
		prefixSize, opcodeMap = 4, code[1]&7
	default:
		return 0, 0
	}
	switch opcode := code[prefixSize]; {
	case opcodeMap == 1 && opcode == 0x77:
		return prefixSize, '.'
	case opcodeMap == 1 && twoByteOperands[opcode] == 'B':
		return prefixSize, 'B'
	case opcodeMap <= 10:
		return prefixSize, "!mmB!mm!BmD"[opcodeMap]
	}
	return prefixSize, '!'
}

// measureMemoryOperand returns the size of a ModRM byte with its SIB byte and its displacement.
func measureMemoryOperand(code []byte) int {
	const indexedBase, absentBase = 4, 5
	mode, base, size := code[0]>>6, code[0]&7, 1
	if mode != 3 && base == indexedBase {
		base, size = code[1]&7, 2
	}
	if mode == 0 && base == absentBase {
		return size + 4
	}
	return size + [...]int{0, 1, 4, 0}[mode]
}

// MeasureInstruction returns the layout of the instruction with which code begins.
func MeasureInstruction(original []byte) (layout InstructionLayout, err error) {
	// The zeros after the longest instruction spare the checks of each index.
	code := make([]byte, 2*MaxInstructionSize)
	availableSize := copy(code[:MaxInstructionSize], original)
	for strings.IndexByte(legacyPrefixes, code[layout.PrefixSize]) >= 0 {
		layout.PrefixSize++
	}
	prefixes, index := string(code[:layout.PrefixSize]), layout.PrefixSize
	layout.HasREX = code[index]&0xf0 == 0x40
	isWide := layout.HasREX && code[index]&8 != 0
	isNarrow := !isWide && strings.Contains(prefixes, "\x66")
	if layout.HasREX {
		index++
	}
	var operands byte
	switch layout.VectorPrefixSize, operands = findVectorOperands(code[layout.PrefixSize:]); {
	case layout.VectorPrefixSize > 0:
		index += layout.VectorPrefixSize
	case code[index] != 0x0f:
		operands = oneByteOperands[code[index]]
	case code[index+1] == 0x38:
		index, operands = index+2, 'm'
	case code[index+1] == 0x3a:
		index, operands = index+2, 'B'
	default:
		index, operands = index+1, twoByteOperands[code[index+1]]
	}
	opcode := code[index]
	if index++; strings.IndexByte("mBZDt", operands) >= 0 {
		layout.OperandIndex = index
		index += measureMemoryOperand(code[index:])
	}
	if operands == 't' && code[layout.OperandIndex]>>3&7 < 2 {
		operands = "bz"[opcode&1]
	}
	switch {
	case operands == 'b', operands == 'B', operands == 'r':
		index++
	case operands == 'w', isNarrow && strings.IndexByte("zZv", operands) >= 0:
		index += 2
	case operands == 'e':
		index += 3
	case operands == 'v' && isWide, operands == 'a' && !strings.Contains(prefixes, "\x67"):
		index += 8
	case strings.IndexByte("zZvaDj", operands) >= 0:
		index += 4
	}
	// Only AMD's processors apply the operand size to a branch.
	if layout.Size = index; operands == '!' || operands == 'j' && isNarrow || index > availableSize {
		return InstructionLayout{}, errUnknownLength
	}
	return layout, nil
}

// DecodeInstruction is x86asm.Decode with the length of MeasureInstruction. Op is 0 for an instruction that x86asm does not know. It
// knows all that change the flow of control.
func DecodeInstruction(code []byte) (decoded x86asm.Inst, layout InstructionLayout, err error) {
	if layout, err = MeasureInstruction(code); err != nil {
		return decoded, layout, err
	}
	if bytes.HasPrefix(code, []byte(branchTargetCode)) {
		return x86asm.Inst{Op: x86asm.NOP, Len: layout.Size}, layout, nil
	}
	if layout.VectorPrefixSize == 0 {
		decoded, err = x86asm.Decode(code[:layout.Size], 64)
	}
	if err != nil || decoded.Op == 0 || decoded.Len != layout.Size {
		decoded = x86asm.Inst{Len: layout.Size}
	}
	return decoded, layout, nil
}
