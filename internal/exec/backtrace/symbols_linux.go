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
	// functions is sorted by address.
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
	slices.SortFunc(table.functions, func(a, b elf.Sym64) int { return cmp.Compare(a.Value, b.Value) })
	return table
}

// getName leaves out the version of a symbol.
func (t symbolTable) getName(symbol elf.Sym64) []byte {
	name, _, _ := bytes.Cut(t.names[symbol.Name:], []byte{0})
	name, _, _ = bytes.Cut(name, []byte("@"))
	return name
}

// findFunction returns "" if no symbol covers address. Of several names it takes an exported one if possible, and of those the shortest.
func (m *module) findFunction(address uint64) string {
	table := m.getSymbols()
	end := sort.Search(len(table.functions), func(index int) bool { return table.functions[index].Value > address })
	if end == 0 {
		return ""
	}
	start := sort.Search(end, func(index int) bool { return table.functions[index].Value == table.functions[end-1].Value })
	getRank := func(symbol elf.Sym64) int {
		if elf.ST_BIND(symbol.Info) == elf.STB_LOCAL {
			return 1<<20 + len(table.getName(symbol))
		}
		return len(table.getName(symbol))
	}
	best := slices.MinFunc(table.functions[start:end], func(a, b elf.Sym64) int {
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
