package backtrace

import (
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"slices"
	"sort"
	"strings"
	"sync"

	"allstop/internal/exec/condition"
)

// declarationIndex finds the declarations of one module. It reads each table on first use.
type declarationIndex struct {
	module     *mappedFile
	debugFiles *debugFiles
	main       *declarationFile
	// splitFiles is indexed by the offset of the skeleton.
	splitFiles map[dwarf.Offset]*declarationFile
	// sourceFiles is indexed by the offset of the first entry of a unit.
	sourceFiles map[dwarf.Offset][]*dwarf.LineFile
	// classes and variables have the results of searches in all units, by qualified name and by plain name.
	classes    map[string]declaration
	variables  map[string][]declaration
	getObjects func() []elf.Symbol
}

func newDeclarationIndex(file *mappedFile, data *dwarf.Data, files *debugFiles) *declarationIndex {
	index := &declarationIndex{
		module: file, debugFiles: files, splitFiles: map[dwarf.Offset]*declarationFile{}, sourceFiles: map[dwarf.Offset][]*dwarf.LineFile{},
		classes: map[string]declaration{}, variables: map[string][]declaration{},
	}
	index.main = newDeclarationFile(index, data, file.readSection(".debug_info"), nil)
	index.getObjects = sync.OnceValue(func() []elf.Symbol {
		symbols, _ := file.Symbols() // A module may lack the table.
		return slices.DeleteFunc(symbols, func(symbol elf.Symbol) bool {
			return !slices.Contains([]elf.SymType{elf.STT_OBJECT, elf.STT_TLS}, elf.ST_TYPE(symbol.Info))
		})
	})
	return index
}

// getFile returns the file with the entries of the unit that begins with root. loadTree is called at most once for each unit.
func (x *declarationIndex) getFile(root *dwarf.Entry, loadTree func() unitTree) *declarationFile {
	if x.splitFiles[root.Offset] == nil {
		x.splitFiles[root.Offset] = x.main
		if tree := loadTree(); tree.splitFile != nil {
			x.splitFiles[root.Offset] = newDeclarationFile(x, tree.data, tree.splitFile.readSection(".debug_info.dwo"), root)
		}
	}
	return x.splitFiles[root.Offset]
}

// listFiles returns the files of the line table of unit.
func (x *declarationIndex) listFiles(unit *dwarf.Entry) []*dwarf.LineFile {
	if x.sourceFiles[unit.Offset] == nil {
		if lines, _ := x.main.data.LineReader(unit); lines != nil {
			x.sourceFiles[unit.Offset] = lines.Files()
		}
	}
	return x.sourceFiles[unit.Offset]
}

// iterateTables yields the table of each unit. It keeps none, since those of a large program would not fit in memory.
func (x *declarationIndex) iterateTables(yield func(*declarationTable) bool) {
	for _, root := range x.main.getRoots() {
		file, roots := x.getFile(root, func() unitTree { return x.debugFiles.loadSplitUnit(x.module, root) }), []*dwarf.Entry{root}
		if file != x.main {
			roots = file.getRoots()
		}
		for _, root := range roots {
			table := file.tables[root.Offset]
			if table == nil {
				table = readDeclarationTable(declaration{root, file})
			}
			if !yield(table) {
				return
			}
		}
	}
}

// findClass returns no declaration unless the module has exactly one class called qualifiedName.
func (x *declarationIndex) findClass(qualifiedName string) declaration {
	found, isKnown := x.classes[qualifiedName]
	if isKnown {
		return found
	}
	for table := range x.iterateTables {
		class := table.classes[qualifiedName]
		// In C, each unit may have its own struct of this name.
		if class.exists() && found.exists() && (class.Val(dwarf.AttrByteSize) != found.Val(dwarf.AttrByteSize) || class.Val(dwarf.AttrDeclLine) != found.Val(dwarf.AttrDeclLine)) {
			found = declaration{}
			break
		}
		found = cmp.Or(found, class)
	}
	x.classes[qualifiedName] = found
	return found
}

// listVariableDefinitions returns declarationTable.definitions[name] of all units.
func (x *declarationIndex) listVariableDefinitions(name string) []declaration {
	if _, isKnown := x.variables[name]; !isKnown {
		x.variables[name] = nil
		for table := range x.iterateTables {
			x.variables[name] = append(x.variables[name], table.definitions[name]...)
		}
	}
	return x.variables[name]
}

// listObjectSymbols returns the symbols, defined or not, of the variable called qualifiedName.
func (x *declarationIndex) listObjectSymbols(qualifiedName string) (symbols []elf.Symbol) {
	identifier := qualifiedName[strings.LastIndex(qualifiedName, ":")+1:]
	for _, symbol := range x.getObjects() {
		if name, _, _ := strings.Cut(symbol.Name, "@"); strings.Contains(name, identifier) && demangleName(name) == qualifiedName {
			symbols = append(symbols, symbol)
		}
	}
	return symbols
}

// declarationFile is the entries of a module, or those of one .dwo file. It implements condition.Unit.
type declarationFile struct {
	index *declarationIndex
	data  *dwarf.Data
	// skeleton is nil unless the file is a .dwo file.
	skeleton *dwarf.Entry
	// getRoots returns the first entry of each unit, in ascending order.
	getRoots func() []*dwarf.Entry
	// getTypeOffsets returns the type of each type unit of DWARF 5, by its signature.
	getTypeOffsets func() map[uint64]dwarf.Offset
	// tables is indexed by the offset of a root.
	tables map[dwarf.Offset]*declarationTable
}

func newDeclarationFile(index *declarationIndex, data *dwarf.Data, section []byte, skeleton *dwarf.Entry) *declarationFile {
	f := &declarationFile{index: index, data: data, skeleton: skeleton, tables: map[dwarf.Offset]*declarationTable{}}
	f.getRoots = sync.OnceValue(func() (roots []*dwarf.Entry) {
		for reader := data.Reader(); ; reader.SkipChildren() {
			root, _ := reader.Next() // Damaged units have no declarations.
			if root == nil {
				return roots
			} else if root.Tag != 0 {
				roots = append(roots, root)
			}
		}
	})
	f.getTypeOffsets = sync.OnceValue(func() map[uint64]dwarf.Offset {
		// The header of a type unit ends with the signature and the distance of the type from the start of the header.
		const headerSize, signatureDistance, typeDistance = 24, 12, 4
		offsets := map[uint64]dwarf.Offset{}
		for _, root := range f.getRoots() {
			if root.Tag == dwarf.TagTypeUnit {
				offsets[byteOrder.Uint64(section[root.Offset-signatureDistance:])] = root.Offset - headerSize + dwarf.Offset(byteOrder.Uint32(section[root.Offset-typeDistance:]))
			}
		}
		return offsets
	})
	return f
}

// findRoot returns the first entry of the unit that has the entry at offset.
func (f *declarationFile) findRoot(offset dwarf.Offset) *dwarf.Entry {
	roots := f.getRoots()
	return roots[sort.Search(len(roots), func(index int) bool { return roots[index].Offset > offset })-1]
}

func (f *declarationFile) getTable(root *dwarf.Entry) *declarationTable {
	if f.tables[root.Offset] == nil {
		f.tables[root.Offset] = readDeclarationTable(declaration{root, f})
	}
	return f.tables[root.Offset]
}

// NewReader implements condition.Unit.
func (f *declarationFile) NewReader() *dwarf.Reader { return f.data.Reader() }

// FollowReference implements condition.Unit.
func (f *declarationFile) FollowReference(entry *dwarf.Entry, attribute dwarf.Attr) *dwarf.Entry {
	offset, _ := entry.Val(attribute).(dwarf.Offset)
	if signature, isSignature := entry.Val(attribute).(uint64); isSignature {
		offset = f.getTypeOffsets()[signature]
	}
	if offset == 0 {
		return nil
	}
	reader := f.data.Reader()
	reader.Seek(offset)
	target, _ := reader.Next() // A damaged reference leads nowhere.
	return target
}

// FindDefinition implements condition.Unit.
func (f *declarationFile) FindDefinition(entry *dwarf.Entry) (condition.Unit, *dwarf.Entry) {
	found := declaration{entry, f}.followTypeSignature()
	if found.exists() && found.isClass() && found.Val(dwarf.AttrDeclaration) != nil {
		found = f.index.findClass(found.getQualifiedName())
	}
	if !found.exists() {
		return f, entry
	}
	return found.file, found.Entry
}

// IsCPlusPlus implements condition.Unit.
func (f *declarationFile) IsCPlusPlus(entry *dwarf.Entry) bool {
	// These are the values of DW_AT_language for the versions of C++, and for Objective-C++.
	language, _ := f.findRoot(entry.Offset).Val(dwarf.AttrLanguage).(int64)
	return slices.Contains([]int64{0x04, 0x11, 0x19, 0x1a, 0x21, 0x2a, 0x2b, 0x3a}, language)
}
