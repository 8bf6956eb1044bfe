package native

import (
	"bytes"
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"os"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/go-delve/delve/pkg/dwarf/frame"
	"github.com/ianlancetaylor/demangle"
	"golang.org/x/sys/unix"
)

// module is an executable or a library. Its addresses are those of the ELF file. Each table is parsed on first use.
type module struct {
	*mappedFile
	// getExceptionFrames and getDebugFrames return the entries of .eh_frame and of .debug_frame.
	getExceptionFrames, getDebugFrames func() frame.FrameDescriptionEntries
	// getSymbols returns the functions, sorted by address.
	getSymbols func() []elf.Symbol
	// getDebugInfo returns nil if there is none.
	getDebugInfo func() *debugInfo
}

// mappedFile is an ELF file in memory. Of gigabytes of debug information, a stack needs a few pages.
type mappedFile struct {
	*elf.File
	content []byte
}

// mapFile never unmaps, because the process of an Unwinder serves one request.
func mapFile(file *os.File) (*mappedFile, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return parseFile(content)
}

func parseFile(content []byte) (*mappedFile, error) {
	file, err := elf.NewFile(bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	return &mappedFile{file, content}, nil
}

// readSection returns nil if the section is missing or damaged.
func (f *mappedFile) readSection(name string) []byte {
	section := f.Section(name)
	if section == nil || section.Type == elf.SHT_NOBITS {
		return nil
	}
	if section.Flags&elf.SHF_COMPRESSED == 0 && section.Offset+section.Size <= uint64(len(f.content)) {
		return f.content[section.Offset : section.Offset+section.Size]
	}
	content, _ := section.Data()
	return content
}

// readBuildID returns nil if the file has none.
func (f *mappedFile) readBuildID() []byte {
	const idOffset = noteHeaderSize + len("GNU\x00")
	if note := f.readSection(".note.gnu.build-id"); len(note) > idOffset {
		return note[idOffset:]
	}
	return nil
}

// newModule takes debug information from debugFile, which may be file itself.
func newModule(file, debugFile *mappedFile, files *debugFiles) *module {
	return &module{
		mappedFile: file,
		getExceptionFrames: sync.OnceValue(func() frame.FrameDescriptionEntries {
			if section := file.Section(".eh_frame"); section != nil {
				return parseFrameEntries(file.readSection(".eh_frame"), section.Addr)
			}
			return nil
		}),
		getDebugFrames: sync.OnceValue(func() frame.FrameDescriptionEntries {
			return parseFrameEntries(debugFile.readSection(".debug_frame"), 0)
		}),
		getSymbols: sync.OnceValue(func() []elf.Symbol { return listFunctions(file, debugFile) }),
		getDebugInfo: sync.OnceValue(func() *debugInfo {
			// The C library is in every stack, and its compressed lines would take five times as long as all the rest.
			if names, _ := file.DynString(elf.DT_SONAME); slices.Contains(names, "libc.so.6") && debugFile != file {
				return nil
			}
			return newDebugInfo(debugFile, files)
		}),
	}
}

// parseFrameEntries parses .eh_frame at sectionAddress, or .debug_frame if that is 0. A damaged section has no entries.
func parseFrameEntries(content []byte, sectionAddress uint64) frame.FrameDescriptionEntries {
	entries, _ := frame.Parse(content, byteOrder, 0, wordSize, sectionAddress)
	return entries.Append(nil) // This sorts them.
}

// readDWARF returns nil if the file has no valid debug information. Unlike elf.File.DWARF, it copies no section.
func (f *mappedFile) readDWARF() *dwarf.Data {
	data, err := dwarf.New(f.readSection(".debug_abbrev"), nil, nil, f.readSection(".debug_info"), f.readSection(".debug_line"),
		nil, f.readSection(".debug_ranges"), f.readSection(".debug_str"))
	if err != nil {
		return nil
	}
	for _, name := range []string{".debug_addr", ".debug_line_str", ".debug_str_offsets", ".debug_rnglists"} {
		_ = data.AddSection(name, f.readSection(name)) // It fails for no section.
	}
	return data
}

// listFunctions keeps one name for each address: an exported one if possible, and of those the shortest.
func listFunctions(file, debugFile *mappedFile) []elf.Symbol {
	// Either table may be missing.
	symbols, _ := debugFile.Symbols()
	if symbols == nil {
		symbols, _ = file.DynamicSymbols()
	}
	symbols = slices.DeleteFunc(symbols, func(symbol elf.Symbol) bool {
		return elf.ST_TYPE(symbol.Info) != elf.STT_FUNC || symbol.Section == elf.SHN_UNDEF || symbol.Size == 0
	})
	getRank := func(symbol elf.Symbol) int {
		name, _, _ := strings.Cut(symbol.Name, "@")
		if elf.ST_BIND(symbol.Info) == elf.STB_LOCAL {
			return 1<<20 + len(name)
		}
		return len(name)
	}
	slices.SortFunc(symbols, func(a, b elf.Symbol) int {
		if a.Value != b.Value {
			return cmp.Compare(a.Value, b.Value)
		}
		return cmp.Or(getRank(a)-getRank(b), strings.Compare(a.Name, b.Name))
	})
	return slices.CompactFunc(symbols, func(a, b elf.Symbol) bool { return a.Value == b.Value })
}

// findFunction returns "" if no symbol covers address.
func (m *module) findFunction(address uint64) string {
	symbols := m.getSymbols()
	index := sort.Search(len(symbols), func(index int) bool { return symbols[index].Value > address }) - 1
	if index < 0 || address-symbols[index].Value >= symbols[index].Size {
		return ""
	}
	name, _, _ := strings.Cut(symbols[index].Name, "@")
	return demangleName(name)
}

func demangleName(name string) string {
	const maxLengthExponent = 10
	return demangle.Filter(name, demangle.NoParams, demangle.MaxLength(maxLengthExponent))
}

// findFrameEntry returns nil if no call frame information covers address.
func (m *module) findFrameEntry(address uint64) *frame.FrameDescriptionEntry {
	entry, err := m.getExceptionFrames().FDEForPC(address)
	if err != nil {
		entry, _ = m.getDebugFrames().FDEForPC(address)
	}
	return entry
}

// translateOffset returns the address at which the file loads its byte at offset.
func (m *module) translateOffset(offset uint64) (address uint64, isLoaded bool) {
	for _, program := range m.Progs {
		if program.Type == elf.PT_LOAD && offset-program.Off < program.Filesz {
			return program.Vaddr + offset - program.Off, true
		}
	}
	return 0, false
}
