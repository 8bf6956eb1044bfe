// Package backtrace reads stopped processes and core files, writes core files, and unwinds stacks.
//
// It supports 64-bit ELF programs of the host's architecture, on amd64 and arm64. Delve's packages interpret the call
// frame information, and the standard library's the symbols and lines. Nothing here writes to a process.
// journal/native-stacks.md compares this with running eu-stack or GDB.
package backtrace

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"sort"
)

// Keys of the auxiliary vector.
const (
	auxiliaryEntryPoint = 9
	auxiliaryVDSO       = 33
)

const (
	wordSize = 8
	vdsoPath = "[vdso]"
)

var byteOrder = binary.LittleEndian

// Image is the state of one process, without the content of its memory.
type Image struct {
	// PID and ParentPID are as the process sees them.
	PID, ParentPID int
	// ProcessGroupID is 0 unless the kernel has written the core file.
	ProcessGroupID int
	Argv           []string
	// Signal ended the process, and Threads[0] received it. It is 0 for a process that has not crashed.
	Signal  int
	Threads []Thread
	// Mappings are sorted by address.
	Mappings        []Mapping
	AuxiliaryVector []byte
	// Segments locate the memory in a core file, sorted by address. They are nil if the offsets
	// of the memory file are addresses, as in /proc/PID/mem.
	Segments []Segment
}

// Thread is one thread of an Image.
type Thread struct {
	TID  int
	Name string
	// Registers and FloatRegisters are the kernel's register sets NT_PRSTATUS and NT_FPREGSET. Either may be nil.
	Registers, FloatRegisters []byte
	// ExtendedRegisters is the set NT_X86_XSTATE, which has the upper parts of the vector registers, or nil.
	ExtendedRegisters []byte
	// Error explains why Registers is nil or incomplete.
	Error string
}

// Mapping is a range of addresses, which shows the file Path from Offset if Path is absolute.
type Mapping struct {
	Start, End, Offset uint64
	Path               string
	Flags              elf.ProgFlag
	// FileID has the device and the inode of the file. Only ParseMappings sets it.
	FileID string
	// HasOwnContent is set if the content may be neither all zeros nor that of a file which a debugger can open.
	HasOwnContent bool
	// IsShared is set for MAP_SHARED, and IsExcluded if the process or a device forbids dumps of the content.
	IsShared, IsExcluded bool
}

// Segment is a range of addresses that a core file holds from Offset.
type Segment struct {
	Start, End, Offset uint64
}

// findMapping returns nil if address is not mapped.
func (i *Image) findMapping(address uint64) *Mapping {
	index := sort.Search(len(i.Mappings), func(index int) bool { return i.Mappings[index].End > address })
	if index == len(i.Mappings) || i.Mappings[index].Start > address {
		return nil
	}
	return &i.Mappings[index]
}

// isData reports whether address is known to be in memory that cannot be executed.
func (i *Image) isData(address uint64) bool {
	mapping := i.findMapping(address)
	return mapping != nil && mapping.Flags != 0 && mapping.Flags&elf.PF_X == 0
}

// getAuxiliaryValue returns 0 if the vector lacks key.
func (i *Image) getAuxiliaryValue(key uint64) uint64 {
	for entry := i.AuxiliaryVector; len(entry) >= 2*wordSize; entry = entry[2*wordSize:] {
		if byteOrder.Uint64(entry) == key {
			return byteOrder.Uint64(entry[wordSize:])
		}
	}
	return 0
}

// GetExecutable returns the path of the process's program, or "" if it is unknown.
func (i *Image) GetExecutable() string {
	if mapping := i.findMapping(i.getAuxiliaryValue(auxiliaryEntryPoint)); mapping != nil {
		return mapping.Path
	}
	return ""
}

// addressSpace is an io.ReaderAt whose offsets are the addresses of a process.
type addressSpace struct {
	segments []Segment
	file     io.ReaderAt
}

func (s addressSpace) ReadAt(buffer []byte, offset int64) (int, error) {
	if s.segments == nil {
		return s.file.ReadAt(buffer, offset)
	}
	address := uint64(offset)
	index := sort.Search(len(s.segments), func(index int) bool { return s.segments[index].End > address })
	if index == len(s.segments) || s.segments[index].Start > address {
		return 0, fmt.Errorf("the core file lacks address %#x", address)
	}
	segment := s.segments[index]
	return io.NewSectionReader(s.file, int64(segment.Offset), int64(segment.End-segment.Start)).ReadAt(buffer, int64(address-segment.Start))
}

func (s addressSpace) readWord(address uint64) (uint64, error) {
	var word [wordSize]byte
	if _, err := s.ReadAt(word[:], int64(address)); err != nil {
		return 0, fmt.Errorf("cannot read address %#x", address)
	}
	return byteOrder.Uint64(word[:]), nil
}
