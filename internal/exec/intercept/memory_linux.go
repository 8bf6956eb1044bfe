//go:build amd64 || arm64

package intercept

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strconv"

	"golang.org/x/sys/unix"
)

// memoryReader reads the arguments of calls from their processes.
type memoryReader struct {
	buffer    [unix.PathMax]byte
	longPaths longPathCache
}

// readMemory returns fewer than size bytes if the rest is not mapped. The result is valid until the next read.
func (r *memoryReader) readMemory(tid int, address uint64, size int) ([]byte, error) {
	size, err := unix.ProcessVMReadv(tid, []unix.Iovec{{Base: &r.buffer[0], Len: uint64(size)}},
		[]unix.RemoteIovec{{Base: uintptr(address), Len: size}}, 0)
	return r.buffer[:max(size, 0)], err
}

// readName returns the path argument of c as the caller has passed it. It fails
// with EFAULT for a path that the kernel will refuse too.
func (r *memoryReader) readName(c *call, argument pathArgument) (string, error) {
	// With a null path, utimensat and futimesat apply to their descriptor.
	if argument.pathIndex == noArgument || argument.directoryIndex != noArgument && c.arguments[argument.pathIndex] == 0 {
		return "", nil
	}
	const typicalPathSize = 256
	for _, size := range [...]int{typicalPathSize, len(r.buffer)} {
		content, err := r.readMemory(c.tid, c.arguments[argument.pathIndex], size)
		if err != nil {
			return "", err
		}
		if end := bytes.IndexByte(content, 0); end >= 0 {
			return string(content[:end]), nil
		}
	}
	return "", unix.EFAULT
}

// unpackSocketCall returns the socket call that the socketcall c performs. If its arguments
// are unreadable, which they then are for the kernel too, they are 0.
func (r *memoryReader) unpackSocketCall(c call) call {
	var words [3]uint32
	content, _ := r.readMemory(c.tid, c.arguments[1], binary.Size(words))
	_, _ = binary.Decode(content, binary.NativeEndian, &words)
	c.number, c.isKnown = multiplexedSocketCalls[uint32(c.arguments[0])]
	c.arguments = [6]uint64{uint64(words[0]), uint64(words[1]), uint64(words[2])}
	return c
}

// readDirectoryPath returns the path of a descriptor of thread tid, or of its working directory for AT_FDCWD.
func (r *memoryReader) readDirectoryPath(tid int, descriptor int32) (string, error) {
	link := "/proc/" + strconv.Itoa(tid) + "/cwd"
	if descriptor != unix.AT_FDCWD {
		link = "/proc/" + strconv.Itoa(tid) + "/fd/" + strconv.Itoa(int(descriptor))
	}
	size, err := unix.Readlink(link, r.buffer[:])
	if errors.Is(err, unix.ENAMETOOLONG) {
		return r.longPaths.findPath(tid, link)
	} else if errors.Is(err, unix.EACCES) && descriptor >= 0 {
		err = useDuplicateLink(tid, int(descriptor), func(link string) (err error) {
			size, err = unix.Readlink(link, r.buffer[:])
			return err
		})
	}
	return string(r.buffer[:max(size, 0)]), err
}

// useDuplicateLink calls use with a link in the agent's /proc to the file of a descriptor of thread tid. An agent that is not root may
// trace a process that is not dumpable, but may not enter its directory of descriptors.
func useDuplicateLink(tid, descriptor int, use func(link string) error) error {
	duplicate, err := duplicateDescriptor(tid, descriptor)
	if errors.Is(err, unix.EBADF) {
		return unix.ENOENT // As for its link.
	} else if err != nil {
		return err
	}
	defer unix.Close(duplicate)
	return use("/proc/self/fd/" + strconv.Itoa(duplicate))
}

// readFileType returns the type of the file that thread tid sees at the absolute path.
// resolveFlags are those of openat2. The Handler must already have received path, because the
// overlay would otherwise cache as absent a file that has not been fetched yet.
func readFileType(tid int, path string, resolveFlags uint64) (uint32, error) {
	root, err := unix.Open("/proc/"+strconv.Itoa(tid)+"/root", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, unix.ESRCH
	}
	defer unix.Close(root)
	file, err := unix.Openat2(root, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | resolveFlags})
	if err != nil {
		return 0, err
	}
	defer unix.Close(file)
	var status unix.Stat_t
	err = unix.Fstat(file, &status)
	return status.Mode & unix.S_IFMT, err
}
