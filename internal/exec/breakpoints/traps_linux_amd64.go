package breakpoints

import (
	"cmp"
	"debug/elf"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"unsafe"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/kernel"
)

// trapOpcode is the instruction int3.
const trapOpcode = 0xcc

var errNoVDSO = errors.New("it has no vDSO, as under Valgrind, and so passes all breakpoints")

// process is the memory of a process between two executions of a program. It inherits no state from its parent: its traps
// follow from its mappings, and updateTraps compares them with what its memory holds.
type process struct {
	pid, threadCount int
	// memory is nil before the first update.
	memory *os.File
	// version is the one to which traps corresponds, unless isOutdated is set.
	version    *version
	isOutdated bool
	isReleased bool
	// awaitedModule is a module whose sites were not known at the last update, or nil.
	awaitedModule *module
	// modules has the files that have been mapped as code.
	modules map[mappedFile]*module
	// traps is indexed by address. It also has the removed ones, which a thread may have executed without having reported that yet.
	traps map[uint64]trap
	// stepAddress is where displaced instructions run: in the last bytes of the vDSO's mapping, which are padding. It is 0 without a vDSO.
	stepAddress, vdsoAddress uint64
	vdsoHeader               [unsafe.Sizeof(elf.Header64{})]byte
	// slots has the results of findSlot for the present traps.
	slots          map[uint64]uint64
	hasLeakChecker bool
	trapSignal     processSignalState
	stop           processStop
	// hasBreakpoint is set if any trap is that of a breakpoint.
	hasBreakpoint bool
	// isStepping is set while one of its threads has a step.
	isStepping bool
}

func (p *process) hasTraps() bool { return p.version != nil && len(p.traps) > 0 && p.stepAddress != 0 }

type trap struct {
	*site
	isInserted bool
}

// updateTraps makes the memory of p, whose thread tid is stopped, correspond to current. It returns false while it waits for the locator.
func (f *Follower) updateTraps(p *process, tid int, current *version) (isUpdated bool) {
	if p.isReleased {
		current = nil
	}
	if !p.isOutdated && p.version == current {
		return true
	}
	if current != nil && p.awaitedModule != nil && p.awaitedModule.isLocating {
		return false
	}
	listing, err := kernel.ReadFile(fmt.Sprintf("/proc/%d/maps", tid))
	if err == nil && p.memory == nil {
		p.memory, err = os.OpenFile(fmt.Sprintf("/proc/%d/mem", tid), os.O_RDWR, 0)
	}
	mappings := backtrace.ParseMappings(string(listing))
	if err == nil && !f.loadModules(p, tid, mappings, current) {
		return false
	}
	if err == nil {
		err = p.writeTraps(mappings, f.modules, current != nil)
	}
	checkWrite(current, err)
	p.version, p.isOutdated = current, false
	return true
}

// loadModules sets p.modules, and reports whether the sites of all of them are those of current.
func (f *Follower) loadModules(p *process, tid int, mappings []backtrace.Mapping, current *version) bool {
	previous := p.modules
	p.modules, p.awaitedModule, p.hasLeakChecker, p.stepAddress = map[mappedFile]*module{}, nil, false, 0
	for _, mapping := range mappings {
		if mapping.Path == "[vdso]" {
			p.stepAddress, p.vdsoAddress = mapping.End-stepBufferSize, mapping.Start
			p.vdsoHeader = p.readVDSOHeader()
		}
		// A program may make its code writable instead of executable for a while.
		key := mappedFile{mapping.FileID, mapping.Path}
		if !path.IsAbs(mapping.Path) || mapping.IsShared || mapping.Flags&elf.PF_X == 0 && previous[key] == nil || p.modules[key] != nil {
			continue
		}
		m := previous[key]
		if m == nil {
			m = f.modules.findModule(tid, key)
		}
		if p.modules[key] = m; current != nil && !f.locateSites(m, tid, key, current) {
			p.awaitedModule = m
		}
		p.hasLeakChecker = p.hasLeakChecker || m.hasLeakChecker
	}
	return p.awaitedModule == nil
}

// writeTraps sets p.traps. It removes all traps from the memory unless isActive is set.
func (p *process) writeTraps(mappings []backtrace.Mapping, modules moduleCache, isActive bool) (err error) {
	if isActive && p.stepAddress == 0 && len(mappings) > 0 {
		isActive, err = false, errNoVDSO
	}
	p.traps, p.slots, p.hasBreakpoint = map[uint64]trap{}, map[uint64]uint64{}, false
	for _, mapping := range mappings {
		m := p.modules[mappedFile{mapping.FileID, mapping.Path}]
		if mayHoldMovedCode(mapping) && (m == nil || len(m.sites) == 0) {
			for address, site := range modules.findMovedSites(p, mapping) {
				err = cmp.Or(err, p.writeTrap(address, site, mapping, isActive))
			}
		}
		if m == nil || mapping.IsShared {
			continue
		}
		for offset, site := range m.sites {
			if offset-mapping.Offset < mapping.End-mapping.Start {
				m.bases[mapping.Start-mapping.Offset] = true
				err = cmp.Or(err, p.writeTrap(mapping.Start+offset-mapping.Offset, site, mapping, isActive))
			}
		}
	}
	return err
}

// writeTrap inserts or removes the trap of site, which is at address in mapping.
func (p *process) writeTrap(address uint64, site *site, mapping backtrace.Mapping, isActive bool) (err error) {
	content, expected := []byte{0}, site.code[0]
	// The process may have been killed, or have changed its code. It may also have mapped the file a second time, as data.
	if _, err := p.memory.ReadAt(content, int64(address)); err != nil || content[0] != trapOpcode && (content[0] != expected || mapping.Flags&elf.PF_X == 0) {
		return nil
	}
	if isActive && (len(site.uses) > 0 || site.isDestination || p.needsHook(site.hook)) {
		expected = trapOpcode
	}
	if content[0] != expected {
		if err = p.writeMemory(address, []byte{expected}); err != nil {
			expected = content[0]
		}
	}
	p.traps[address] = trap{site, expected == trapOpcode}
	p.hasBreakpoint = p.hasBreakpoint || expected == trapOpcode && len(site.uses) > 0
	return err
}

// checkVDSO makes p outdated if it has unmapped or moved its vDSO, as Valgrind does. Other memory can then be at that address.
func (p *process) checkVDSO() {
	if p.hasTraps() && p.readVDSOHeader() != p.vdsoHeader {
		p.isOutdated = true
	}
}

func (p *process) readVDSOHeader() (header [unsafe.Sizeof(elf.Header64{})]byte) {
	_, _ = p.memory.ReadAt(header[:], int64(p.vdsoAddress)) // Unmapped memory gives zeros.
	return header
}

// checkWrite takes the result of a write to the memory of a process. It reports an error to current, and returns false then.
func checkWrite(current *version, err error) (hasSucceeded bool) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ESRCH) {
		current.reportProblem(fmt.Sprint("cannot write to the code of a process: ", err))
	}
	return err == nil
}

// writeMemory also writes to pages that the process can only read. It does nothing once the process has ended.
func (p *process) writeMemory(address uint64, content []byte) error {
	_, err := unix.Pwrite(int(p.memory.Fd()), content, int64(address))
	return err
}
