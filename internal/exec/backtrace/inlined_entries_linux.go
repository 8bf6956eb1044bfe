package backtrace

import (
	"bytes"
	"debug/dwarf"
	"slices"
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
	if hasOtherStatement || hasOtherLocation || !v.module.readControlFlow(v.getOutermostFunction().ranges).isOneBasicBlock(v.address, moved.address) {
		return v.address
	}
	return moved.address
}
