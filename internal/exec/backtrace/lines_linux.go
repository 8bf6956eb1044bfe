package backtrace

import (
	"cmp"
	"debug/dwarf"
	"path"
	"slices"
	"sync"
)

// maxReferenceDepth bounds the chain from an inlined call to the declaration that has its name.
const maxReferenceDepth = 8

// location is a position in the source. Any field may be unknown.
type location struct {
	function, file string
	line           int
}

// debugInfo maps the addresses of one module to locations.
type debugInfo struct {
	file  *mappedFile
	data  *dwarf.Data
	units []compileUnit
	// declarations resolves the names in conditions.
	declarations *declarationIndex
}

// unitTree is the entries of one unit, which are in another file if it is split.
type unitTree struct {
	data   *dwarf.Data
	offset dwarf.Offset
	// rangeBase is the base address of the range lists of a split unit of DWARF 4, which only its skeleton has.
	rangeBase uint64
	// splitFile is nil unless the unit is split.
	splitFile *mappedFile
}

// listRanges returns the addresses of the code of entry.
func (t unitTree) listRanges(entry *dwarf.Entry) [][2]uint64 {
	ranges, _ := t.data.Ranges(entry) // A damaged entry has no code.
	if entry.Val(dwarf.AttrRanges) != nil {
		for index, bounds := range ranges {
			ranges[index] = [2]uint64{bounds[0] + t.rangeBase, bounds[1] + t.rangeBase}
		}
	}
	return ranges
}

type compileUnit struct {
	entry   *dwarf.Entry
	ranges  [][2]uint64
	getTree func() unitTree
}

// newDebugInfo returns nil if file has no debug information.
func newDebugInfo(file *mappedFile, files *debugFiles) *debugInfo {
	data := file.readDWARF()
	if data == nil {
		return nil
	}
	info := &debugInfo{file: file, data: data, declarations: newDeclarationIndex(file, data, files)}
	for reader := data.Reader(); ; reader.SkipChildren() {
		entry, _ := reader.Next()
		if entry == nil {
			return info
		}
		if ranges, _ := data.Ranges(entry); len(ranges) > 0 {
			info.units = append(info.units, compileUnit{entry, ranges, sync.OnceValue(func() unitTree {
				tree := cmp.Or(files.loadSplitUnit(file, entry), unitTree{data: data, offset: entry.Offset})
				tree.copyName(entry)
				return tree
			})})
		}
	}
}

// copyName gives a skeleton the name of its unit t, which getSourcePath needs.
func (t unitTree) copyName(skeleton *dwarf.Entry) {
	reader := t.data.Reader()
	reader.Seek(t.offset)
	if root, _ := reader.Next(); root != nil && root.AttrField(dwarf.AttrName) != nil && skeleton.Val(dwarf.AttrName) == nil {
		skeleton.Field = append(skeleton.Field, *root.AttrField(dwarf.AttrName))
	}
}

// containsAddress ignores ranges from 0, which is where a linker leaves the functions that it has discarded.
func containsAddress(ranges [][2]uint64, address uint64) bool {
	return slices.ContainsFunc(ranges, func(bounds [2]uint64) bool { return bounds[0] != 0 && bounds[0] <= address && address < bounds[1] })
}

// findLocations returns one location for each inlined call at address, innermost first, and then that of the
// function that contains them, without its name.
func (d *debugInfo) findLocations(address uint64) []location {
	locations := []location{{}}
	index := slices.IndexFunc(d.units, func(unit compileUnit) bool { return containsAddress(unit.ranges, address) })
	if index < 0 {
		return locations
	}
	unit := d.units[index].entry
	lines, _ := d.data.LineReader(unit)
	tree := d.units[index].getTree()
	// Without the inlined calls, a line might appear in a function to which it does not belong.
	if lines == nil || tree.data == d.data && isEmptySkeleton(unit) {
		return locations
	}
	row := findLineRow(lines, address)
	locations[0].file, locations[0].line = getSourcePath(unit, row.File), row.Line
	for _, call := range slices.Backward(tree.listInlinedCalls(address)) {
		locations[len(locations)-1].function = tree.getFunctionName(call)
		var caller location
		if index, found := call.Val(dwarf.AttrCallFile).(int64); found && uint64(index) < uint64(len(lines.Files())) {
			line, _ := call.Val(dwarf.AttrCallLine).(int64)
			caller.file, caller.line = getSourcePath(unit, lines.Files()[index]), int(line)
		}
		locations = append(locations, caller)
	}
	return locations
}

// getSourcePath returns the path of a file of the line table of unit, or "" if that is nil.
func getSourcePath(unit *dwarf.Entry, file *dwarf.LineFile) string {
	unitName, _ := unit.Val(dwarf.AttrName).(string)
	switch directory, _ := unit.Val(dwarf.AttrCompDir).(string); {
	case file == nil:
		return ""
	case path.IsAbs(unitName) && file.Name == path.Join(directory, unitName):
		// In DWARF 5, package dwarf joins even an absolute name to its directory. Clang writes such a name for the unit's own file.
		return path.Clean(unitName)
	case path.IsAbs(file.Name) || !path.IsAbs(directory):
		return path.Clean(file.Name)
	default:
		return path.Join(directory, file.Name)
	}
}

// findLineRow returns the zero value if no row covers address. LineReader.SeekPC requires sorted sequences, which
// an optimized unit does not have.
func findLineRow(lines *dwarf.LineReader, address uint64) dwarf.LineEntry {
	var row dwarf.LineEntry
	previous, isDiscarded := dwarf.LineEntry{EndSequence: true}, false
	for ; lines.Next(&row) == nil; previous = row {
		if previous.EndSequence {
			isDiscarded = row.Address == 0
		} else if !isDiscarded && previous.Address <= address && address < row.Address {
			return previous
		}
	}
	return dwarf.LineEntry{}
}

// listInlinedCalls returns the inlined calls in the unit that contain address, outermost first.
func (t unitTree) listInlinedCalls(address uint64) (calls []*dwarf.Entry) {
	reader := t.data.Reader()
	reader.Seek(t.offset)
	// The walk ends when it leaves the unit, or the function that contains address.
	for depth, endDepth := 0, 0; ; {
		entry, _ := reader.Next()
		if entry == nil {
			return calls
		}
		if entry.Tag == dwarf.TagSubprogram || entry.Tag == dwarf.TagInlinedSubroutine && endDepth > 0 {
			if containsAddress(t.listRanges(entry), address) {
				if endDepth = depth; entry.Tag == dwarf.TagInlinedSubroutine {
					calls = append(calls, entry)
				}
			}
		}
		if entry.Children {
			depth++
		} else if entry.Tag == 0 {
			depth--
		}
		if depth <= endDepth {
			return calls
		}
	}
}

// getFunctionName prefers a mangled name, which includes namespaces and classes.
func (t unitTree) getFunctionName(entry *dwarf.Entry) (name string) {
	reader := t.data.Reader()
	for depth := 0; entry != nil && depth < maxReferenceDepth; depth++ {
		if mangled, _ := entry.Val(dwarf.AttrLinkageName).(string); demangleName(mangled) != mangled {
			return demangleName(mangled)
		}
		if name == "" {
			name, _ = entry.Val(dwarf.AttrName).(string)
		}
		offset, found := entry.Val(dwarf.AttrAbstractOrigin).(dwarf.Offset)
		if !found {
			if offset, found = entry.Val(dwarf.AttrSpecification).(dwarf.Offset); !found {
				break
			}
		}
		reader.Seek(offset)
		entry, _ = reader.Next()
	}
	return name
}
