package backtrace

import (
	"bytes"
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/frame"
	"github.com/go-delve/delve/pkg/dwarf/leb128"
	"github.com/go-delve/delve/pkg/dwarf/op"

	"allstop/internal/exec/condition"
)

// The opcodes DW_OP_addrx and DW_OP_GNU_addr_index, which package op lacks.
const addressIndexOpcode, gnuAddressIndexOpcode = 0xa1, 0xfb

// variableScope implements condition.Scope for one address.
type variableScope struct {
	module    *module
	unit      *unitIndex
	innermost *scope
	address   uint64
}

func (v *variableScope) FindLocal(name string) *condition.Variable {
	for scope := v.innermost; scope != v.innermost.getFunction().parent; scope = scope.parent {
		if found := v.unit.findInBlock(scope.entry, name, 0); found.entry != nil {
			return v.newVariable(name, cmp.Or(found.enumeration, found.entry), v.findProgram(found.entry))
		}
	}
	return nil
}

func (v *variableScope) FindGlobal(name string) (*condition.Variable, error) {
	found, err := v.unit.findGlobal(v.innermost.getFunction().entry, name)
	if found.entry == nil {
		return nil, err
	}
	foundName := v.unit.getQualifiedName(found.entry)
	program, tree := v.findProgram(found.entry), v.unit.getTree()
	if found.entry.Tag == dwarf.TagEnumerator {
		return v.newVariable(name, found.enumeration, program), nil
	}
	if tree.findOwner(found.entry, dwarf.AttrExternal).Tag == 0 {
		return v.newVariable(name, found.entry, program), nil
	}
	symbolName := cmp.Or(tree.findOwner(found.entry, dwarf.AttrLinkageName).Val(dwarf.AttrLinkageName), any(foundName))
	isDefinition := func(symbol elf.Symbol) bool {
		return symbol.Name == symbolName && elf.ST_TYPE(symbol.Info) == elf.STT_OBJECT && elf.ST_BIND(symbol.Info) != elf.STB_LOCAL && symbol.Section != elf.SHN_UNDEF
	}
	// A module may lack either table.
	exportedSymbols, _ := v.module.DynamicSymbols()
	if v.module.Section(".interp") == nil && slices.ContainsFunc(exportedSymbols, isDefinition) {
		return nil, fmt.Errorf("a condition cannot read %s, which a shared library exports, so that the dynamic linker chooses its address", name)
	}
	if program == nil {
		symbols, _ := v.module.getDebugInfo().file.Symbols()
		index := slices.IndexFunc(symbols, isDefinition)
		if index < 0 {
			return nil, fmt.Errorf("a condition cannot read %s, which is hidden or belongs to another library", name)
		}
		program = byteOrder.AppendUint64([]byte{byte(op.DW_OP_addr)}, symbols[index].Value)
	}
	return v.newVariable(name, found.entry, program), nil
}

// newVariable returns a variable with the type of entry.
func (v *variableScope) newVariable(name string, entry *dwarf.Entry, program []byte) *condition.Variable {
	location := condition.Location{Name: name, Program: condition.NewProgram(program), Frame: v.describeFrame()}
	if len(location.Program.EntryRegisters) > 0 {
		location.Calls = v.collectCalls()
	}
	return &condition.Variable{Type: condition.FindType(v.unit, v.unit.getTree().findOwner(entry, dwarf.AttrType)), Location: location}
}

func (v *variableScope) getOutermostFunction() *scope {
	function := v.innermost
	for function.parent != nil {
		function = function.parent
	}
	return function
}

// describeFrame copies all expressions, since its result outlives the mapping of the module.
func (v *variableScope) describeFrame() condition.Frame {
	function := v.getOutermostFunction()
	frameBase, _ := function.entry.Val(dwarf.AttrFrameBase).([]byte)
	result := condition.Frame{EntryAddress: function.entryAddress, FrameBase: bytes.Clone(frameBase)}
	entry := v.module.findFrameEntry(v.address)
	if entry == nil {
		return result
	}
	rules, err := entry.EstablishFrame(v.address)
	if err != nil {
		return result
	} else if rules.CFA.Rule != frame.RuleCFA {
		result.FrameAddress = bytes.Clone(rules.CFA.Expression)
		return result
	}
	program := bytes.NewBuffer(binary.AppendUvarint([]byte{byte(op.DW_OP_bregx)}, rules.CFA.Reg))
	leb128.EncodeSigned(program, rules.CFA.Offset)
	result.FrameAddress, result.SavedRegisters = program.Bytes(), map[uint64]int64{}
	for number, rule := range rules.Regs {
		if rule.Rule == frame.RuleOffset {
			result.SavedRegisters[number] = rule.Offset
		} else if rule.Rule != frame.RuleSameVal && rule.Rule != frame.RuleUndefined {
			result.SavedRegisters = nil
			break
		}
	}
	return result
}

// findProgram returns the DWARF expression that locates the variable entry, or nil if it has no value at the address.
func (v *variableScope) findProgram(entry *dwarf.Entry) []byte {
	tree := v.unit.getTree()
	switch constant := tree.findOwner(entry, dwarf.AttrConstValue).Val(dwarf.AttrConstValue).(type) {
	case int64:
		return byteOrder.AppendUint64([]byte{byte(op.DW_OP_implicit_value), wordSize}, uint64(constant))
	case []byte:
		return append(binary.AppendUvarint([]byte{byte(op.DW_OP_implicit_value)}, uint64(len(constant))), constant...)
	}
	info, location := v.module.getDebugInfo(), tree.findOwner(entry, dwarf.AttrLocation).Val(dwarf.AttrLocation)
	addressBase, _ := cmp.Or(v.unit.entry.Val(dwarf.AttrAddrBase), v.unit.entry.Val(gnuAddressBase)).(int64)
	program, isSingle := location.([]byte)
	// The lists of a split unit are in its own file, and are not read.
	if location != nil && !isSingle && tree.data == info.data {
		program = v.searchLocationList(info.file, location, uint64(addressBase))
	}
	if len(program) > 0 && (program[0] == addressIndexOpcode || program[0] == gnuAddressIndexOpcode) {
		index, size := binary.Uvarint(program[1:])
		return slices.Concat([]byte{byte(op.DW_OP_addr)}, info.file.readSection(".debug_addr")[uint64(addressBase)+index*wordSize:][:wordSize], program[1+size:])
	}
	return program
}

// searchLocationList takes the offset of a list as an int64, or its index as a uint64.
func (v *variableScope) searchLocationList(file *mappedFile, list any, addressBase uint64) []byte {
	// The header of a unit has 12 bytes in DWARF 5, and 11 before. The version follows its length.
	const offsetSize, versionDistance = 4, 8
	offset, _ := list.(int64)
	reader, isFunctionEntry := &locationList{}, v.address == v.getOutermostFunction().entryAddress
	reader.baseAddress, _ = v.unit.entry.Val(dwarf.AttrLowpc).(uint64)
	if v.unit.entry.Offset < versionDistance || byteOrder.Uint16(file.readSection(".debug_info")[v.unit.entry.Offset-versionDistance:]) != 5 {
		reader.content = file.readSection(".debug_loc")[offset:]
		return findLocation(reader.iterateOldEntries, v.address, isFunctionEntry)
	}
	lists := file.readSection(".debug_loclists")
	if index, isIndex := list.(uint64); isIndex {
		tableOffset, _ := v.unit.entry.Val(dwarf.AttrLoclistsBase).(int64)
		offset = tableOffset + int64(byteOrder.Uint32(lists[uint64(tableOffset)+index*offsetSize:]))
	}
	reader.content, reader.addresses = lists[offset:], file.readSection(".debug_addr")[addressBase:]
	return findLocation(reader.iterateEntries, v.address, isFunctionEntry)
}
