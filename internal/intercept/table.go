package intercept

import (
	"hash/fnv"
	"os"
	"sync/atomic"
	"unsafe"
)

// The memory of a LookupTable begins with the slots of a hash table with linear probing. A slot has flags in its low bits, and
// above them the offset of two C strings: a path and its target. lookups.c has the same constants.
const (
	tableSize = 2 << 20
	slotCount = 1 << 14
	flagBits  = 3

	maxPathCount = slotCount / 2
	// maxPathSize is PATH_MAX, which counts the final zero.
	maxPathSize = 4096
)

// The agent sets the first flag, and the command the others.
const (
	flagAbsent = 1 << iota
	flagExamined
	flagRead
)

// LookupTable is memory that the agent shares with the compilers of one command. It holds the paths that they
// may examine and read without a report, and in which they record that they have. It is not safe for concurrent use.
//
// The command can write to all of the memory, so the agent reads nothing from it but flags.
type LookupTable struct {
	file   *os.File
	memory []byte
	// usedSize is the offset of the next path in memory.
	usedSize int
	lookups  []Lookup
	// lookupNumbers holds for each slot the index of its lookup plus one, or 0.
	lookupNumbers [slotCount]uint16
}

// Lookup is a path of a LookupTable.
type Lookup struct {
	// Path is as in Handler.HandlePath.
	Path string
	// Target is Path without links. It is empty unless the lookup is expected to succeed.
	Target string
	// IsAbsent makes the lookup fail with ENOENT, without a system call.
	IsAbsent bool
	// PredictionCount is for the caller.
	PredictionCount int
	// Effect is set by RemoveLookups. It is 0 if the command has not used Path through the table.
	Effect Effect

	slotIndex uint32
}

// NewLookupTable returns an empty table, which the caller must close.
func NewLookupTable() (*LookupTable, error) {
	file, memory, err := mapSharedMemory(tableSize)
	if err != nil {
		return nil, err
	}
	return &LookupTable{file: file, memory: memory, usedSize: slotCount * int(unsafe.Sizeof(atomic.Uint32{}))}, nil
}

func (t *LookupTable) getSlots() *[slotCount]atomic.Uint32 {
	return (*[slotCount]atomic.Uint32)(unsafe.Pointer(&t.memory[0]))
}

// AddLookup does nothing if t is full, or has the path of lookup.
func (t *LookupTable) AddLookup(lookup Lookup) {
	end := t.usedSize + len(lookup.Path) + len(lookup.Target) + 2
	if len(t.lookups) == maxPathCount || end > tableSize || max(len(lookup.Path), len(lookup.Target)) >= maxPathSize {
		return
	}
	hash := fnv.New32a()
	hash.Write([]byte(lookup.Path))
	index := hash.Sum32() % slotCount
	for ; t.lookupNumbers[index] != 0; index = (index + 1) % slotCount {
		if t.lookups[t.lookupNumbers[index]-1].Path == lookup.Path {
			return
		}
	}
	lookup.slotIndex = index
	t.lookups = append(t.lookups, lookup)
	t.lookupNumbers[index] = uint16(len(t.lookups))
	slot := uint32(t.usedSize) << flagBits
	if lookup.IsAbsent {
		slot |= flagAbsent
	}
	copy(t.memory[t.usedSize:], lookup.Path)
	copy(t.memory[t.usedSize+len(lookup.Path)+1:], lookup.Target)
	t.usedSize = end
	t.getSlots()[index].Store(slot)
}

// RemoveLookups empties t. A concurrent use of a path is either in the result, or is reported to the Handler.
// No offset is used again, so the command cannot take a later lookup in a slot for an earlier one.
func (t *LookupTable) RemoveLookups() (lookups []Lookup) {
	lookups, t.lookups = t.lookups, nil
	for index := range lookups {
		lookup := &lookups[index]
		t.lookupNumbers[lookup.slotIndex] = 0
		switch slot := t.getSlots()[lookup.slotIndex].Swap(0); {
		case slot&flagRead != 0:
			lookup.Effect = FollowsLink | Reads
		case slot&flagExamined != 0:
			lookup.Effect = FollowsLink
		}
	}
	return lookups
}

// Close must follow RemoveLookups. Processes that have the table keep it, and find it empty.
func (t *LookupTable) Close() { unmapSharedMemory(t.file, t.memory) }
