package backtrace

import (
	"bytes"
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

// variableScope implements condition.Scope for one address.
type variableScope struct {
	module    *module
	unit      *unitIndex
	innermost *scope
	address   uint64
	// row is the statement at address.
	row dwarf.LineEntry
}

func (v *variableScope) getPosition() sourcePosition {
	position := sourcePosition{path: getSourcePath(v.unit.entry, v.row.File), line: v.row.Line}
	for scope := v.innermost; scope != v.innermost.getFunction().parent; scope = scope.parent {
		position.blocks = append(position.blocks, v.unit.newDeclaration(scope.entry))
	}
	for _, row := range v.unit.getRows() {
		if row.File == v.row.File && row.Line < position.line && containsAddress(v.innermost.getFunction().ranges, row.Address) {
			position.previousLine = max(position.previousLine, row.Line)
		}
	}
	return position
}

// FindName implements condition.Scope.
func (v *variableScope) FindName(name string) (condition.Variable, error) {
	found, err := v.getPosition().resolveName(name)
	if err != nil || isDataMember(found.declaration) {
		return condition.Variable{}, err
	}
	return v.newVariable(name, found)
}

// FindMember implements condition.Scope.
func (v *variableScope) FindMember(class condition.Type, name string) (_ condition.Variable, found bool, _ error) {
	matches, _ := nameQuery{name, isNamedValue}.searchClass(newTypeDeclaration(class), 0)
	if len(matches) == 0 {
		return condition.Variable{}, false, nil
	}
	member := matches[0]
	switch {
	case slices.ContainsFunc(matches, func(other match) bool {
		return !other.isSameEntity(member.declaration) || isDataMember(other.declaration) && other.offset != member.offset
	}):
		return condition.Variable{}, true, fmt.Errorf("several base classes have a member %s", name)
	case member.hidingClass.exists():
		return condition.Variable{}, true, member.checkHidingClass()
	case !isDataMember(member.declaration):
		variable, err := v.newVariable(name, resolvedName{declaration: member.declaration})
		return variable, true, err
	case member.offset < 0:
		return condition.Variable{}, true, fmt.Errorf("a condition cannot read %s, which is a bit field or belongs to a virtual base class", name)
	}
	return condition.Variable{Type: condition.FindType(member.file, member.Entry), Offset: member.offset}, true, nil
}

func (v *variableScope) newVariable(name string, found resolvedName) (condition.Variable, error) {
	definition, program, err := v.findValue(name, found)
	if err != nil {
		return condition.Variable{}, err
	}
	if address, isStatic := getStaticAddress(program); isStatic && !v.module.hasAddress(address) {
		program = nil // The linker has discarded the variable.
	} else if isStatic && v.module.isInterposable(address) {
		return condition.Variable{}, fmt.Errorf("a condition cannot read %s, which a shared library exports, so that the dynamic linker chooses its address", name)
	}
	location := &condition.Location{Name: name, Program: condition.NewProgram(program), Frame: v.describeFrame()}
	if len(location.Program.EntryRegisters) > 0 {
		location.Calls = v.collectCalls()
	}
	if found.Tag == dwarf.TagEnumerator {
		return condition.Variable{Type: condition.NewEnumeratorType(found.file, found.getParent().Entry), Location: location}, nil
	}
	return condition.Variable{Type: condition.FindType(definition.file, definition.findOwner(dwarf.AttrType).Entry), Location: location}, nil
}

// findValue returns the declaration that describes the value of found best, and the result of findProgram for that.
func (v *variableScope) findValue(name string, found resolvedName) (definition declaration, program []byte, _ error) {
	location := found.findOwner(dwarf.AttrLocation)
	isAutomatic := location.Tag != 0 && !hasStaticAddress(location.Entry) && (found.Tag == dwarf.TagFormalParameter || found.getParent().isBlock())
	switch {
	case found.getAttribute(dwarf.AttrConstValue) != nil, location.Tag != 0 && (found.isInFrame || !isAutomatic):
		return found.declaration, v.findProgram(found.declaration), nil
	case isAutomatic:
		return definition, nil, fmt.Errorf("%s is a local variable of an enclosing function, and is not captured", name)
	case found.Tag == dwarf.TagFormalParameter:
		return found.declaration, nil, nil
	}
	identifier, position, index := found.getName(), v.getPosition(), found.file.index
	findDefinition := func(definitions []declaration) bool {
		if index := slices.IndexFunc(definitions, found.isSameEntity); index >= 0 {
			definition = definitions[index]
		}
		return definition.exists()
	}
	if findDefinition(found.getTable().definitions[identifier]) || findDefinition(position.getTable().definitions[identifier]) {
		return definition, v.findProgram(definition), nil
	}
	isExternal := found.getAttribute(dwarf.AttrExternal) != nil
	if isExternal {
		for _, symbol := range index.listObjectSymbols(found.getQualifiedName()) {
			if elf.ST_TYPE(symbol.Info) == elf.STT_OBJECT && elf.ST_BIND(symbol.Info) != elf.STB_LOCAL && symbol.Section != elf.SHN_UNDEF {
				return found.declaration, newAddressProgram(symbol.Value), nil
			}
		}
	}
	// After link-time optimization, the address of a variable is in any of the units that have code.
	if (isExternal || position.getTable() != position.getFunction().getTable()) && findDefinition(index.listVariableDefinitions(identifier)) {
		return definition, v.findProgram(definition), nil
	}
	if isExternal {
		return definition, nil, fmt.Errorf("a condition cannot read %s, which is optimized out or belongs to another library", name)
	}
	return found.declaration, nil, nil
}

func (v *variableScope) getOutermostFunction() *scope { return v.innermost.getOutermost() }

// describeFrame copies all expressions, since its result outlives the mapping of the module.
func (v *variableScope) describeFrame() condition.Frame {
	function := v.getOutermostFunction()
	frameBase, _ := function.entry.Val(dwarf.AttrFrameBase).([]byte)
	// In DWARF 2, GCC describes the frame base by a location list.
	if list, isList := function.entry.Val(dwarf.AttrFrameBase).(int64); isList {
		frameBase = v.searchLocationList(list, nil)
	}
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
