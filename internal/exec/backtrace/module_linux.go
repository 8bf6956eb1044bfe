package backtrace

import (
	"bytes"
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"os"
	"slices"
	"sync"

	"github.com/go-delve/delve/pkg/dwarf/frame"
	"golang.org/x/sys/unix"
)

// module is an executable or a library. Its addresses are those of the ELF file. Each table is parsed on first use.
type module struct {
	*mappedFile
	// getExceptionFrames and getDebugFrames return the entries of .eh_frame and of .debug_frame.
	getExceptionFrames, getDebugFrames func() frame.FrameDescriptionEntries
	getSymbols                         func() symbolTable
	// symbolLookupCount counts the calls of findNearestFunctions.
	symbolLookupCount int
	// getDebugInfo returns nil if there is none.
	getDebugInfo func() *debugInfo
}

// mappedFile is an ELF file in memory. Of gigabytes of debug information, a stack needs a few pages.
type mappedFile struct {
	*elf.File
	content []byte
}

// mapFile leaves the unmapping to its caller. An Unwinder omits that, because its process serves one request.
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
	// With -gz=zlib-gnu, the name of a compressed section begins with .zdebug.
	section := cmp.Or(f.Section(name), f.Section(".z"+name[1:]))
	if section == nil || section.Type == elf.SHT_NOBITS {
		return nil
	}
	if section.Flags&elf.SHF_COMPRESSED == 0 && section.Name == name && section.Offset+section.Size <= uint64(len(f.content)) {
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
		getSymbols: sync.OnceValue(func() symbolTable { return readSymbols(file, debugFile) }),
		getDebugInfo: sync.OnceValue(func() *debugInfo {
			// The C library is in every stack, and its compressed lines would take five times as long as all the rest.
			if names, _ := file.DynString(elf.DT_SONAME); slices.Contains(names, "libc.so.6") && debugFile != file {
				return nil
			}
			return newDebugInfo(debugFile, files)
		}),
	}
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

// translateOffset returns the address at which the file loads its byte at offset.
func (m *module) translateOffset(offset uint64) (address uint64, isLoaded bool) {
	for _, program := range m.Progs {
		if program.Type == elf.PT_LOAD && offset-program.Off < program.Filesz {
			return program.Vaddr + offset - program.Off, true
		}
	}
	return 0, false
}
