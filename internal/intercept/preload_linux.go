//go:build amd64 || arm64

package intercept

import (
	"errors"
	"os"
	"regexp"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The dynamic linker of glibc loads the libraries that preloadListPath names. For a compiler, the server answers the calls with
// these three paths itself. The library of lookups.c thus needs no file and no variable that other programs would see.
const (
	preloadListPath = "/etc/ld.so.preload"
	libraryPath     = "/allstop/lookups.so"
	tablePath       = "/allstop/lookups"
)

// recordedMarker in the upper half of a directory descriptor, which the kernel ignores, exempts a call from the filter.
const recordedMarker = 0x616c7370

// recordedCalls are those that may have recordedMarker.
var recordedCalls = []uint32{unix.SYS_OPENAT, unix.SYS_NEWFSTATAT, unix.SYS_FACCESSAT}

// getCompilerPattern matches compilers, their drivers and linkers. Others would gain little, and AddressSanitizer refuses any preloaded library.
var getCompilerPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`[/-](cc1(obj)?(plus)?|(gcc|g\+\+|clang)(-\d+)?|ld(\.bfd)?)$`)
})

// getPreloadFiles returns the files that all commands share, by their paths, or nil.
var getPreloadFiles = sync.OnceValue(func() map[string]*os.File {
	if preloadLibrary == nil {
		return nil
	}
	files := map[string]*os.File{}
	for path, content := range map[string][]byte{preloadListPath: []byte(libraryPath + "\n"), libraryPath: preloadLibrary} {
		var err error
		if files[path], err = createMemoryFile(content, len(content), unix.F_SEAL_WRITE); err != nil {
			return nil
		}
	}
	return files
})

// createMemoryFile returns a file of a fixed size that begins with content.
func createMemoryFile(content []byte, size, seals int) (*os.File, error) {
	descriptor, err := unix.MemfdCreate("allstop-lookups", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "memory file")
	_, writeErr := file.Write(content)
	if err = errors.Join(writeErr, file.Truncate(int64(size))); err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, seals|unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func mapSharedMemory(size int) (*os.File, []byte, error) {
	file, err := createMemoryFile(nil, size, 0)
	if err != nil {
		return nil, nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, errors.Join(os.NewSyscallError("mmap", err), file.Close())
	}
	return file, memory, nil
}

func unmapSharedMemory(file *os.File, memory []byte) {
	_ = errors.Join(unix.Munmap(memory), file.Close()) // Both fail only for invalid arguments.
}

// answerPreloadCall replaces the reply to a call with path, if a compiler thereby loads the library or its table.
func (s *server) answerPreloadCall(path string) {
	if path != preloadListPath && path != libraryPath && path != tablePath || getPreloadFiles() == nil {
		return
	}
	program, _ := os.Readlink("/proc/" + strconv.Itoa(int(s.call.tid)) + "/exe")
	if !getCompilerPattern().MatchString(program) {
		return
	}
	switch table := s.handler.OpenLookupTable(program, preloadListPath); {
	case table == nil:
	case s.call.number == accessCall:
		s.reply.flags = 0
	case s.call.number != unix.SYS_OPENAT:
	case path == tablePath:
		s.returnFile(table.file)
	default:
		s.returnFile(getPreloadFiles()[path])
	}
}

// descriptorAddition is struct seccomp_notif_addfd.
type descriptorAddition struct {
	id                      uint64
	_, source, _, openFlags uint32
}

// returnFile makes a new descriptor of file the result of the call. If that fails, the kernel performs the call.
func (s *server) returnFile(file *os.File) {
	connection, _ := file.SyscallConn() // It fails only for nil.
	_ = connection.Control(func(descriptor uintptr) {
		// A duplicate would share its offset with other commands.
		reopened, err := unix.Open("/proc/self/fd/"+strconv.Itoa(int(descriptor)), unix.O_RDWR|unix.O_CLOEXEC, 0)
		if err != nil {
			return
		}
		defer unix.Close(reopened)
		addition := descriptorAddition{id: s.call.id, source: uint32(reopened), openFlags: unix.O_CLOEXEC}
		if added, err := s.controlListener(unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&addition)); err == nil {
			s.reply.value, s.reply.flags = int64(added), 0
		}
	})
}
