//go:build amd64 || arm64

package intercept

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The agent performs a test's calls of the stat family and of getdents itself, so that their results have the values of the
// test's client. journal/values-of-the-client.md has the reasons. With Config.UnifiesDevices, it performs those of other commands too.

// statusCall locates the arguments of a call of the stat family. Its path is as in callTable, and fstat has none.
type statusCall struct{ bufferIndex, flagsIndex int }

// answersStatusCall reports whether c is for answerStatusCall. The agent lacks the layouts of the 32-bit calls other than statx. They move
// a test to its client, and show any other command the kernel's values.
func (s *Server) answersStatusCall(c *call) bool {
	if s.config.Statuses == nil && (!s.config.UnifiesDevices || c.isCompat && c.number != unix.SYS_STATX) {
		return false
	}
	_, isStatusCall := statusCalls[c.number]
	return isStatusCall
}

// answerStatusCall returns nil if the kernel must perform c.
func (s *Server) answerStatusCall(c *call, description statusCall) (*reply, error) {
	const knownFlags = unix.AT_SYMLINK_NOFOLLOW | unix.AT_NO_AUTOMOUNT | unix.AT_EMPTY_PATH | unix.AT_STATX_FORCE_SYNC | unix.AT_STATX_DONT_SYNC
	if c.isCompat && c.number != unix.SYS_STATX {
		return nil, s.reportNeed("it examines a file with a 32-bit call other than statx")
	}
	argument, flags := newDescriptor(0), uint32(unix.AT_EMPTY_PATH)
	if c.number != unix.SYS_FSTAT {
		argument, flags = callTable[c.number].paths[0], 0
	}
	followsLink := argument.effect&FollowsLink != 0
	if description.flagsIndex != noArgument {
		flags = uint32(c.arguments[description.flagsIndex])
		followsLink = flags&unix.AT_SYMLINK_NOFOLLOW == 0
	}
	name, err := s.memory.readName(c, argument)
	if err != nil || name == "" && flags&unix.AT_EMPTY_PATH == 0 || flags&^knownFlags != 0 || isInvalidStatxCall(c, flags) || c.number == unix.SYS_FSTAT && c.getDirectory(argument) < 0 {
		return nil, nil //nolint:nilerr // The kernel refuses these arguments.
	}
	lookup := pathLookup{tid: c.tid, descriptor: -1, overridesModes: s.config.Identity != nil && s.config.Identity.UserID == 0}
	defer lookup.close()
	switch err := lookup.resolveName(c.getDirectory(argument), name, followsLink); {
	case err == nil:
	case errors.Is(err, unix.ENOENT), errors.Is(err, unix.ENOTDIR), errors.Is(err, unix.ELOOP), errors.Is(err, unix.EACCES), errors.Is(err, unix.ENAMETOOLONG), errors.Is(err, unix.ESRCH):
		if errno, _ := errors.AsType[unix.Errno](err); lookup.isInOverlay() {
			return &reply{result: -int64(errno)}, nil
		}
		return nil, nil
	default:
		return nil, s.reportNeed("it examines %q: %w", name, err)
	}
	translate := s.translateTestStatus
	if s.config.Statuses == nil {
		translate = s.unifyDevice
	}
	if isTranslated, err := translate(&lookup); !isTranslated || err != nil {
		return nil, err
	}
	answer := &reply{address: c.arguments[description.bufferIndex], content: getBytes(&lookup.status)}
	if c.number != unix.SYS_STATX {
		answer.content = getBytes(convertStatus(&lookup.status))
	}
	return answer, nil
}

// isInvalidStatxCall reports whether c is a statx with both synchronization flags, or with the reserved bit in its mask.
func isInvalidStatxCall(c *call, flags uint32) bool {
	const maskIndex, syncFlags = 3, unix.AT_STATX_FORCE_SYNC | unix.AT_STATX_DONT_SYNC
	return c.number == unix.SYS_STATX && (flags&syncFlags == syncFlags || c.arguments[maskIndex]&unix.STATX__RESERVED != 0)
}

// translateTestStatus gives lookup.status the values of the test's client. It returns false if the kernel's own result is right.
func (s *Server) translateTestStatus(lookup *pathLookup) (isTranslated bool, err error) {
	path, err := s.readAgentPath(lookup.descriptor)
	if err != nil {
		return false, s.reportNeed("it examines a file whose path is unreadable: %w", err)
	}
	x := &lookup.status
	status := FileStatus{
		Device: unix.Mkdev(x.Dev_major, x.Dev_minor), Inode: x.Ino, LinkCount: x.Nlink, UserID: s.config.Test.UserID, GroupID: s.config.Test.GroupID, Mode: uint32(x.Mode),
	}
	if isTranslated, err := s.config.Statuses.TranslateStatus(lookup.tid, path, lookup.isInOverlay(), &status); !isTranslated || err != nil {
		return false, err
	}
	x.Dev_major, x.Dev_minor, x.Ino, x.Nlink = unix.Major(status.Device), unix.Minor(status.Device), status.Inode, status.LinkCount
	x.Uid, x.Gid, x.Mode = status.UserID, status.GroupID, uint16(status.Mode)
	return true, nil
}

func getBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// setInteger assigns to a field whose type depends on the architecture.
func setInteger[T uint32 | uint64 | int32 | int64](field *T, value uint32) { *field = T(value) }

func convertStatus(x *unix.Statx_t) *unix.Stat_t {
	convertTime := func(t unix.StatxTimestamp) unix.Timespec { return unix.Timespec{Sec: t.Sec, Nsec: int64(t.Nsec)} }
	status := &unix.Stat_t{
		Dev: unix.Mkdev(x.Dev_major, x.Dev_minor), Ino: x.Ino, Mode: uint32(x.Mode), Uid: x.Uid, Gid: x.Gid, Rdev: unix.Mkdev(x.Rdev_major, x.Rdev_minor),
		Size: int64(x.Size), Blocks: int64(x.Blocks), Atim: convertTime(x.Atime), Mtim: convertTime(x.Mtime), Ctim: convertTime(x.Ctime),
	}
	setInteger(&status.Nlink, x.Nlink)
	setInteger(&status.Blksize, x.Blksize)
	return status
}

// readAgentPath returns the path at which a test has the file of the agent's descriptor.
func (s *Server) readAgentPath(descriptor int) (string, error) {
	size, err := unix.Readlink("/proc/self/fd/"+strconv.Itoa(descriptor), s.memory.buffer[:])
	return string(s.memory.buffer[:max(size, 0)]), err
}

// The offsets into struct linux_dirent64.
const entrySizeOffset, entryTypeOffset, entryNameOffset = 16, 18, 19

// answerListingCall returns nil if the kernel must perform the getdents c.
func (s *Server) answerListingCall(c *call) (*reply, error) {
	// A shorter result only takes more calls.
	const maxBufferSize = 64 << 10
	lookup := pathLookup{tid: c.tid, descriptor: -1}
	defer lookup.close()
	if directory := int32(c.arguments[0]); directory < 0 || errors.Is(lookup.resolveName(directory, "", false), unix.ENOENT) || !lookup.isInOverlay() {
		return nil, nil
	} else if c.number != unix.SYS_GETDENTS64 {
		return nil, s.reportNeed("it lists a directory with a call other than getdents64")
	}
	directory, err := duplicateDescriptor(c.tid, int(int32(c.arguments[0])))
	var path string
	if err == nil {
		defer unix.Close(directory)
		path, err = s.readAgentPath(directory)
	}
	if err != nil && s.config.Statuses == nil {
		return nil, nil //nolint:nilerr // Only the inode numbers of the kernel's result differ.
	} else if err != nil {
		return nil, s.reportNeed("it lists a directory that the agent cannot read: %w", err)
	}
	content := make([]byte, min(uint32(c.arguments[2]), maxBufferSize))
	size, err := unix.Getdents(directory, content)
	if errno, isFailure := errors.AsType[unix.Errno](err); isFailure || size == 0 {
		return &reply{result: -int64(errno)}, nil
	}
	var entries []DirectoryEntry
	var offsets []int
	for offset := 0; offset < size; offset += int(binary.NativeEndian.Uint16(content[offset+entrySizeOffset:])) {
		name, _, _ := bytes.Cut(content[offset+entryNameOffset:], []byte{0})
		entries, offsets = append(entries, DirectoryEntry{string(name), binary.NativeEndian.Uint64(content[offset:]), uint32(content[offset+entryTypeOffset]) << 12}), append(offsets, offset)
	}
	if s.config.Statuses == nil {
		s.unifyEntries(&lookup, path, entries)
	} else if err := s.config.Statuses.TranslateEntries(c.tid, path, entries); err != nil {
		return nil, err
	}
	for index, offset := range offsets {
		binary.NativeEndian.PutUint64(content[offset:], entries[index].Inode)
	}
	return &reply{address: c.arguments[1], content: content[:size], result: int64(size), needsStop: true}, nil
}

// duplicateDescriptor returns a descriptor of the agent that shares its position with that of thread tid.
func duplicateDescriptor(tid, descriptor int) (int, error) {
	process, err := unix.PidfdOpen(readProcessIDs(tid)[0], 0)
	if err != nil {
		return 0, os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(process)
	duplicate, err := unix.PidfdGetfd(process, descriptor, 0)
	return duplicate, os.NewSyscallError("pidfd_getfd", err)
}
