package backtrace

import (
	"bytes"
	"debug/dwarf"
	"slices"

	"golang.org/x/arch/x86/x86asm"
)

// findOwnCode returns the address for a site at v. GCC can put the entry of an inlined call among the instructions of its caller, where
// GDB has neither its frame nor its variables. The site then moves to the call's own code, if it has the same passes and values there.
func (v *variableScope) findOwnCode() uint64 {
	call := v.innermost.getFunction()
	if !call.isInlined() || containsAddress(call.ranges, v.address) {
		return v.address
	}
	moved := *v
	for _, bounds := range call.ranges {
		if v.address < bounds[0] && bounds[0] < bounds[1] && (moved.address == v.address || bounds[0] < moved.address) {
			moved.address = bounds[0]
		}
	}
	hasOtherStatement := slices.ContainsFunc(v.unit.getRows(), func(row dwarf.LineEntry) bool {
		return v.address < row.Address && row.Address <= moved.address && row.Line != v.row.Line && v.unit.findScope(row).getFunction() == call
	})
	hasOtherLocation := slices.ContainsFunc(v.unit.newDeclaration(call.entry).listChildren(), func(child declaration) bool {
		return isNamedValue(child) && !bytes.Equal(v.findProgram(child), moved.findProgram(child))
	})
	if hasOtherStatement || hasOtherLocation || !v.module.isOneBasicBlock(v.getOutermostFunction().ranges, v.address, moved.address) {
		return v.address
	}
	return moved.address
}

// isOneBasicBlock reports whether the function with ranges certainly executes the instruction at last once after each of the one at first, and never otherwise.
func (m *module) isOneBasicBlock(ranges [][2]uint64, first, last uint64) (isReached bool) {
	for _, bounds := range ranges {
		offset, isLoaded := m.findCodeOffset(bounds[0])
		if !isLoaded {
			return false
		}
		for address := bounds[0]; address < bounds[1]; {
			decoded, _, err := DecodeInstruction(m.content[offset+address-bounds[0]:])
			if err != nil {
				return false
			}
			end := address + uint64(decoded.Len)
			distance, isDirect := decoded.Args[0].(x86asm.Rel)
			leavesBlock := isDirect || slices.Contains([]x86asm.Op{x86asm.CALL, x86asm.RET, x86asm.SYSCALL, x86asm.UD2, x86asm.INT, x86asm.HLT}, decoded.Op)
			// An indirect jump can have any target.
			if target := end + uint64(distance); isDirect && first < target && target <= last || !isDirect && decoded.Op == x86asm.JMP ||
				leavesBlock && first <= address && address < last {
				return false
			}
			isReached, address = isReached || address == last && bounds[0] <= first, end
		}
	}
	return isReached
}
