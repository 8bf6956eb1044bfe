package backtrace

import (
	"bytes"
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

const (
	maxVDSOSize = 1 << 20
	// maxNameLength bounds the function and the file of a frame.
	maxNameLength = 1024
	// signalFrameName is the name that GDB gives to the frame of the kernel's signal trampoline.
	signalFrameName = "<signal handler called>"
)

// Unwinder parses each executable and library once for all the processes that it is given. It trusts none of them, and frees
// nothing, so it belongs in a short-lived process without privileges. It is not safe for concurrent use.
type Unwinder struct {
	// files has the root of the process that is being unwound. Modules outlive that, and load split units later.
	files debugFiles
	// modules is indexed by the device and inode of a file, and also by its size and build id, which its copies share.
	modules   map[any]*module
	locations map[moduleAddress][]location
	// steppingUnits is indexed by the first entry of a unit.
	steppingUnits map[*dwarf.Entry]*steppingUnit
}

type moduleAddress struct {
	module  *module
	address uint64
}

// NewUnwinder returns an Unwinder with empty caches. openMissingFile returns a file with debug information that the root directory of
// a process lacks, or nil.
func NewUnwinder(openMissingFile func(path string) *os.File) *Unwinder {
	return &Unwinder{files: debugFiles{openMissingFile: openMissingFile}, modules: map[any]*module{}, locations: map[moduleAddress][]location{}, steppingUnits: map[*dwarf.Entry]*steppingUnit{}}
}

// OpenFile opens a regular file as a process with the root directory root would.
func OpenFile(root *os.File, path string) (*os.File, os.FileInfo, error) {
	descriptor, err := unix.Openat2(int(root.Fd()), path, &unix.OpenHow{
		Flags: unix.O_RDONLY | unix.O_NONBLOCK | unix.O_NOCTTY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS,
	})
	if err != nil {
		return nil, nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	file := os.NewFile(uintptr(descriptor), path)
	info, err := file.Stat()
	// The files of /proc have the size 0.
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		file.Close()
		return nil, nil, fmt.Errorf("%s is empty or not a regular file", path)
	}
	return file, info, nil
}

// process is an Image while it is being unwound.
type process struct {
	*Unwinder
	image  *Image
	memory addressSpace
	// modulesByPath holds nil for a file that cannot be loaded.
	modulesByPath map[string]*module
	// replacedPaths has the mapped files that another has replaced.
	replacedPaths []string
}

// UnwindProcess returns the stacks of image, given its memory file and its root directory.
func (u *Unwinder) UnwindProcess(image *Image, memory io.ReaderAt, root *os.File) []*pb.NativeThread {
	u.files.root = root
	p := &process{Unwinder: u, image: image, memory: addressSpace{image.Segments, memory}, modulesByPath: map[string]*module{}}
	threads := make([]*pb.NativeThread, len(image.Threads))
	for index, thread := range image.Threads {
		threads[index] = &pb.NativeThread{Tid: uint32(thread.TID), Name: cleanText(thread.Name)}
		if err := p.unwindThread(thread, threads[index]); !errors.Is(err, errOutermostFrame) {
			threads[index].Error = cleanText(cmp.Or(thread.Error, err.Error()))
		}
		for _, path := range p.replacedPaths {
			if slices.ContainsFunc(threads[index].Frames, func(frame *pb.NativeFrame) bool { return frame.Module == cleanText(path) }) {
				threads[index].Error = cleanText(path + " has been replaced since the process loaded it, so its frames have no names, and some may be missing")
			}
		}
	}
	return threads
}

// cleanText makes text valid for a string field of a message.
func cleanText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxNameLength)], "\uFFFD")
}

// unwindThread appends frames to result, and returns why it has stopped.
func (p *process) unwindThread(thread Thread, result *pb.NativeThread) (err error) {
	// The parsers panic on some malformed files.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the next frame has invalid debug information: %v", cause)
		}
	}()
	registers := decodeRegisters(thread.Registers)
	if registers == nil {
		return errors.New("stacks need a 64-bit process on amd64 or arm64")
	}
	for isInterrupted := true; len(result.Frames) < limits.NativeFrameCount; {
		programCounter := registers[host.programCounter] & host.addressMask
		if !isInterrupted {
			if programCounter == 0 {
				return errOutermostFrame
			}
			programCounter-- // A return address may lie past the function and the line of its call.
		}
		path, position := p.locateAddress(programCounter)
		for _, location := range p.findLocations(position) {
			result.Frames = append(result.Frames, &pb.NativeFrame{
				Function: cleanText(location.function), File: cleanText(location.file), Line: uint32(location.line), Module: cleanText(path), Address: position.address,
			})
		}
		callee := registers
		if registers, isInterrupted, err = p.stepToCaller(callee, position, isInterrupted); err != nil {
			return err
		}
		if isInterrupted {
			last := result.Frames[len(result.Frames)-1]
			last.Function, last.File, last.Line = signalFrameName, "", 0
		}
		if slices.Equal(registers, callee) {
			return errors.New("the last frame is its own caller")
		}
	}
	return fmt.Errorf("only the innermost %d frames are shown", limits.NativeFrameCount)
}

// stepToCaller sets isSignalFrame if a signal has interrupted the caller. isInterrupted is false if the callee is in a call.
func (p *process) stepToCaller(registers []uint64, position moduleAddress, isInterrupted bool) (caller []uint64, isSignalFrame bool, err error) {
	if position.module != nil {
		if entry := position.module.findFrameEntry(position.address); entry != nil {
			caller, err = p.memory.stepWithFrameEntry(registers, entry, position.address)
			return caller, strings.Contains(entry.CIE.Augmentation, "S"), err
		}
	}
	// No instruction has run at an address that is not code, so the registers are still as the call has left them.
	_, readErr := p.memory.readWord(registers[host.programCounter])
	if isInterrupted && (readErr != nil && position.module == nil || p.image.isData(registers[host.programCounter])) {
		caller, err = p.memory.stepFromEntry(registers)
		return caller, false, err
	}
	caller, err = p.memory.stepWithFramePointer(registers)
	return caller, false, err
}

// locateAddress returns the path of the file that is mapped at address. Without a module, position holds the offset
// in that file, and without a file address itself.
func (p *process) locateAddress(address uint64) (path string, position moduleAddress) {
	mapping := p.image.findMapping(address)
	if mapping == nil || !mapping.isFile() && mapping.Path != vdsoPath {
		return "", moduleAddress{address: address}
	}
	m, isKnown := p.modulesByPath[mapping.Path]
	if !isKnown {
		m = p.loadModule(mapping)
		p.modulesByPath[mapping.Path] = m
	}
	offset := address - mapping.Start + mapping.Offset
	if m != nil {
		if address, isLoaded := m.translateOffset(offset); isLoaded {
			return mapping.Path, moduleAddress{m, address}
		}
	}
	return mapping.Path, moduleAddress{address: offset}
}

// isReplaced reports whether the process has other headers or another build id in its memory than file, which is at filePath now.
// Every core file has the first page of an ELF file for that purpose.
func (p *process) isReplaced(file *mappedFile, filePath string) bool {
	index := slices.IndexFunc(p.image.Mappings, func(mapping Mapping) bool { return mapping.Path == filePath && mapping.Offset == 0 })
	if index < 0 {
		return false
	}
	page := make([]byte, min(os.Getpagesize(), len(file.content)))
	if size, _ := p.memory.ReadAt(page, int64(p.image.Mappings[index].Start)); size < len(page) {
		return false
	}
	// The rest of the page can have code with breakpoints, and relocated data.
	ranges := [][2]uint64{{0, uint64(binary.Size(elf.Header64{}))}}
	for _, program := range file.Progs {
		if program.Type == elf.PT_PHDR || program.Type == elf.PT_NOTE {
			ranges = append(ranges, [2]uint64{program.Off, program.Off + program.Filesz})
		}
	}
	return slices.ContainsFunc(ranges, func(bounds [2]uint64) bool {
		start, end := min(bounds[0], uint64(len(page))), min(bounds[1], uint64(len(page)))
		return !bytes.Equal(page[start:end], file.content[start:end])
	})
}

// loadModule returns nil unless mapping shows an ELF file that still exists.
func (p *process) loadModule(mapping *Mapping) *module {
	if mapping.Path == vdsoPath {
		content := make([]byte, min(mapping.End-mapping.Start, maxVDSOSize))
		size, _ := p.memory.ReadAt(content, int64(mapping.Start))
		if file, err := parseFile(content[:size]); err == nil {
			return p.internModule(file, mapping.Path)
		}
		return nil
	}
	file, _, err := OpenFile(p.files.root, mapping.Path)
	if err != nil {
		return nil
	}
	defer file.Close()
	loaded := p.loadFile(file, mapping.Path)
	if loaded != nil && p.isReplaced(loaded.mappedFile, mapping.Path) {
		p.replacedPaths = append(p.replacedPaths, mapping.Path)
		return nil
	}
	return loaded
}

// loadFile returns nil unless file, which may be nil, is an ELF file.
func (p *process) loadFile(file *os.File, filePath string) *module {
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	status := info.Sys().(*syscall.Stat_t)
	key := [2]any{status.Dev, status.Ino}
	if p.modules[key] == nil {
		if mapped, err := mapFile(file); err == nil {
			p.modules[key] = p.internModule(mapped, filePath)
		}
	}
	return p.modules[key]
}

// internModule returns the module of an earlier copy of file, or a new one.
func (p *process) internModule(file *mappedFile, filePath string) *module {
	files := &p.files
	buildID := file.readBuildID()
	if buildID == nil {
		return newModule(file, files.findDebugFile(file, filePath), files)
	}
	key := [2]any{len(file.content), string(buildID)}
	if p.modules[key] == nil {
		p.modules[key] = newModule(file, files.findDebugFile(file, filePath), files)
	}
	return p.modules[key]
}

// findLocations returns at least one location, innermost first.
func (u *Unwinder) findLocations(position moduleAddress) []location {
	if locations, found := u.locations[position]; found {
		return locations
	}
	locations := []location{{}}
	if m := position.module; m != nil {
		if info := m.getDebugInfo(); info != nil {
			locations = info.findLocations(position.address)
		}
		locations[len(locations)-1].function = m.findFunction(position.address)
	}
	u.locations[position] = locations
	return locations
}
