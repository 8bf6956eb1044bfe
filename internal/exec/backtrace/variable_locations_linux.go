package backtrace

import (
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"encoding/binary"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/op"
)

// The opcodes DW_OP_addrx and DW_OP_GNU_addr_index, which package op lacks.
const addressIndexOpcode, gnuAddressIndexOpcode = 0xa1, 0xfb

// hasStaticAddress reports whether the location of the variable entry begins with an address in the module.
func hasStaticAddress(entry *dwarf.Entry) bool {
	program, _ := entry.Val(dwarf.AttrLocation).([]byte)
	return len(program) > 0 && slices.Contains([]byte{byte(op.DW_OP_addr), addressIndexOpcode, gnuAddressIndexOpcode}, program[0])
}

func newAddressProgram(address uint64) []byte {
	return byteOrder.AppendUint64([]byte{byte(op.DW_OP_addr)}, address)
}

// getStaticAddress returns the address with which a result of findProgram begins.
func getStaticAddress(program []byte) (address uint64, isStatic bool) {
	if len(program) <= wordSize || op.Opcode(program[0]) != op.DW_OP_addr {
		return 0, false
	}
	return byteOrder.Uint64(program[1:]), true
}

// hasAddress reports whether address is in a section that m loads, or at its end.
func (m *module) hasAddress(address uint64) bool {
	return slices.ContainsFunc(m.Sections, func(section *elf.Section) bool {
		return section.Flags&elf.SHF_ALLOC != 0 && address-section.Addr <= section.Size
	})
}

// isInterposable reports whether m is a library that exports the variable at address, so that its code may use that of another module.
func (m *module) isInterposable(address uint64) bool {
	if m.Section(".interp") != nil {
		return false
	}
	symbols, _ := m.DynamicSymbols() // A static program has none.
	return slices.ContainsFunc(symbols, func(symbol elf.Symbol) bool {
		return elf.ST_TYPE(symbol.Info) == elf.STT_OBJECT && elf.ST_BIND(symbol.Info) != elf.STB_LOCAL && symbol.Section != elf.SHN_UNDEF && address-symbol.Value < symbol.Size
	})
}

// findProgram returns the DWARF expression that locates variable, or nil if it has no value at the address.
func (v *variableScope) findProgram(variable declaration) []byte {
	switch constant := variable.getAttribute(dwarf.AttrConstValue).(type) {
	case int64:
		return byteOrder.AppendUint64([]byte{byte(op.DW_OP_implicit_value), wordSize}, uint64(constant))
	case []byte:
		return append(binary.AppendUvarint([]byte{byte(op.DW_OP_implicit_value)}, uint64(len(constant))), constant...)
	}
	owner := variable.findOwner(dwarf.AttrLocation)
	if owner.Tag == 0 {
		return nil
	}
	unit := owner.getUnit()
	addressBase, _ := cmp.Or(unit.Val(dwarf.AttrAddrBase), unit.Val(gnuAddressBase)).(int64)
	addresses := skipBytes(v.module.getDebugInfo().file.readSection(".debug_addr"), uint64(addressBase))
	program, isSingle := owner.Val(dwarf.AttrLocation).([]byte)
	if !isSingle {
		program = v.searchLocationList(owner.Val(dwarf.AttrLocation), addresses)
	}
	if len(program) > 0 && (program[0] == addressIndexOpcode || program[0] == gnuAddressIndexOpcode) {
		index, size := binary.Uvarint(program[1:])
		return append(newAddressProgram(byteOrder.Uint64(addresses[index*wordSize:])), program[1+size:]...)
	}
	return program
}

// searchLocationList takes a list of v.unit by its offset as an int64, or by its index as a uint64.
func (v *variableScope) searchLocationList(list any, addresses []byte) []byte {
	// The header of a unit has 12 bytes in DWARF 5, and 11 before. The version follows its length.
	const offsetSize, versionDistance = 4, 8
	file, splitFile := v.module.getDebugInfo().file, v.unit.getTree().splitFile
	offset, _ := list.(int64)
	reader, isFunctionEntry := &locationList{addresses: addresses}, v.address == v.getOutermostFunction().entryAddress
	reader.baseAddress, _ = v.unit.entry.Val(dwarf.AttrLowpc).(uint64)
	lists := file.readSection(".debug_loclists")
	tableOffset, _ := v.unit.entry.Val(dwarf.AttrLoclistsBase).(int64)
	switch {
	case splitFile != nil && v.unit.entry.Val(gnuDwoID) != nil:
		reader.content = splitFile.readSection(".debug_loc.dwo")[offset:]
		return findLocation(reader.iterateOldSplitEntries, v.address, isFunctionEntry)
	case splitFile != nil:
		// The section has the header of one of range lists.
		lists, tableOffset = splitFile.readSection(".debug_loclists.dwo"), rangeListsHeaderSize
	case v.unit.entry.Offset < versionDistance || byteOrder.Uint16(file.readSection(".debug_info")[v.unit.entry.Offset-versionDistance:]) != 5:
		reader.content = file.readSection(".debug_loc")[offset:]
		return findLocation(reader.iterateOldEntries, v.address, isFunctionEntry)
	}
	if index, isIndex := list.(uint64); isIndex {
		offset = tableOffset + int64(byteOrder.Uint32(lists[uint64(tableOffset)+index*offsetSize:]))
	}
	reader.content = lists[offset:]
	return findLocation(reader.iterateEntries, v.address, isFunctionEntry)
}
