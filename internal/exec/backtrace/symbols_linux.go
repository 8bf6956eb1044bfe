package backtrace

import (
	"bytes"
	"cmp"
	"debug/elf"
	"slices"
	"sort"

	"github.com/ianlancetaylor/demangle"
)

// symbolTable holds the functions of a module. Unlike elf.File.Symbols, it decodes only the names that a stack needs.
type symbolTable struct {
	// functions is in the order of the file until findNearestFunctions sorts it.
	functions []elf.Sym64
	// resolvers has the indirect functions, whose code only chooses an implementation.
	resolvers []elf.Sym64
	names     []byte
}

// readSymbols prefers the full table of debugFile to the exported functions of file. Either may be missing.
func readSymbols(file, debugFile *mappedFile) symbolTable {
	content, names := debugFile.readSection(".symtab"), debugFile.readSection(".strtab")
	if content == nil {
		content, names = file.readSection(".dynsym"), file.readSection(".dynstr")
	}
	table := symbolTable{functions: make([]elf.Sym64, 0, len(content)/elf.Sym64Size), names: names}
	for ; len(content) >= elf.Sym64Size; content = content[elf.Sym64Size:] {
		symbol := elf.Sym64{
			Name: byteOrder.Uint32(content), Info: content[4], Shndx: byteOrder.Uint16(content[6:]),
			Value: byteOrder.Uint64(content[8:]), Size: byteOrder.Uint64(content[16:]),
		}
		switch isDefined := elf.SectionIndex(symbol.Shndx) != elf.SHN_UNDEF && symbol.Size > 0 && int(symbol.Name) < len(names); {
		case isDefined && elf.ST_TYPE(symbol.Info) == elf.STT_FUNC:
			table.functions = append(table.functions, symbol)
		case isDefined && elf.ST_TYPE(symbol.Info) == elf.STT_GNU_IFUNC:
			table.resolvers = append(table.resolvers, symbol)
		}
	}
	return table
}

// getName leaves out the version of a symbol.
func (t symbolTable) getName(symbol elf.Sym64) []byte {
	name, _, _ := bytes.Cut(t.names[symbol.Name:], []byte{0})
	name, _, _ = bytes.Cut(name, []byte("@"))
	return name
}

// scansPerSort scans of a symbol table take about as long as its sort. Most stacks need fewer.
const scansPerSort = 128

func compareAddresses(a, b elf.Sym64) int { return cmp.Compare(a.Value, b.Value) }

// findNearestFunctions returns the symbols of the last function that starts at or before address.
func (m *module) findNearestFunctions(address uint64) (aliases []elf.Sym64) {
	functions := m.getSymbols().functions
	if m.symbolLookupCount++; m.symbolLookupCount == scansPerSort {
		slices.SortFunc(functions, compareAddresses)
	}
	if m.symbolLookupCount >= scansPerSort {
		end := sort.Search(len(functions), func(index int) bool { return functions[index].Value > address })
		return functions[sort.Search(end, func(index int) bool { return functions[index].Value == functions[end-1].Value }):end]
	}
	// The distance from a later function wraps around, so the loop has one comparison, which is rarely true.
	distance := address
	for index := range functions {
		if symbol := &functions[index]; address-symbol.Value <= distance {
			if address-symbol.Value < distance {
				distance, aliases = address-symbol.Value, aliases[:0]
			}
			aliases = append(aliases, *symbol)
		}
	}
	return aliases
}

// findFunction returns "" if no symbol covers address. Of several names it takes an exported one if possible, and of those the shortest.
func (m *module) findFunction(address uint64) string {
	table := m.getSymbols()
	aliases := m.findNearestFunctions(address)
	if len(aliases) == 0 {
		return ""
	}
	getRank := func(symbol elf.Sym64) int {
		if elf.ST_BIND(symbol.Info) == elf.STB_LOCAL {
			return 1<<20 + len(table.getName(symbol))
		}
		return len(table.getName(symbol))
	}
	best := slices.MinFunc(aliases, func(a, b elf.Sym64) int {
		return cmp.Or(getRank(a)-getRank(b), bytes.Compare(table.getName(a), table.getName(b)))
	})
	if address-best.Value >= best.Size {
		return ""
	}
	return demangleName(string(table.getName(best)))
}

func demangleName(name string) string {
	const maxLengthExponent = 10
	return demangle.Filter(name, demangle.NoParams, demangle.MaxLength(maxLengthExponent))
}
