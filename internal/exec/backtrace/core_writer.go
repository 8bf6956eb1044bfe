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

// maxProgramCount is the number of program headers that an ELF header can count.
const maxProgramCount = math.MaxUint16 - 1

// WriteCore writes a sparse core file of a stopped process. The mappings of image must come from smaps. Memory with unknown
// content has no segment, because GDB would read an empty one as zeros. It returns the value of Image.Segments for that file.
func WriteCore(ctx context.Context, core *os.File, image *Image, memory ProcessMemory) ([]Segment, error) {
	// spareCount is the number of segments that mappings may have beyond their first.
	spareCount := maxProgramCount - 1 - len(image.Mappings)
	if spareCount < 0 {
		return nil, fmt.Errorf("the process has %d mappings, and a core file holds %d", len(image.Mappings), maxProgramCount-1)
	}
	headerSize, programSize := binary.Size(elf.Header64{}), binary.Size(elf.Prog64{})
	notes, pageSize := image.encodeNotes(), uint64(os.Getpagesize())
	programs := []elf.Prog64{{Type: uint32(elf.PT_NOTE), Off: uint64(headerSize + maxProgramCount*programSize), Filesz: uint64(len(notes))}}
	var segments []Segment
	size := alignUp(programs[0].Off+programs[0].Filesz, pageSize)
	copier := pageCopier{ProcessMemory: memory, core: core, pageSize: pageSize}
	for _, mapping := range image.Mappings {
		program := elf.Prog64{Type: uint32(elf.PT_LOAD), Flags: uint32(mapping.Flags), Off: size, Vaddr: mapping.Start, Memsz: mapping.End - mapping.Start, Align: pageSize}
		if !mapping.IsExcluded && !mapping.HasOwnContent && !mapping.isFile() {
			programs = append(programs, program)
			continue
		}
		copied, err := copier.copyMapping(ctx, mapping, size)
		if err != nil {
			return nil, err
		}
		for index, segment := range copied[:min(len(copied), 1+spareCount)] {
			program.Off, program.Vaddr, program.Filesz, program.Memsz = segment.Offset, segment.Start, segment.End-segment.Start, segment.End-segment.Start
			programs, segments, spareCount = append(programs, program), append(segments, segment), spareCount-min(index, 1)
		}
		if len(copied) > 0 {
			size += copied[len(copied)-1].End - mapping.Start
		}
	}
	header := elf.Header64{
		Ident: [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_CORE), Machine: uint16(host.machine), Version: uint32(elf.EV_CURRENT),
		Phoff: uint64(headerSize), Ehsize: uint16(headerSize), Phentsize: uint16(programSize), Phnum: uint16(len(programs)),
	}
	output := io.NewOffsetWriter(core, 0)
	for _, part := range []any{header, programs} {
		if err := binary.Write(output, byteOrder, part); err != nil {
			return nil, err
		}
	}
	if _, err := core.WriteAt(notes, int64(programs[0].Off)); err != nil {
		return nil, err
	}
	return segments, core.Truncate(int64(size))
}

func appendNote(notes []byte, kind elf.NType, note []byte) []byte {
	owner := noteOwner
	if kind == NoteExtendedRegisters {
		owner = linuxNoteOwner
	}
	for _, field := range []int{len(owner), len(note), int(kind)} {
		notes = byteOrder.AppendUint32(notes, uint32(field))
	}
	for _, field := range [][]byte{[]byte(owner), note} {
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
		if thread.ExtendedRegisters != nil {
			notes = appendNote(notes, NoteExtendedRegisters, convertToIntelLayout(thread.ExtendedRegisters))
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
