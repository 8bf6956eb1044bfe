package backtrace

import (
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"io"
	"os"
	"slices"
	"sort"
	"strings"
)

// steppingUnit has the tables of one unit for steps.
type steppingUnit struct {
	*unitIndex
	// ranges is sorted by address.
	ranges []lineRange
}

// lineRange is the code from a row of the line table up to the next one.
type lineRange struct {
	dwarf.LineEntry
	end uint64
}

// listLineRanges merges rows as GDB does, which determines where its steps end. A row continues the previous one if it has no line, or
// repeats a line that has several blocks. Of the rows at one address, the last statement counts.
func listLineRanges(lines *dwarf.LineReader) (ranges []lineRange) {
	var last *lineRange
	isFirst, isDiscarded, hasDiscriminator := true, false, false
	for row := (dwarf.LineEntry{}); lines != nil && lines.Next(&row) == nil; isFirst = row.EndSequence {
		if isFirst {
			last, isDiscarded = nil, row.Address == 0
		}
		isRepeated := last != nil && last.File == row.File && last.Line == row.Line
		if hasDiscriminator = isRepeated && hasDiscriminator || row.Discriminator != 0; last != nil {
			last.end = row.Address
		}
		switch {
		case isDiscarded, row.EndSequence, row.Line == 0, isRepeated && hasDiscriminator:
		case last == nil || last.Address != row.Address:
			ranges = append(ranges, lineRange{row, row.Address})
			last = &ranges[len(ranges)-1]
		case row.IsStmt || !last.IsStmt:
			last.LineEntry = row
		}
	}
	ranges = slices.DeleteFunc(ranges, func(r lineRange) bool { return r.end == r.Address })
	slices.SortStableFunc(ranges, func(a, b lineRange) int { return cmp.Compare(a.Address, b.Address) })
	return ranges
}

// LocatePosition answers query for a process with memory. file is that of query.Mapping, and root is as for Locator.LocateSites. Either may be nil.
func (u *Unwinder) LocatePosition(query PositionQuery, memory io.ReaderAt, file, root *os.File) (result Position) {
	// The parsers panic on some malformed files. The result then has what was found so far.
	defer func() { _ = recover() }()
	u.files.root = root
	p := &process{Unwinder: u, image: &Image{Mappings: []Mapping{query.Mapping}}, memory: addressSpace{file: memory}, modulesByPath: map[string]*module{}}
	if query.Mapping.Path != vdsoPath {
		p.modulesByPath[query.Mapping.Path] = p.loadFile(file, query.Mapping.Path)
	}
	registers := decodeRegisters(query.Registers)
	address := registers[host.programCounter]
	if query.IsInCall {
		address--
	}
	_, position := p.locateAddress(address)
	if caller, isSignalFrame, err := p.stepToCaller(registers, position, !query.IsInCall); err == nil && caller[host.programCounter] != 0 {
		result.Caller = &PositionQuery{Registers: slices.Clone(query.Registers), IsInCall: !isSignalFrame}
		for number, value := range caller {
			byteOrder.PutUint64(result.Caller.Registers[host.wordIndexes[number]*wordSize:], value)
		}
	}
	if position.module == nil {
		return result
	}
	if result.Bounds, result.IsTrampoline = position.module.findTrampoline(position.address); !result.IsTrampoline {
		u.describeSource(position, &result)
		// The thunk for a covariant result calls its method, and can have lines.
		if bounds, isThunk, isForwarding := position.module.findThunk(position.address); isThunk && len(result.Frames) == 0 || isForwarding && position.address == bounds[0] {
			result.Bounds, result.IsTrampoline, result.CallsTarget = bounds, true, isForwarding
		}
	}
	for _, known := range []*uint64{&result.Bounds[0], &result.Bounds[1], &result.EntryAddress, &result.BodyAddress} {
		if *known != 0 {
			*known += address - position.address
		}
	}
	return result
}

func (m *module) findTrampoline(address uint64) (bounds [2]uint64, isFound bool) {
	names, _ := m.DynString(elf.DT_SONAME) // A program has none.
	isLinker := len(names) > 0 && strings.HasPrefix(names[0], "ld-linux")
	for _, section := range m.Sections {
		if section.Flags&elf.SHF_EXECINSTR != 0 && address-section.Addr < section.Size && (isLinker || strings.Contains(section.Name, "plt")) {
			return [2]uint64{section.Addr, section.Addr + section.Size}, true
		}
	}
	return bounds, false
}

// describeSource sets the fields of result that come from debug information. Its addresses are those of the module.
func (u *Unwinder) describeSource(position moduleAddress, result *Position) {
	info, address := cmp.Or(position.module.getDebugInfo(), &debugInfo{}), position.address
	unitNumber := slices.IndexFunc(info.units, func(unit compileUnit) bool { return containsAddress(unit.ranges, address) })
	if unitNumber < 0 {
		return
	}
	compiled := info.units[unitNumber]
	if u.steppingUnits[compiled.entry] == nil {
		lines, _ := info.data.LineReader(compiled.entry) // A damaged table has no rows.
		u.steppingUnits[compiled.entry] = &steppingUnit{newUnitIndex(info, compiled), listLineRanges(lines)}
	}
	unit := u.steppingUnits[compiled.entry]
	var innermost *scope
	for _, candidate := range unit.getEntries().scopes {
		if containsAddress(candidate.ranges, address) {
			innermost = candidate
		}
	}
	index := sort.Search(len(unit.ranges), func(index int) bool { return unit.ranges[index].end > address })
	if innermost == nil || index == len(unit.ranges) || unit.ranges[index].Address > address {
		return
	}
	row, function := unit.ranges[index], innermost.getFunction()
	for ; function.isInlined(); function = function.parent.getFunction() {
		if len(result.Calls) == result.EnteredCallCount && (function.entryAddress == address || !containsAddress(function.ranges, address-1)) {
			result.EnteredCallCount++
		}
		result.Calls = slices.Insert(result.Calls, 0, uint64(function.entry.Offset))
	}
	result.Frames, result.Bounds, result.IsStatement = unit.listFrames(innermost, row.LineEntry), [2]uint64{row.Address, row.end}, row.IsStmt
	result.EntryAddress = function.entryAddress
	result.BodyAddress, _ = unit.findBodyStart(function)
}
