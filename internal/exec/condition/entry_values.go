package condition

import (
	"bytes"
	"encoding/binary"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/op"
)

// Optimized code often has a parameter only as "the value of this register at the entry of the function". The debug information
// of the call says how to compute that from the caller's frame.

const (
	// The opcodes DW_OP_entry_value and DW_OP_GNU_entry_value, which package op lacks.
	entryValueOpcode, gnuEntryValueOpcode = 0xa3, 0xf3
	// entryRegisterBase plus the number of a register is the number of a pseudo register with its entry value.
	entryRegisterBase = 64
	// These are DWARF numbers of amd64. The vector registers follow that of the return address.
	stackPointerNumber, returnAddressNumber, registerCount = 7, 16, 33
	// maxCallerDepth bounds the callers that pass one value on.
	maxCallerDepth = 64
)

// Frame describes an activation of a function at one address.
type Frame struct {
	// EntryAddress is that of the function, as its module counts it.
	EntryAddress uint64
	// FrameBase and FrameAddress are the DWARF expressions of the frame base and the canonical frame address, or empty.
	FrameBase, FrameAddress []byte
	// SavedRegisters has the distances of the caller's registers from the canonical frame address. Any other register is unchanged.
	SavedRegisters map[uint64]int64
}

// Program is a DWARF expression that reads entry values as pseudo registers.
type Program struct {
	Code []byte
	// EntryRegisters has the numbers of the registers whose entry values Code reads.
	EntryRegisters []uint64
}

// Call is a direct call of a function that no tail call can enter again.
type Call struct {
	Caller        Frame
	CalleeAddress uint64
	// Arguments has the programs that compute the values of registers from the caller's frame.
	Arguments map[uint64]Program
}

// operandFormats has the operands of the opcodes that can precede an entry value: a size in bytes, or v for a LEB128 number.
var operandFormats = map[op.Opcode]string{
	op.DW_OP_addr: "8", op.DW_OP_const1u: "1", op.DW_OP_const1s: "1", op.DW_OP_const2u: "2", op.DW_OP_const2s: "2", op.DW_OP_const4u: "4", op.DW_OP_const4s: "4",
	op.DW_OP_const8u: "8", op.DW_OP_const8s: "8", op.DW_OP_constu: "v", op.DW_OP_consts: "v", op.DW_OP_pick: "1", op.DW_OP_plus_uconst: "v",
	op.DW_OP_bra: "2", op.DW_OP_skip: "2", op.DW_OP_fbreg: "v", op.DW_OP_bregx: "vv", op.DW_OP_deref_size: "1",
	op.DW_OP_call_frame_cfa: "", op.DW_OP_nop: "",
}

// NewProgram leaves the rest of code unchanged from the first operation that it does not know.
func NewProgram(code []byte) Program {
	p, operations := replaceEntryValues(code)
	p.Code = expandRemainders(p.Code, operations)
	return p
}

// replaceEntryValues also returns the offsets of the operations that it has passed.
func replaceEntryValues(code []byte) (_ Program, operations []int) {
	p := Program{Code: bytes.Clone(code)}
	for rest := p.Code; len(rest) > 0; {
		operations = append(operations, len(code)-len(rest))
		opcode := op.Opcode(rest[0])
		format, isKnown := operandFormats[opcode]
		switch {
		case (opcode == entryValueOpcode || opcode == gnuEntryValueOpcode) && len(rest) >= 3 && rest[1] == 1 && op.Opcode(rest[2])-op.DW_OP_reg0 < 32:
			// The replacement has the same size, so branches stay valid.
			number := rest[2] - byte(op.DW_OP_reg0)
			p.EntryRegisters, format = append(p.EntryRegisters, uint64(number)), "2"
			copy(rest, []byte{byte(op.DW_OP_bregx), entryRegisterBase + number, 0})
		case opcode >= op.DW_OP_breg0 && opcode <= op.DW_OP_breg31:
			format = "v"
		case !isKnown && (opcode < op.DW_OP_deref || opcode > op.DW_OP_lit31):
			return p, operations
		}
		rest = rest[1:]
		for _, operand := range format {
			size := strings.IndexRune("012345678", operand)
			if size < 0 {
				_, size = binary.Uvarint(rest)
			}
			if size <= 0 || size > len(rest) {
				return p, operations
			}
			rest = rest[size:]
		}
	}
	return p, operations
}

// runProgram returns the result of program in the frame f of thread, as op.ExecuteStackProgram does. calls is as Location.Calls.
func (f *Frame) runProgram(program Program, thread Thread, calls map[uint64]*Call, callerDepth int) (result int64, pieces []op.Piece, isAvailable bool) {
	var err error
	runCode := func(code []byte) int64 {
		if result, pieces = 0, nil; len(code) > 0 && err == nil {
			result, pieces, err = op.ExecuteStackProgram(thread.Registers, code, wordSize, func(buffer []byte, address uint64) (int, error) {
				return thread.Memory.ReadAt(buffer, int64(address))
			})
		}
		return result
	}
	thread.Registers.CFA = runCode(f.FrameAddress)
	thread.Registers.FrameBase = runCode(f.FrameBase)
	for _, number := range program.EntryRegisters {
		caller, isUnwound := f.unwindThread(thread)
		call := calls[caller.Registers.Uint64Val(returnAddressNumber)-thread.Registers.StaticBase]
		if err != nil || !isUnwound || call == nil || call.CalleeAddress != f.EntryAddress || callerDepth == maxCallerDepth {
			return 0, nil, false
		}
		value, pieces, isAvailable := call.Caller.runProgram(call.Arguments[number], caller, calls, callerDepth+1)
		if !isAvailable || len(pieces) > 0 {
			return 0, nil, false
		}
		thread.Registers.AddReg(entryRegisterBase+number, op.DwarfRegisterFromUint64(uint64(value)))
	}
	runCode(program.Code)
	return result, pieces, err == nil && len(program.Code) > 0
}

// unwindThread returns thread, which has its CFA, as the caller of f sees it.
func (f *Frame) unwindThread(thread Thread) (caller Thread, isUnwound bool) {
	registers := make([]*op.DwarfRegister, registerCount)
	for number := range uint64(registerCount) {
		registers[number] = thread.Registers.Reg(number)
		if distance, isSaved := f.SavedRegisters[number]; isSaved {
			var word [wordSize]byte
			if _, err := thread.Memory.ReadAt(word[:], thread.Registers.CFA+distance); err != nil {
				return thread, false
			}
			registers[number] = op.DwarfRegisterFromUint64(binary.LittleEndian.Uint64(word[:]))
		}
	}
	registers[stackPointerNumber] = op.DwarfRegisterFromUint64(uint64(thread.Registers.CFA))
	_, isUnwound = f.SavedRegisters[returnAddressNumber]
	return Thread{*op.NewDwarfRegisters(thread.Registers.StaticBase, registers, binary.LittleEndian, 0, 0, 0, 0), thread.Memory}, isUnwound
}
