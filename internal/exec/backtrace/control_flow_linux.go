package backtrace

import (
	"slices"

	"golang.org/x/arch/x86/x86asm"
)

// controlFlow has the instructions of one function, by address.
type controlFlow struct {
	instructions map[uint64]*flowInstruction
	// hasIndirectJump is set if any instruction may have further predecessors.
	hasIndirectJump bool
}

type flowInstruction struct {
	operation x86asm.Op
	// endsBlock is set for a branch, a call and the like.
	endsBlock bool
	// predecessors omits the calls from which an exception leads here.
	predecessors []uint64
	// hasFallThrough is set if the instruction before this one is among predecessors, and is no NOP, as the padding before a label is.
	hasFallThrough bool
}

// readControlFlow returns nil unless all code in ranges can be decoded.
func (m *module) readControlFlow(ranges [][2]uint64) *controlFlow {
	flow, predecessors := &controlFlow{instructions: map[uint64]*flowInstruction{}}, map[uint64][]uint64{}
	for _, bounds := range ranges {
		offset, isLoaded := m.findCodeOffset(bounds[0])
		for address, hasFallThrough := bounds[0], false; address < bounds[1]; {
			decoded, _, err := DecodeInstruction(m.content[offset+address-bounds[0]:])
			if err != nil || !isLoaded {
				return nil
			}
			end := address + uint64(decoded.Len)
			distance, isDirect := decoded.Args[0].(x86asm.Rel)
			hasNoNext := slices.Contains([]x86asm.Op{x86asm.JMP, x86asm.RET, x86asm.UD2, x86asm.HLT}, decoded.Op)
			if !hasNoNext {
				predecessors[end] = append(predecessors[end], address)
			}
			if target := end + uint64(distance); isDirect && decoded.Op != x86asm.CALL {
				predecessors[target] = append(predecessors[target], address)
			}
			flow.hasIndirectJump = flow.hasIndirectJump || !isDirect && decoded.Op == x86asm.JMP
			endsBlock := isDirect || hasNoNext || slices.Contains([]x86asm.Op{x86asm.CALL, x86asm.SYSCALL, x86asm.INT}, decoded.Op)
			flow.instructions[address], address = &flowInstruction{operation: decoded.Op, endsBlock: endsBlock, hasFallThrough: hasFallThrough}, end
			hasFallThrough = !hasNoNext && decoded.Op != x86asm.NOP
		}
	}
	for address, instruction := range flow.instructions {
		instruction.predecessors = predecessors[address]
	}
	return flow
}

// isOneBasicBlock reports whether the instruction at last certainly runs once after each run of the one at first, and never otherwise. f may be nil.
func (f *controlFlow) isOneBasicBlock(first, last uint64) bool {
	if f == nil || f.hasIndirectJump {
		return false
	}
	for last > first {
		instruction := f.instructions[last]
		if instruction == nil || len(instruction.predecessors) != 1 || f.instructions[instruction.predecessors[0]].endsBlock {
			return false
		}
		last = instruction.predecessors[0]
	}
	return last == first
}
