package backtrace

import (
	"bytes"
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/op"

	"allstop/internal/exec/condition"
)

// The forms of call sites that preceded DWARF 5.
const (
	gnuCallSiteTag, gnuCallParameterTag                         dwarf.Tag  = 0x4109, 0x410a
	gnuCallValue, gnuTailCall, gnuAllTailCalls, gnuAllCallSites dwarf.Attr = 0x2111, 0x2115, 0x2116, 0x2117
)

// maxCallCount bounds the calls in one condition.Location. An entry value is unavailable below any other.
const maxCallCount = 4096

// callSite is the entry of a call, with the expressions for the registers that it sets.
type callSite struct {
	returnAddress uint64
	isTailCall    bool
	arguments     map[uint64]condition.Program
}

// listCallSites returns the calls that function makes, also in its inlined callees.
func (t unitTree) listCallSites(function *dwarf.Entry) (sites []callSite) {
	reader := t.data.Reader()
	reader.Seek(function.Offset)
	for depth := 0; ; {
		entry, _ := reader.Next()
		if entry == nil {
			return sites
		}
		switch entry.Tag {
		case dwarf.TagCallSite, gnuCallSiteTag:
			address, _ := cmp.Or(entry.Val(dwarf.AttrCallReturnPC), entry.Val(dwarf.AttrLowpc)).(uint64)
			sites = append(sites, callSite{address, cmp.Or(entry.Val(dwarf.AttrCallTailCall), entry.Val(gnuTailCall)) != nil, map[uint64]condition.Program{}})
		case dwarf.TagCallSiteParameter, gnuCallParameterTag:
			location, _ := entry.Val(dwarf.AttrLocation).([]byte)
			for _, attribute := range []dwarf.Attr{dwarf.AttrCallValue, gnuCallValue} {
				if value, isGiven := entry.Val(attribute).([]byte); isGiven && len(location) == 1 && len(sites) > 0 {
					sites[len(sites)-1].arguments[uint64(location[0]-byte(op.DW_OP_reg0))] = condition.NewProgram(value)
				}
			}
		case 0:
			depth--
		}
		if entry.Children {
			depth++
		}
		if depth <= 0 {
			return sites
		}
	}
}

// mayMakeTailCall reports whether function may have been entered again since the call that its return address belongs to.
func (t unitTree) mayMakeTailCall(function *dwarf.Entry) bool {
	return cmp.Or(function.Val(dwarf.AttrCallAllCalls), function.Val(dwarf.AttrCallAllTailCalls), function.Val(gnuAllCallSites), function.Val(gnuAllTailCalls)) == nil ||
		slices.ContainsFunc(t.listCallSites(function), func(site callSite) bool { return site.isTailCall })
}

// listReturnAddresses returns the addresses after all bytes of m that encode a direct call of entryAddress on amd64.
func (m *module) listReturnAddresses(entryAddress uint64) (addresses []uint64) {
	const callOpcode, callSize = 0xe8, 5
	for _, program := range m.Progs {
		if program.Type != elf.PT_LOAD || program.Flags&elf.PF_X == 0 {
			continue
		}
		code := m.content[program.Off:][:program.Filesz]
		for offset := 0; ; offset++ {
			distance := bytes.IndexByte(code[offset:], callOpcode)
			if offset += distance; distance < 0 || offset+callSize > len(code) {
				break
			}
			if address := program.Vaddr + uint64(offset+callSize); address+uint64(int32(byteOrder.Uint32(code[offset+1:]))) == entryAddress {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

// collectCalls returns condition.Location.Calls for the function of v.
func (v *variableScope) collectCalls() map[uint64]*condition.Call {
	info, calls := v.module.getDebugInfo(), map[uint64]*condition.Call{}
	units, isVisited := map[*dwarf.Entry]*unitIndex{v.unit.entry: v.unit}, map[uint64]bool{}
	for callees := []*variableScope{v}; len(callees) > 0; callees = callees[1:] {
		callee := callees[0].getOutermostFunction()
		if isVisited[callee.entryAddress] || callees[0].unit.getTree().mayMakeTailCall(callee.entry) {
			continue
		}
		isVisited[callee.entryAddress] = true
		for _, address := range v.module.listReturnAddresses(callee.entryAddress) {
			index := slices.IndexFunc(info.units, func(unit compileUnit) bool { return containsAddress(unit.ranges, address-1) })
			if index < 0 || len(calls) == maxCallCount {
				continue
			}
			compiled := info.units[index]
			if units[compiled.entry] == nil {
				units[compiled.entry] = newUnitIndex(info, compiled)
			}
			caller := &variableScope{module: v.module, unit: units[compiled.entry], address: address - 1}
			arguments := caller.findArguments()
			if len(arguments) == 0 {
				continue
			}
			calls[address] = &condition.Call{Caller: caller.describeFrame(), CalleeAddress: callee.entryAddress, Arguments: arguments}
			for _, argument := range arguments {
				if len(argument.EntryRegisters) > 0 {
					callees = append(callees, caller)
				}
			}
		}
	}
	return calls
}

// findArguments sets v.innermost to the function around v.address, which is the last byte of a call, and returns the arguments of that call.
func (v *variableScope) findArguments() map[uint64]condition.Program {
	for _, function := range v.unit.getEntries().scopes {
		if function.parent != nil || !containsAddress(function.ranges, v.address) {
			continue
		}
		for _, site := range v.unit.getTree().listCallSites(function.entry) {
			if v.innermost = function; site.returnAddress == v.address+1 {
				return site.arguments
			}
		}
	}
	return nil
}
