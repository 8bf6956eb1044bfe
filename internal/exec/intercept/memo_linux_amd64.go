package intercept

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/backtrace"
)

// Three quarters of GCC's lookups repeat an earlier lookup, or fail at a directory that is known to be absent.
// Reporting them would tell the Handler nothing new. The Server therefore keeps a hash table of the reported
// lookups in the compiler's memory, and patches the compiler's hottest call sites to consult it. On a hit, the
// patched code puts memoMarker into an argument, the filter allows the call without a report, and the kernel
// performs it as usual. The compiler itself records nothing, so if any step fails, its calls are simply
// reported. journal/recording-cost.md has the measurements.

// memoizedPrograms are GCC's compilers. They have one thread, pass valid pointers, and do not examine their own code or mappings.
var memoizedPrograms = []string{"cc1", "cc1plus", "cc1obj", "cc1objplus"}

const (
	// hotCallCount is the number of reports from one call site after which patching that site saves time.
	hotCallCount = 24
	// maxMemoCount bounds the memos of one command, each of which holds an open descriptor.
	maxMemoCount = 32
)

// memo_linux_amd64.s also uses these constants.
const (
	// The table stores each hash in the slot that its low bits select. memoAddress is far from the addresses that Linux assigns.
	memoSlotMask     = 1<<13 - 1
	memoSize         = (memoSlotMask + 1) * 8
	memoAddressBit   = 44
	memoAddress      = 1 << memoAddressBit
	memoProtection   = unix.PROT_READ | unix.PROT_WRITE
	memoMappingFlags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_FIXED_NOREPLACE | unix.MAP_POPULATE
	// memoMarker is in the upper half of an int argument, which the kernel ignores. No pointer has such an upper half.
	memoMarker = 0x5a11570b
	routineEnd = 0x0b0f0b0f0b0f0b0f

	hashMultiplier, hashRotation = 0x61c88647, 29

	mapNumber, openNumber, statusNumber, linkNumber = unix.SYS_MMAP, unix.SYS_OPENAT, unix.SYS_NEWFSTATAT, unix.SYS_READLINK
	workingDirectory                                = unix.AT_FDCWD & (1<<32 - 1)
)

// routines points to the code in memo_linux_amd64.s. Each ends with routineEnd.
var routines struct{ mapTable, lookUpOpen, lookUpStatus, lookUpLink *routine }

type routine [256]byte

func (r *routine) getCode() []byte {
	return r[:bytes.Index(r[:], binary.LittleEndian.AppendUint64(nil, routineEnd))]
}

// memoizedCalls has the routine of each call, and the index of the argument that it marks.
var memoizedCalls = map[uint32]struct {
	routine     *routine
	markedIndex uint32
}{openNumber: {routines.lookUpOpen, 0}, statusNumber: {routines.lookUpStatus, 0}, linkNumber: {routines.lookUpLink, 2}}

// filterMarkedCall returns instructions that allow the call if it has the marker.
func filterMarkedCall(number uint32) []unix.SockFilter {
	description, isMemoized := memoizedCalls[number]
	if !isMemoized {
		return nil
	}
	return append([]unix.SockFilter{loadWord(firstArgumentOffset + 8*description.markedIndex + 4)}, guardBlock(unix.BPF_JEQ, memoMarker, allowCall)...)
}

func mixHash(hash, word uint64) uint64 {
	hash = bits.RotateLeft64((hash^word)*hashMultiplier, -hashRotation)
	return bits.RotateLeft64(hash*hashMultiplier, -hashRotation)
}

func hashName(directory int32, name string) uint64 {
	hash := uint64(uint32(directory))
	for index := range len(name) {
		hash = mixHash(hash, uint64(name[index]))
	}
	return hash
}

// lookupMemos holds the memos of one process tree, oldest first.
type lookupMemos []*lookupMemo

// recordCall must follow the report of absolutePath. name is that path as it appears in the argument of c.
func (l *lookupMemos) recordCall(c *call, effect Effect, name, absolutePath string) {
	index := slices.IndexFunc(*l, func(m *lookupMemo) bool { return m.tid == c.tid })
	switch {
	case effect&Creates != 0 || effect&movesName == movesName:
		// After a new directory or link, a memoized name may resolve to another file.
		l.close()
	case effect&Executes != 0 || callTable[c.number].kind == kindChangeDirectory:
		l.removeMemo(index)
		if effect&Executes != 0 && slices.Contains(memoizedPrograms, path.Base(name)) {
			l.removeMemo(len(*l) - maxMemoCount)
			*l = append(*l, &lookupMemo{tid: c.tid, callCounts: map[uint64]int{}, checkedDirectories: map[string]bool{}})
		}
	case index >= 0 && memoizedCalls[c.number].routine != nil:
		if (*l)[index].recordLookup(c, name, absolutePath) != nil {
			l.removeMemo(index)
		}
	}
}

// removeMemo does nothing if index is negative.
func (l *lookupMemos) removeMemo(index int) {
	if index >= 0 {
		(*l)[index].close()
		*l = slices.Delete(*l, index, index+1)
	}
}

func (l *lookupMemos) close() {
	for len(*l) > 0 {
		l.removeMemo(0)
	}
}

// lookupMemo maintains the table of one compiler.
type lookupMemo struct {
	tid int
	// memory is /proc/TID/mem, or nil before the first patch. The open file never refers to a program
	// that the process executes later, or to a later process with the same pid.
	memory *os.File
	// hasTable is set once the process has mapped the table.
	hasTable bool
	// callCounts maps the return address of a call to the number of its reports.
	callCounts map[uint64]int
	// mappingSite is the return address of the call that maps the table, or 0.
	mappingSite uint64
	// mapping is the memory mapping that contains the last patched call site.
	mapping backtrace.Mapping
	// usedPaddingSize is the total size of the routines that have been copied into the process.
	usedPaddingSize    int
	checkedDirectories map[string]bool
}

// recordLookup runs while the process waits in c. After an error, the memo must be closed.
func (m *lookupMemo) recordLookup(c *call, name, absolutePath string) error {
	if err := m.patchHotCall(c); err != nil || !m.hasTable {
		return err
	}
	argument := callTable[c.number].paths[0]
	directory := c.getDirectory(argument)
	if directory != unix.AT_FDCWD && name != "" {
		return nil // The descriptor may refer to another directory next time.
	}
	if parent, file := path.Split(name); c.number == openNumber && parent != "" && !m.checkedDirectories[parent] {
		m.checkedDirectories[parent] = true
		// Links such as /proc/self resolve differently for the agent, so the check follows none.
		if _, err := readFileType(m.tid, strings.TrimSuffix(absolutePath, file), unix.RESOLVE_NO_SYMLINKS); errors.Is(err, unix.ENOENT) {
			return m.insertHash(hashName(directory, parent))
		}
	}
	var flags uint32
	if argument.adjustEffect != nil {
		flags = uint32(c.arguments[argument.flagsIndex])
	}
	return m.insertHash(mixHash(mixHash(hashName(directory, name), 1<<32|uint64(flags)), uint64(c.number)))
}

func (m *lookupMemo) insertHash(hash uint64) error {
	var content [8]byte
	binary.LittleEndian.PutUint64(content[:], hash)
	_, err := m.memory.WriteAt(content[:], memoAddress+int64(hash&memoSlotMask)*8)
	return err
}

// patchHotCall patches the site of c with its lookup routine once it has made hotCallCount calls. The first such site
// is patched with routines.mapTable first, and gets its lookup routine once the table exists.
func (m *lookupMemo) patchHotCall(c *call) (err error) {
	if m.callCounts[c.returnAddress]++; m.callCounts[c.returnAddress] < hotCallCount {
		return nil
	}
	isFirst := m.memory == nil
	if isFirst {
		if m.memory, err = os.OpenFile("/proc/"+strconv.Itoa(m.tid)+"/mem", os.O_RDWR, 0); err != nil {
			return err
		}
	}
	if !m.hasTable {
		_, err = m.memory.ReadAt(make([]byte, 1), memoAddress)
		if m.hasTable = err == nil; m.hasTable && isFirst {
			m.hasTable = false
			return errors.New("the address of the table is in use")
		}
	}
	switch {
	case m.hasTable:
		m.callCounts[c.returnAddress] = math.MinInt
		_, err = m.patchCall(c, memoizedCalls[c.number].routine)
		return err
	case m.mappingSite == 0:
		isPatched, err := m.patchCall(c, routines.mapTable)
		if isPatched {
			m.mappingSite = c.returnAddress
		} else {
			m.callCounts[c.returnAddress] = math.MinInt
		}
		return err
	}
	return nil
}

const (
	loadNumberOpcode, jumpOpcode = 0xb8, 0xe9
	// jumpSize is also the size of the instruction that loads the number of a call.
	jumpSize, callInstruction = 5, "\x0f\x05"
)

func appendJump(code []byte, codeAddress, target int64) []byte {
	return binary.LittleEndian.AppendUint32(append(code, jumpOpcode), uint32(target-codeAddress-int64(len(code))-jumpSize))
}

// patchCall copies r into the zeros that pad the call site's mapping to a whole page, and
// replaces the instruction before the system call with a jump to that copy. It changes nothing if
// the site has unexpected instructions, or the padding is too small.
func (m *lookupMemo) patchCall(c *call, r *routine) (isPatched bool, err error) {
	callAddress := int64(c.returnAddress) - int64(len(callInstruction))
	loadNumber := binary.LittleEndian.AppendUint32([]byte{loadNumberOpcode}, c.number)
	site := make([]byte, jumpSize+len(callInstruction))
	if _, err := m.memory.ReadAt(site, callAddress-jumpSize); err != nil {
		return false, err
	}
	if string(site) != string(loadNumber)+callInstruction && c.returnAddress != m.mappingSite {
		return false, nil
	}
	if c.returnAddress < m.mapping.Start || c.returnAddress >= m.mapping.End {
		listing, err := os.ReadFile("/proc/" + strconv.Itoa(m.tid) + "/maps")
		mappings := backtrace.ParseMappings(string(listing))
		index := slices.IndexFunc(mappings, func(mapping backtrace.Mapping) bool { return mapping.End > c.returnAddress })
		if index < 0 {
			return false, err
		}
		m.mapping = mappings[index]
	}
	// The last instruction before the padding may end with zeros.
	const guardSize = 16
	code := slices.Concat(r.getCode(), loadNumber)
	padding := make([]byte, guardSize+len(code)+jumpSize)
	codeAddress := int64(m.mapping.End) - int64(m.usedPaddingSize+len(code)+jumpSize)
	if _, err := m.memory.ReadAt(padding, codeAddress-guardSize); err != nil || len(bytes.Trim(padding, "\x00")) > 0 {
		return false, err
	}
	m.usedPaddingSize += len(code) + jumpSize
	if _, err := m.memory.WriteAt(appendJump(code, codeAddress, callAddress), codeAddress); err != nil {
		return false, err
	}
	_, err = m.memory.WriteAt(appendJump(nil, callAddress-jumpSize, codeAddress), callAddress-jumpSize)
	return true, err
}

// close empties the table, so that every later call is reported.
func (m *lookupMemo) close() {
	if m.hasTable {
		_, _ = m.memory.WriteAt(emptyTable[:], memoAddress) // This fails if the program has ended.
	}
	m.memory.Close()
}

var emptyTable [memoSize]byte
