package backtrace

import (
	"context"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
)

// copyPageCount is the number of pages that one step copies from a process.
const copyPageCount = 4096

// WriteCore writes a sparse core file of a stopped process, given its files mem and pagemap in /proc. The mappings of
// image must come from smaps. It returns the value of Image.Segments for that file.
func WriteCore(ctx context.Context, core *os.File, image *Image, memory, pageMap io.ReaderAt) ([]Segment, error) {
	programCount := 1 + len(image.Mappings)
	if programCount >= math.MaxUint16 {
		return nil, fmt.Errorf("the process has %d mappings, and a core file holds %d", len(image.Mappings), math.MaxUint16-2)
	}
	headerSize, programSize := binary.Size(elf.Header64{}), binary.Size(elf.Prog64{})
	notes, pageSize := image.encodeNotes(), uint64(os.Getpagesize())
	programs := []elf.Prog64{{Type: uint32(elf.PT_NOTE), Off: uint64(headerSize + programCount*programSize), Filesz: uint64(len(notes))}}
	var segments []Segment
	size := alignUp(programs[0].Off+programs[0].Filesz, pageSize)
	copier := pageCopier{core: core, memory: memory, pageMap: pageMap, pageSize: pageSize}
	for _, mapping := range image.Mappings {
		program := elf.Prog64{Type: uint32(elf.PT_LOAD), Flags: uint32(mapping.Flags), Off: size, Vaddr: mapping.Start, Memsz: mapping.End - mapping.Start, Align: pageSize}
		if mapping.HasOwnContent {
			program.Filesz = program.Memsz
		} else if mapping.isFile() && mapping.Offset == 0 && mapping.Flags&elf.PF_R != 0 {
			// GDB compares the build id in the first page with that of the file.
			program.Filesz = pageSize
		}
		programs = append(programs, program)
		if program.Filesz > 0 {
			segment := Segment{Start: mapping.Start, End: mapping.Start + program.Filesz, Offset: size}
			if err := copier.copySegment(ctx, segment, !mapping.isFile() && mapping.Path != vdsoPath); err != nil {
				return nil, err
			}
			segments, size = append(segments, segment), size+program.Filesz
		}
	}
	header := elf.Header64{
		Ident: [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_CORE), Machine: uint16(host.machine), Version: uint32(elf.EV_CURRENT),
		Phoff: uint64(headerSize), Ehsize: uint16(headerSize), Phentsize: uint16(programSize), Phnum: uint16(programCount),
	}
	output := io.NewOffsetWriter(core, 0)
	for _, part := range []any{header, programs, notes} {
		if err := binary.Write(output, byteOrder, part); err != nil {
			return nil, err
		}
	}
	return segments, core.Truncate(int64(size))
}

type pageCopier struct {
	core            io.WriterAt
	memory, pageMap io.ReaderAt
	pageSize        uint64
	buffer          []byte
}

// copySegment leaves a hole for each page of anonymous memory that was never touched. Reading one would map it.
func (c *pageCopier) copySegment(ctx context.Context, segment Segment, isAnonymous bool) error {
	const presentOrSwapped = 3 << 62
	entries := make([]byte, copyPageCount*wordSize)
	hasContent := func(index uint64) bool {
		return !isAnonymous || byteOrder.Uint64(entries[index*wordSize:])&presentOrSwapped != 0
	}
	for address := segment.Start; address < segment.End && ctx.Err() == nil; address += copyPageCount * c.pageSize {
		pageCount := min(copyPageCount, (segment.End-address)/c.pageSize)
		if isAnonymous {
			if _, err := c.pageMap.ReadAt(entries[:pageCount*wordSize], int64(address/c.pageSize*wordSize)); err != nil {
				return fmt.Errorf("read the page map at address %#x: %w", address, err)
			}
		}
		for first := uint64(0); first < pageCount; first++ {
			end := first
			for end < pageCount && hasContent(end) {
				end++
			}
			if start := address + first*c.pageSize; end > first {
				if err := c.copyRange(start, (end-first)*c.pageSize, segment.Offset+start-segment.Start); err != nil {
					return err
				}
			}
			first = end
		}
	}
	return ctx.Err()
}

func (c *pageCopier) copyRange(address, size, offset uint64) error {
	if uint64(len(c.buffer)) < size {
		c.buffer = make([]byte, size)
	}
	// A mapping may extend past the end of its file, where the process cannot read either.
	readSize, _ := c.memory.ReadAt(c.buffer[:size], int64(address))
	_, err := c.core.WriteAt(c.buffer[:readSize], int64(offset))
	return err
}

func appendNote(notes []byte, kind elf.NType, note []byte) []byte {
	for _, field := range []int{len(noteOwner), len(note), int(kind)} {
		notes = byteOrder.AppendUint32(notes, uint32(field))
	}
	for _, field := range [][]byte{[]byte(noteOwner), note} {
		notes = append(notes, field...)
		notes = append(notes, make([]byte, -len(notes)&3)...)
	}
	return notes
}

func (i *Image) encodeNotes() []byte {
	process := make([]byte, processNoteSize)
	byteOrder.PutUint32(process[processPIDOffset:], uint32(i.PID))
	byteOrder.PutUint32(process[processParentOffset:], uint32(i.ParentPID))
	if len(i.Threads) > 0 {
		copy(process[processNameOffset:processArgumentsOffset-1], i.Threads[0].Name)
	}
	copy(process[processArgumentsOffset:processNoteSize-1], strings.Join(i.Argv, " "))
	notes := appendNote(nil, elf.NT_PRPSINFO, process)
	for _, thread := range i.Threads {
		if thread.Registers == nil {
			continue
		}
		status := make([]byte, statusRegistersOffset+len(thread.Registers)+wordSize)
		byteOrder.PutUint32(status[statusTIDOffset:], uint32(thread.TID))
		byteOrder.PutUint16(status[statusSignalOffset:], uint16(i.Signal))
		copy(status[statusRegistersOffset:], thread.Registers)
		notes = appendNote(notes, elf.NT_PRSTATUS, status)
		if thread.FloatRegisters != nil {
			notes = appendNote(notes, elf.NT_FPREGSET, thread.FloatRegisters)
		}
	}
	return appendNote(appendNote(notes, noteAuxiliaryVector, i.AuxiliaryVector), noteFiles, i.encodeFileNote())
}

func (i *Image) encodeFileNote() []byte {
	pageSize := uint64(os.Getpagesize())
	words := []uint64{0, pageSize}
	var paths []byte
	for _, mapping := range i.Mappings {
		if mapping.isFile() {
			words[0]++
			words = append(words, mapping.Start, mapping.End, mapping.Offset/pageSize)
			paths = append(append(paths, mapping.Path...), 0)
		}
	}
	note, _ := binary.Append(nil, byteOrder, words) // A slice of integers always encodes.
	return append(note, paths...)
}
