package backtrace

import (
	"bytes"
	"cmp"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// The notes of a core file, as Linux writes them on 64-bit architectures.
const (
	noteOwner      = "CORE\x00"
	linuxNoteOwner = "LINUX\x00"
	noteHeaderSize = 12
	// maxNotesSize allows for about 20,000 threads.
	maxNotesSize = 256 << 20

	noteAuxiliaryVector elf.NType = 6
	noteFiles           elf.NType = 0x46494c45
	// NoteExtendedRegisters is NT_X86_XSTATE.
	NoteExtendedRegisters elf.NType = 0x202

	// Offsets in struct elf_prstatus. A word follows the registers.
	statusSignalOffset    = 12
	statusTIDOffset       = 32
	statusRegistersOffset = 112

	// Offsets in struct elf_prpsinfo.
	processPIDOffset       = 24
	processParentOffset    = 28
	processGroupOffset     = 32
	processNameOffset      = 40
	processArgumentsOffset = 56
	processNoteSize        = 136
)

// ReadCore returns the image in a core file, which is then its memory file. Argv has at most 79 characters.
func ReadCore(file io.ReaderAt) (*Image, error) {
	core, err := elf.NewFile(file)
	if err != nil {
		return nil, err
	}
	if core.Type != elf.ET_CORE || core.Machine != host.machine || core.Class != elf.ELFCLASS64 {
		return nil, fmt.Errorf("the file is %s for %s, expected %s for %s", core.Type, core.Machine, elf.ET_CORE, host.machine)
	}
	image := &Image{}
	var notes []byte
	for _, program := range core.Progs {
		switch {
		case program.Type == elf.PT_LOAD && program.Filesz > 0:
			image.Segments = append(image.Segments, Segment{Start: program.Vaddr, End: program.Vaddr + program.Filesz, Offset: program.Off})
		case program.Type == elf.PT_NOTE && notes == nil:
			if notes, err = io.ReadAll(io.LimitReader(program.Open(), maxNotesSize)); err != nil {
				return nil, err
			}
		}
	}
	if image.parseNotes(notes); len(image.Threads) == 0 || len(image.Segments) == 0 {
		return nil, errors.New("the core file has no thread or no memory")
	}
	image.addProgramHeaders(core.Progs)
	slices.SortFunc(image.Mappings, func(a, b Mapping) int { return cmp.Compare(a.Start, b.Start) })
	return image, nil
}

// addProgramHeaders gives the mappings of files their permissions, and adds the other mappings.
func (i *Image) addProgramHeaders(programs []*elf.Prog) {
	slices.SortFunc(i.Mappings, func(a, b Mapping) int { return cmp.Compare(a.Start, b.Start) })
	var added []Mapping
	for _, program := range programs {
		switch mapping := i.findMapping(program.Vaddr); {
		case program.Type != elf.PT_LOAD:
		case mapping != nil:
			mapping.Flags = program.Flags
		case program.Vaddr == i.getAuxiliaryValue(auxiliaryVDSO):
			added = append(added, Mapping{Start: program.Vaddr, End: program.Vaddr + program.Memsz, Path: vdsoPath, Flags: program.Flags})
		default:
			added = append(added, Mapping{Start: program.Vaddr, End: program.Vaddr + program.Memsz, Flags: program.Flags})
		}
	}
	i.Mappings = append(i.Mappings, added...)
}

func alignUp(size, alignment uint64) uint64 {
	return (size + alignment - 1) / alignment * alignment
}

func parseString(field []byte) string {
	text, _, _ := bytes.Cut(field, []byte{0})
	return string(text)
}

// parseNotes skips malformed notes.
func (i *Image) parseNotes(notes []byte) {
	var name string
	for len(notes) >= noteHeaderSize {
		ownerSize, size, kind := uint64(byteOrder.Uint32(notes)), uint64(byteOrder.Uint32(notes[4:])), elf.NType(byteOrder.Uint32(notes[8:]))
		start := noteHeaderSize + alignUp(ownerSize, 4)
		if start+alignUp(size, 4) > uint64(len(notes)) {
			break
		}
		owner, note := string(notes[noteHeaderSize:noteHeaderSize+ownerSize]), notes[start:start+size]
		notes = notes[start+alignUp(size, 4):]
		switch {
		case owner != noteOwner:
		case kind == elf.NT_PRSTATUS && size >= statusRegistersOffset+wordSize:
			i.Signal = cmp.Or(i.Signal, int(byteOrder.Uint16(note[statusSignalOffset:])))
			i.Threads = append(i.Threads, Thread{
				TID: int(byteOrder.Uint32(note[statusTIDOffset:])), Registers: bytes.Clone(note[statusRegistersOffset : size-wordSize]),
			})
		case kind == elf.NT_PRPSINFO && size == processNoteSize:
			i.PID, i.ParentPID = int(byteOrder.Uint32(note[processPIDOffset:])), int(byteOrder.Uint32(note[processParentOffset:]))
			i.ProcessGroupID = int(byteOrder.Uint32(note[processGroupOffset:]))
			name, i.Argv = parseString(note[processNameOffset:processArgumentsOffset]), strings.Fields(parseString(note[processArgumentsOffset:]))
		case kind == noteAuxiliaryVector:
			i.AuxiliaryVector = bytes.Clone(note)
		case kind == noteFiles:
			i.Mappings = parseFileNote(note)
		}
	}
	for index := range i.Threads {
		i.Threads[index].Name = name
	}
}

// parseFileNote parses a count, a page size, that many triples of start, end and page offset, and that many paths.
func parseFileNote(note []byte) []Mapping {
	const headerSize, entrySize = 2 * wordSize, 3 * wordSize
	if len(note) < headerSize || byteOrder.Uint64(note) > uint64(len(note)-headerSize)/entrySize {
		return nil
	}
	mappings, pageSize := make([]Mapping, byteOrder.Uint64(note)), byteOrder.Uint64(note[wordSize:])
	paths := string(note[headerSize+len(mappings)*entrySize:])
	for index := range mappings {
		entry := note[headerSize+index*entrySize:]
		mappings[index] = Mapping{Start: byteOrder.Uint64(entry), End: byteOrder.Uint64(entry[wordSize:]), Offset: byteOrder.Uint64(entry[2*wordSize:]) * pageSize}
		mappings[index].Path, paths, _ = strings.Cut(paths, "\x00")
	}
	return mappings
}
