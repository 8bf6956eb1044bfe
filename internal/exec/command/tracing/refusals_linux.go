package tracing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// systemCallSignal is the signal of a stop at the entry or exit of a system call, with PTRACE_O_TRACESYSGOOD.
const systemCallSignal = unix.SIGTRAP | 0x80

// IsSystemCall reports whether the thread is at the entry or the exit of a system call.
func (s Stop) IsSystemCall() bool { return s.Status.StopSignal() == systemCallSignal }

// systemCall is struct ptrace_syscall_info. At an exit, numberOrResult is the result, and arguments has no meaning.
type systemCall struct {
	operation      uint8
	architecture   uint32
	_, _           uint64
	numberOrResult int64
	arguments      [6]uint64
}

// RefusalDetector finds the stops at which the kernel has refused a fork, or a write for lack of space. The kernel
// reports the latter in three ways: with an error, with a short count, and with SIGBUS for a store to a mapped file.
// Its methods must run on the tracer's thread.
type RefusalDetector struct {
	// entries holds the call that each thread is in.
	entries map[int]systemCall
	// IsOwnThreadLimit reports whether a limit of the command, and not one of the node, explains that tid could not fork.
	IsOwnThreadLimit func(tid int) bool
	// LauncherTID has the RLIMIT_SIGPENDING with which the command has started.
	LauncherTID int
}

// IsInCall reports whether the last stop of tid at a system call was at its entry.
func (d *RefusalDetector) IsInCall(tid int) bool {
	_, isInCall := d.entries[tid]
	return isInCall
}

// ForgetThread follows the exit of tid.
func (d *RefusalDetector) ForgetThread(tid int) { delete(d.entries, tid) }

// FindRefusal returns nil unless stop shows a refusal. It needs every stop, and checks the calls at which a thread stops.
func (d *RefusalDetector) FindRefusal(stop Stop) error {
	if stop.GetEvent() == 0 && stop.Status.StopSignal() == unix.SIGBUS && isRefusedStore(stop.TID) {
		return fmt.Errorf("a store of the command to a mapped file failed: %w", unix.ENOSPC)
	}
	if d.hasLostSignalDetails(stop) {
		return errSignalQueueFull
	}
	var call systemCall
	if !stop.IsSystemCall() && stop.GetEvent() != unix.PTRACE_EVENT_SECCOMP || !readTraceData(unix.PTRACE_GET_SYSCALL_INFO, stop.TID, &call) {
		return nil
	}
	if call.operation != unix.PTRACE_SYSCALL_INFO_EXIT {
		if d.entries == nil {
			d.entries = map[int]systemCall{}
		}
		d.entries[stop.TID] = call
		return nil
	}
	entry, result := d.entries[stop.TID], call.numberOrResult
	delete(d.entries, stop.TID)
	switch errno := unix.Errno(-result); {
	case slices.Contains(nonStorageCallsByABI[entry.architecture], entry.numberOrResult) && errno != unix.EAGAIN:
	case errno == unix.EDQUOT, errno == unix.ENFILE, errno == unix.ENOSPC && !entry.writesToDevice(stop.TID):
		return fmt.Errorf("a system call of the command failed: %w", errno)
	case errno == unix.EAGAIN && slices.Contains(forkCallsByABI[entry.architecture], entry.numberOrResult) && !d.IsOwnThreadLimit(stop.TID):
		return fmt.Errorf("the command could not create a process or thread: %w", errno)
	case errno == unix.EMFILE && slices.Contains(inotifyCallsByABI[entry.architecture], entry.numberOrResult) && hasFreeDescriptor(stop.TID):
		return fmt.Errorf("the node's account has reached its limit on inotify instances: %w", errno)
	case slices.Contains(signalCallsByABI[entry.architecture], entry.numberOrResult) && d.isSignalRefused(stop.TID, errno):
		return errSignalQueueFull
	case result > 0 && entry.isShortWrite(stop.TID, int(result)):
		return fmt.Errorf("a write of the command ended after %d bytes: %w", result, unix.ENOSPC)
	}
	return nil
}

// readTraceData returns false if the thread has been killed.
func readTraceData[T any](request, tid int, data *T) bool {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), unsafe.Sizeof(*data), uintptr(unsafe.Pointer(data)), 0, 0)
	return errno == 0
}

// writeCalls lists the calls of one ABI whose first argument is the descriptor that they write to.
type writeCalls struct {
	// The third argument of a plain call is its size, and that of a vector call the length of its struct iovec array.
	plain, vector, sendfile []int64
	wordSize                uint64
}

var (
	nativeWriteCalls = writeCalls{[]int64{unix.SYS_WRITE, unix.SYS_PWRITE64}, []int64{unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2}, []int64{unix.SYS_SENDFILE}, 8}
	writeCallsByABI  = map[uint32]writeCalls{
		unix.AUDIT_ARCH_X86_64:  nativeWriteCalls,
		unix.AUDIT_ARCH_AARCH64: nativeWriteCalls,
		unix.AUDIT_ARCH_I386:    {[]int64{4, 181}, []int64{146, 334, 379}, []int64{187, 239}, 4},
		unix.AUDIT_ARCH_ARM:     {[]int64{4, 181}, []int64{146, 362, 393}, []int64{187, 239}, 4},
	}
)

// forkCallsByABI lists clone3, clone, and fork and vfork where they exist.
var forkCallsByABI = map[uint32][]int64{
	unix.AUDIT_ARCH_X86_64: {435, 56, 57, 58}, unix.AUDIT_ARCH_AARCH64: {435, 220},
	unix.AUDIT_ARCH_I386: {435, 120, 2, 190}, unix.AUDIT_ARCH_ARM: {435, 120, 2, 190},
}

// inotifyCallsByABI lists inotify_init1, and inotify_init where it exists.
var inotifyCallsByABI = map[uint32][]int64{
	unix.AUDIT_ARCH_X86_64: {294, 253}, unix.AUDIT_ARCH_AARCH64: {26}, unix.AUDIT_ARCH_I386: {332, 291}, unix.AUDIT_ARCH_ARM: {360, 316},
}

// hasFreeDescriptor is false if the RLIMIT_NOFILE of tid explains an EMFILE.
func hasFreeDescriptor(tid int) bool {
	process, _ := procfs.NewProc(tid)
	limits, _ := process.Limits() // A thread that has been killed needs no descriptor.
	descriptors, _ := process.FileDescriptors()
	return uint64(len(slices.DeleteFunc(descriptors, func(descriptor uintptr) bool { return uint64(descriptor) >= limits.OpenFiles }))) < limits.OpenFiles
}

// nonStorageCallsByABI lists the calls whose ENOSPC is no shortage, and recurs in every run. The result of sigreturn is any
// register of the interrupted code. For the others, the processor or the host's configuration has no protection key, debug register or
// namespace, or a map of the command is full. Node.js calls pkey_alloc at each start. Any call that is not listed counts as refused.
var nonStorageCallsByABI = map[uint32][]int64{
	// rt_sigreturn, pkey_alloc, ptrace, perf_event_open, bpf, unshare, clone, clone3, and sigreturn where it exists.
	unix.AUDIT_ARCH_X86_64:  {15, 330, 101, 298, 321, 272, 56, 435},
	unix.AUDIT_ARCH_AARCH64: {139, 289, 117, 241, 280, 97, 220, 435},
	unix.AUDIT_ARCH_I386:    {173, 381, 26, 336, 357, 310, 120, 435, 119},
	unix.AUDIT_ARCH_ARM:     {173, 395, 26, 364, 386, 337, 120, 435, 119},
}

func (c *systemCall) getTargetPath(tid int) string {
	return fmt.Sprintf("/proc/%d/fd/%d", tid, int32(c.arguments[0]))
}

// writesToDevice is true for a write to /dev/full, which fails on every node.
func (c *systemCall) writesToDevice(tid int) bool {
	calls := writeCallsByABI[c.architecture]
	info, err := os.Stat(c.getTargetPath(tid))
	return err == nil && info.Mode()&os.ModeDevice != 0 && slices.Contains(slices.Concat(calls.plain, calls.vector, calls.sendfile), c.numberOrResult)
}

// listBuffers returns the memory that c has asked to write. It returns nil unless c is a write, which must have succeeded.
func (c *systemCall) listBuffers(tid int) (buffers []unix.RemoteIovec) {
	calls := writeCallsByABI[c.architecture]
	if slices.Contains(calls.plain, c.numberOrResult) {
		return []unix.RemoteIovec{{Base: uintptr(c.arguments[1]), Len: int(c.arguments[2])}}
	} else if !slices.Contains(calls.vector, c.numberOrResult) {
		return nil
	}
	// The call has succeeded, so it has between 1 and IOV_MAX elements.
	vector := make([]byte, uint64(uint32(c.arguments[2]))*2*calls.wordSize)
	_, _ = readMemory(tid, uintptr(c.arguments[1]), vector) // The thread may have been killed.
	for element := range slices.Chunk(vector, int(2*calls.wordSize)) {
		var base, length [8]byte
		copy(base[:], element[:calls.wordSize])
		copy(length[:], element[calls.wordSize:])
		buffers = append(buffers, unix.RemoteIovec{Base: uintptr(binary.LittleEndian.Uint64(base[:])), Len: int(binary.LittleEndian.Uint64(length[:]))})
	}
	return buffers
}

// maxTransferSize is the kernel's MAX_RW_COUNT.
var maxTransferSize = 1<<31 - os.Getpagesize()

// findUnwrittenBuffer returns the rest of the first buffer that a write of writtenSize bytes has not completed. Its Len is 0 if there is none.
func findUnwrittenBuffer(buffers []unix.RemoteIovec, writtenSize int) unix.RemoteIovec {
	offset := writtenSize
	for _, buffer := range buffers {
		if offset < buffer.Len {
			return unix.RemoteIovec{Base: buffer.Base + uintptr(offset), Len: min(buffer.Len-offset, maxTransferSize-writtenSize)}
		}
		offset -= buffer.Len
	}
	return unix.RemoteIovec{}
}

func readMemory(tid int, address uintptr, content []byte) (size int, err error) {
	local := unix.Iovec{Base: &content[0]}
	local.SetLen(len(content))
	return unix.ProcessVMReadv(tid, []unix.Iovec{local}, []unix.RemoteIovec{{Base: address, Len: len(content)}}, 0)
}

// isUnreadable reports whether the first page of buffer is known to have an invalid address, at which the kernel ends a write.
func isUnreadable(tid int, buffer unix.RemoteIovec) bool {
	content := make([]byte, min(buffer.Len, os.Getpagesize()))
	size, err := readMemory(tid, buffer.Base, content)
	return errors.Is(err, unix.EFAULT) || err == nil && size < len(content)
}

// isShortWrite reports whether c has written only writtenSize bytes to a file system with blocks, although no limit of the process demands that.
func (c *systemCall) isShortWrite(tid int, writtenSize int) bool {
	rest := findUnwrittenBuffer(c.listBuffers(tid), writtenSize)
	if rest.Len == 0 {
		return false
	}
	var file unix.Stat_t
	var fileSystem unix.Statfs_t
	var sizeLimit unix.Rlimit
	path := c.getTargetPath(tid)
	return unix.Stat(path, &file) == nil && file.Mode&unix.S_IFMT == unix.S_IFREG && unix.Statfs(path, &fileSystem) == nil && fileSystem.Blocks > 0 &&
		(unix.Prlimit(tid, unix.RLIMIT_FSIZE, nil, &sizeLimit) != nil || uint64(file.Size) < sizeLimit.Cur) && !isUnreadable(tid, rest)
}

// isRefusedStore reports whether the pending SIGBUS of tid is for a shared and writable
// mapping of a file, and not known to be beyond the end of that file.
func isRefusedStore(tid int) bool {
	const addressErrorCode = 2 // BUS_ADRERR
	// This is siginfo_t.
	var signal struct {
		_, _, code int32
		address    uintptr
		_          [104]byte
	}
	process, err := procfs.NewProc(tid)
	if err != nil || !readTraceData(unix.PTRACE_GETSIGINFO, tid, &signal) || signal.code != addressErrorCode {
		return false
	}
	mappings, _ := process.ProcMaps() // Without the mapping, the store counts as refused.
	for _, mapping := range mappings {
		if mapping.StartAddr <= signal.address && signal.address < mapping.EndAddr {
			info, err := os.Stat(fmt.Sprintf("/proc/%d/root%s", tid, mapping.Pathname))
			return mapping.Perms.Shared && mapping.Perms.Write && (err != nil || mapping.Offset+int64(signal.address-mapping.StartAddr) < info.Size())
		}
	}
	return true
}
