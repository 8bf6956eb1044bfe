package backtrace

import (
	"cmp"
	"debug/dwarf"
	"path"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/pb"
)

// scope is a function, an inlined call or a block that has code.
type scope struct {
	entry  *dwarf.Entry
	ranges [][2]uint64
	// entryAddress is where execution enters a function. For an inlined call, it may lie outside ranges.
	entryAddress uint64
	// parent is nil for a function that is not inlined.
	parent *scope
}

func (s *scope) isInlined() bool { return s.entry.Tag == dwarf.TagInlinedSubroutine }

func (s *scope) getSize() (size uint64) {
	for _, bounds := range s.ranges {
		size += bounds[1] - bounds[0]
	}
	return size
}

// getFunction returns the innermost function or inlined call around s, which may be nil.
func (s *scope) getFunction() *scope {
	for s != nil && s.entry.Tag == dwarf.TagLexDwarfBlock {
		s = s.parent
	}
	return s
}

// getOutermost returns the function around s that is not inlined.
func (s *scope) getOutermost() *scope {
	for s.parent != nil {
		s = s.parent
	}
	return s
}

// unitEntries is the result of one walk over the entries of a unit.
type unitEntries struct {
	// scopes has each scope after its parent.
	scopes []*scope
	// qualifiers has the namespaces and classes around functions, such as "std::chrono::".
	qualifiers map[dwarf.Offset]string
	// hasLocationLists is set if the compiler has tracked variables, whose locations are then valid in prologues too.
	hasLocationLists bool
}

// unitIndex maps the source positions of one unit to addresses. It parses each table on first use.
type unitIndex struct {
	compileUnit
	info *debugInfo
	// lines is nil if the unit has no line table.
	lines *dwarf.LineReader
	// getRows returns the rows that begin a statement.
	getRows    func() []dwarf.LineEntry
	getEntries func() *unitEntries
	// isMarked has the addresses at which GCC has marked a statement apart from the position of its first instruction. getRows sets it.
	isMarked map[uint64]bool
	// instructionRows has the position of the instruction at each address of isMarked. getRows sets it.
	instructionRows map[uint64]dwarf.LineEntry
}

func newUnitIndex(info *debugInfo, unit compileUnit) *unitIndex {
	u := &unitIndex{compileUnit: unit, info: info, isMarked: map[uint64]bool{}, instructionRows: map[uint64]dwarf.LineEntry{}}
	u.lines, _ = info.data.LineReader(unit.entry)
	u.getRows, u.getEntries = sync.OnceValue(u.readRows), sync.OnceValue(u.readEntries)
	return u
}

func (u *unitIndex) readRows() (rows []dwarf.LineEntry) {
	isEntry := map[uint64]bool{}
	for _, scope := range u.getEntries().scopes {
		isEntry[scope.entryAddress] = isEntry[scope.entryAddress] || scope.parent == nil
	}
	var sequence []dwarf.LineEntry
	for row := (dwarf.LineEntry{}); u.lines != nil && u.lines.Next(&row) == nil; {
		if !row.EndSequence {
			if last := len(sequence) - 1; last >= 0 && sequence[last].Address == row.Address && sequence[last].IsStmt && !row.IsStmt {
				u.isMarked[row.Address] = true
			}
			if sequence = append(sequence, row); u.isMarked[row.Address] && sequence[0].Address != 0 {
				u.instructionRows[row.Address] = row
			}
			continue
		}
		if len(sequence) > 0 && sequence[0].Address != 0 {
			rows = append(rows, selectStatements(sequence, isEntry)...)
		}
		sequence = sequence[:0]
	}
	return rows
}

func (u *unitIndex) readEntries() *unitEntries {
	type level struct {
		scope     *scope
		qualifier string
	}
	tree, result := u.getTree(), &unitEntries{qualifiers: map[dwarf.Offset]string{}}
	reader := tree.data.Reader()
	reader.Seek(tree.offset)
	for levels := []level{{}}; ; {
		entry, _ := reader.Next()
		if entry == nil {
			return result
		}
		if field := entry.AttrField(dwarf.AttrLocation); field != nil && (field.Class == dwarf.ClassLocListPtr || field.Class == dwarf.ClassLocList) {
			result.hasLocationLists = true
		}
		outer := levels[len(levels)-1]
		inner := outer
		switch entry.Tag {
		case 0:
			levels = levels[:len(levels)-1]
		case dwarf.TagSubprogram, dwarf.TagInlinedSubroutine, dwarf.TagLexDwarfBlock:
			if entry.Tag == dwarf.TagSubprogram {
				// A definition may be outside the namespaces and classes of its declaration.
				if declaration, found := cmp.Or(entry.Val(dwarf.AttrAbstractOrigin), entry.Val(dwarf.AttrSpecification)).(dwarf.Offset); found {
					inner.qualifier = cmp.Or(result.qualifiers[declaration], outer.qualifier)
				}
				result.qualifiers[entry.Offset], inner.scope = inner.qualifier, nil
			} else if outer.scope == nil {
				break
			}
			if created := tree.newScope(entry, inner.scope); created != nil {
				inner.scope, result.scopes = created, append(result.scopes, created)
			}
		default:
			if name, _ := entry.Val(dwarf.AttrName).(string); name != "" && isQualifier(entry) {
				inner.qualifier = outer.qualifier + name + "::"
			}
		}
		if entry.Children {
			levels = append(levels, inner)
		}
		if len(levels) <= 1 {
			return result
		}
	}
}

func isQualifier(entry *dwarf.Entry) bool {
	return slices.Contains([]dwarf.Tag{dwarf.TagNamespace, dwarf.TagClassType, dwarf.TagStructType, dwarf.TagUnionType, dwarf.TagEnumerationType}, entry.Tag)
}

// newScope returns nil if entry has no code, or the linker has discarded it.
func (t unitTree) newScope(entry *dwarf.Entry, parent *scope) *scope {
	created := &scope{entry: entry, ranges: t.listRanges(entry), parent: parent}
	if created.entryAddress, _ = entry.Val(dwarf.AttrEntrypc).(uint64); created.entryAddress == 0 && len(created.ranges) > 0 {
		created.entryAddress = created.ranges[0][0]
	}
	if created.entryAddress == 0 {
		return nil
	}
	return created
}

// findOwner returns the first entry that has attribute, among entry and the declarations to which it refers. Without one, it returns an empty entry.
func (t unitTree) findOwner(entry *dwarf.Entry, attribute dwarf.Attr) *dwarf.Entry {
	for depth := 0; entry != nil && depth < maxReferenceDepth; depth++ {
		if entry.Val(attribute) != nil {
			return entry
		}
		offset, found := cmp.Or(entry.Val(dwarf.AttrAbstractOrigin), entry.Val(dwarf.AttrSpecification)).(dwarf.Offset)
		if !found {
			break
		}
		reader := t.data.Reader()
		reader.Seek(offset)
		entry, _ = reader.Next()
	}
	return &dwarf.Entry{}
}

func (u *unitIndex) getQualifiedName(entry *dwarf.Entry) string {
	owner := u.getTree().findOwner(entry, dwarf.AttrName)
	name, _ := owner.Val(dwarf.AttrName).(string)
	return u.getEntries().qualifiers[owner.Offset] + name
}

// listFunctions returns the functions and inlined calls that query selects.
func (u *unitIndex) listFunctions(query SiteQuery) (functions []*scope) {
	identifier, isSelected := GetPlainName(query.Function), map[any]bool{}
	for _, candidate := range u.getEntries().scopes {
		if candidate.getFunction() != candidate {
			continue
		}
		origin := cmp.Or(candidate.entry.Val(dwarf.AttrAbstractOrigin), any(candidate.entry.Offset))
		if _, isKnown := isSelected[origin]; !isKnown {
			name := u.getQualifiedName(candidate.entry)
			isSelected[origin] = strings.Contains(name, identifier) && (query.matchesFunction(name) || query.matchesFunction(u.getTree().getFunctionName(candidate.entry)))
		}
		if isSelected[origin] {
			functions = append(functions, candidate)
		}
	}
	return functions
}

// listFileRows returns the statements in the file that query selects.
func (u *unitIndex) listFileRows(query SiteQuery) (rows []dwarf.LineEntry) {
	if u.lines == nil {
		return nil
	}
	// Only the split unit tells whether the first name is an absolute one that package dwarf has joined to its directory.
	if directory, _ := u.entry.Val(dwarf.AttrCompDir).(string); len(u.lines.Files()) > 0 && u.lines.Files()[0] != nil {
		if query.matchesFile(strings.TrimPrefix(u.lines.Files()[0].Name, path.Clean(directory))) {
			u.getTree()
		}
	}
	files := slices.DeleteFunc(slices.Clone(u.lines.Files()), func(file *dwarf.LineFile) bool { return !query.matchesFile(getSourcePath(u.entry, file)) })
	if len(files) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(u.getRows()), func(row dwarf.LineEntry) bool { return !slices.Contains(files, row.File) })
}

func (u *unitIndex) newDeclaration(entry *dwarf.Entry) declaration {
	return declaration{entry, u.info.declarations.getFile(u.entry, u.getTree)}
}

// getFirstLine returns the line at which the definition of function begins, or 0 if that is not in file.
func (u *unitIndex) getFirstLine(function *scope, file *dwarf.LineFile) int {
	if u.newDeclaration(function.entry).getSourcePath(dwarf.AttrDeclFile) != getSourcePath(u.entry, file) {
		return 0
	}
	line, _ := u.getTree().findOwner(function.entry, dwarf.AttrDeclLine).Val(dwarf.AttrDeclLine).(int64)
	return int(line)
}

// findScope returns the innermost scope of the statement at row, or nil. Statements of a caller and of its
// inlined callees can share an address, so the function is the one whose definition most closely precedes the line.
func (u *unitIndex) findScope(row dwarf.LineEntry) (found *scope) {
	bestLine := -1
	for _, candidate := range u.getEntries().scopes {
		if candidate.entryAddress != row.Address && !containsAddress(candidate.ranges, row.Address) {
			continue
		}
		// The blocks of a coroutine of GCC can overlap without being nested.
		if found != nil && found.getFunction() == candidate.getFunction() && candidate.getSize() > found.getSize() {
			continue
		}
		if line := u.rankFunction(candidate.getFunction(), row); line >= bestLine {
			found, bestLine = candidate, line
		}
	}
	return found
}

// rankFunction returns the line at which function begins, or -1 if that is not before row in its file. GCC gives
// a lambda no position, so it has the rank of its caller, except on the line of that call.
func (u *unitIndex) rankFunction(function *scope, row dwarf.LineEntry) int {
	if u.getTree().findOwner(function.entry, dwarf.AttrDeclFile).Tag != 0 {
		if line := u.getFirstLine(function, row.File); line > 0 && line <= row.Line {
			return line
		}
	} else if callLine, _ := function.entry.Val(dwarf.AttrCallLine).(int64); !function.isInlined() {
		return 0
	} else if int(callLine) != row.Line {
		return max(u.rankFunction(function.parent.getFunction(), row), 0)
	}
	return -1
}

// findBodyStart returns the first address after the prologue of function, and its statement. Clang marks that, and for GCC it is the second one.
// As in GDB, an optimized function of GCC has no prologue, since a path through it can avoid that statement.
func (u *unitIndex) findBodyStart(function *scope) (uint64, dwarf.LineEntry) {
	var rows []dwarf.LineEntry
	for _, row := range u.getRows() {
		if function.isInlined() && row.Address == function.entryAddress && u.findScope(row).getFunction() == function ||
			!function.isInlined() && function.entryAddress <= row.Address && row.Address < function.ranges[0][1] {
			rows = append(rows, row)
		}
	}
	if len(rows) == 0 {
		return function.entryAddress, dwarf.LineEntry{}
	}
	row := rows[min(1, len(rows)-1)]
	if index := slices.IndexFunc(rows, func(row dwarf.LineEntry) bool { return row.PrologueEnd }); index >= 0 {
		row = rows[index]
	} else if u.getEntries().hasLocationLists && row.Address != rows[0].Address {
		row = rows[0]
	}
	if u.findScope(row).getFunction() != function {
		return row.Address, rows[0]
	}
	return row.Address, row
}

// listFrames returns pb.NativeHit.Frames for the statement at row in innermost.
func (u *unitIndex) listFrames(innermost *scope, row dwarf.LineEntry) []*pb.NativeFrame {
	frames := []*pb.NativeFrame{{File: cleanText(getSourcePath(u.entry, row.File)), Line: uint32(row.Line)}}
	for call := innermost.getFunction(); call.isInlined(); call = call.parent.getFunction() {
		frames[len(frames)-1].Function = cleanText(u.getTree().getFunctionName(call.entry))
		line, _ := call.entry.Val(dwarf.AttrCallLine).(int64)
		frames = append(frames, &pb.NativeFrame{File: cleanText(u.newDeclaration(call.entry).getSourcePath(dwarf.AttrCallFile)), Line: uint32(line)})
	}
	return frames
}
