package tracing

import (
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// This file knows which system calls return a partial count when their thread is woken, and which call transfers the rest.
// journal/interrupted-writes.md lists them.

type transferState int

const (
	// transferEnded means that the call would have had the same result without an interruption.
	transferEnded transferState = iota
	transferShort
	// transferUncertain means that an interruption may have shortened the call, and that no other call can complete it.
	transferUncertain
)

// transferPlan is the next call of a transfer in the state transferShort.
type transferPlan struct {
	state transferState
	call  threadCall
	// size is the result with which call has done all that it was asked for.
	size uint64
	// countAddress, unless 0, is that of the 32-bit count to which the result of call is added, in place of the thread's own result.
	countAddress uint64
	// replacesResult is set if call repeats the whole transfer.
	replacesResult bool
}

var uncertainPlan = transferPlan{state: transferUncertain}

// planRest takes the positive result of c.
func (c threadCall) planRest(count uint64) transferPlan {
	a := c.arguments
	switch number := c.getNativeNumber(); number {
	// The files at which these calls can be interrupted have no offset.
	case unix.SYS_READ, unix.SYS_PREAD64:
		return c.planRead(c.getPlainBuffers(1), count, 0)
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		return c.planWrite(c.getPlainBuffers(1), count, 0)
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return c.planRead(c.readVector(a[1], a[2]), count, c.convertVectorFlags())
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		return c.planWrite(c.readVector(a[1], a[2]), count, c.convertVectorFlags())
	case unix.SYS_RECVFROM:
		return c.planReceive(c.getPlainBuffers(1), count, a[3], false)
	case unix.SYS_SENDTO:
		return c.planWrite(c.getPlainBuffers(1), count, a[3])
	case unix.SYS_RECVMSG:
		buffers, hasControlBuffer := c.readMessage(a[1])
		return c.planReceive(buffers, count, a[2], hasControlBuffer)
	case unix.SYS_SENDMSG:
		// The address and the ancillary data have left with the first bytes.
		buffers, _ := c.readMessage(a[1])
		return c.planWrite(buffers, count, a[2])
	case unix.SYS_SENDMMSG:
		return c.planBatchSend(count)
	case unix.SYS_RECVMMSG:
		return c.planBatchReceive(count)
	case unix.SYS_SENDFILE:
		return c.planCopy(a[1], a[0], 3, count)
	case unix.SYS_COPY_FILE_RANGE:
		return c.planCopy(a[0], a[2], 4, count)
	case unix.SYS_SPLICE:
		// After its first bytes, the call does not wait for its pipe.
		c.arguments[5] |= unix.SPLICE_F_NONBLOCK
		return c.planCopy(a[0], a[2], 4, count)
	case unix.SYS_VMSPLICE:
		// Only the direction from the pipe checks for signals between its pages.
		link, err := os.Lstat(c.getDescriptorPath(a[0]))
		if findUnwrittenBuffer(c.readVector(a[1], a[2]), int(count)).Len > 0 && (err != nil || link.Mode()&unix.S_IWUSR == 0) {
			return uncertainPlan
		}
	case unix.SYS_GETRANDOM:
		c.arguments[0] += count
		return c.planRepetition(1, count)
	case unix.SYS_GETDENTS, unix.SYS_GETDENTS64:
		c.arguments[1], c.arguments[2] = a[1]+count, uint64(uint32(a[2]))
		return c.planRepetition(2, count)
	}
	return transferPlan{}
}

// convertVectorFlags returns the flags of preadv2 or pwritev2 as those of a socket.
func (c threadCall) convertVectorFlags() uint64 {
	if number := c.getNativeNumber(); (number == unix.SYS_PREADV2 || number == unix.SYS_PWRITEV2) && c.arguments[5]&unix.RWF_NOWAIT != 0 {
		return unix.MSG_DONTWAIT
	}
	return 0
}

// planRepetition makes c again, with the argument at sizeIndex reduced by count.
func (c threadCall) planRepetition(sizeIndex int, count uint64) transferPlan {
	size := min(c.arguments[sizeIndex], uint64(maxTransferSize))
	if size <= count {
		return transferPlan{}
	}
	c.arguments[sizeIndex] = size - count
	return transferPlan{state: transferShort, call: c, size: size - count}
}

func (c threadCall) planBuffer(nativeNumber uint64, buffer unix.RemoteIovec, flags uint64) transferPlan {
	if buffer.Len <= 0 {
		return transferPlan{}
	}
	return transferPlan{state: transferShort, call: c.replaceCall(nativeNumber, buffer, flags), size: uint64(buffer.Len)}
}

func (c threadCall) getDescriptorPath(descriptor uint64) string {
	return fmt.Sprintf("/proc/%d/fd/%d", c.tid, int32(descriptor))
}

// readFileStatus returns the type 0 if the descriptor is closed, or hidden from the agent.
func (c threadCall) readFileStatus(descriptor uint64) (fileType uint32, status unix.Stat_t) {
	_ = unix.Stat(c.getDescriptorPath(descriptor), &status)
	return status.Mode & unix.S_IFMT, status
}

// duplicateDescriptor returns the caller's own descriptor for the first argument of c.
func (c threadCall) duplicateDescriptor() (int, error) {
	process, err := unix.PidfdOpen(int(kernel.ParseField(kernel.ReadThreadStatus(c.tid), "Tgid:")), 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(process)
	return unix.PidfdGetfd(process, int(int32(c.arguments[0])), 0)
}

func (c threadCall) planWrite(buffers []unix.RemoteIovec, count, flags uint64) transferPlan {
	rest := findUnwrittenBuffer(buffers, int(count))
	if rest.Len <= 0 || flags&unix.MSG_DONTWAIT != 0 {
		return transferPlan{}
	}
	switch fileType, _ := c.readFileStatus(c.arguments[0]); {
	// With MSG_ZEROCOPY, a second call would cause a second notification.
	case fileType == 0, flags&unix.MSG_ZEROCOPY != 0:
		return uncertainPlan
	case fileType == unix.S_IFSOCK:
		// Unlike a pipe, a socket raises SIGPIPE only for a call that has written nothing.
		return c.planBuffer(unix.SYS_SENDTO, rest, flags&^unix.MSG_FASTOPEN|unix.MSG_NOSIGNAL)
	case fileType == unix.S_IFIFO, fileType == unix.S_IFCHR:
		return c.planBuffer(unix.SYS_WRITE, rest, 0)
	}
	return transferPlan{}
}

// generatorDevices are /dev/zero, /dev/full, /dev/random and /dev/urandom.
var generatorDevices = []uint64{unix.Mkdev(1, 5), unix.Mkdev(1, 7), unix.Mkdev(1, 8), unix.Mkdev(1, 9)}

func (c threadCall) planRead(buffers []unix.RemoteIovec, count, flags uint64) transferPlan {
	rest := findUnwrittenBuffer(buffers, int(count))
	if rest.Len <= 0 {
		return transferPlan{}
	}
	switch fileType, status := c.readFileStatus(c.arguments[0]); {
	case fileType == 0:
		return uncertainPlan
	case fileType == unix.S_IFSOCK:
		return c.planReceive(buffers, count, flags, false)
	case fileType != unix.S_IFCHR:
		return transferPlan{}
	case slices.Contains(generatorDevices, status.Rdev):
		return c.planBuffer(unix.SYS_READ, rest, 0)
	// The master of a pseudoterminal waits for one byte, although it reports the settings of its other end.
	case status.Rdev == unix.Mkdev(5, 2), flags&unix.MSG_DONTWAIT != 0:
		return transferPlan{}
	}
	return c.planTerminalRead(rest, count)
}

// planTerminalRead completes a read that waits for VMIN bytes.
func (c threadCall) planTerminalRead(rest unix.RemoteIovec, count uint64) transferPlan {
	descriptor, err := c.duplicateDescriptor()
	if err != nil {
		return uncertainPlan
	}
	defer unix.Close(descriptor)
	settings, err := unix.IoctlGetTermios(descriptor, unix.TCGETS)
	switch {
	case err == nil && (settings.Lflag&unix.ICANON != 0 || uint64(settings.Cc[unix.VMIN]) <= count):
		return transferPlan{}
	// A second call would have no timeout before its first byte.
	case err != nil, settings.Cc[unix.VTIME] != 0:
		return uncertainPlan
	}
	rest.Len = min(rest.Len, int(settings.Cc[unix.VMIN])-int(count))
	return c.planBuffer(unix.SYS_READ, rest, 0)
}

// readSocketOptions returns false if the agent has no access to the socket of c.
func (c threadCall) readSocketOptions(names ...int) (values map[int]int, isRead bool) {
	descriptor, err := c.duplicateDescriptor()
	if err != nil {
		return nil, false
	}
	defer unix.Close(descriptor)
	values = map[int]int{}
	for _, name := range names {
		if values[name], err = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, name); err != nil {
			return nil, false
		}
	}
	return values, true
}

// planReceive completes a call on a stream that waits for all of its buffers, or for SO_RCVLOWAT bytes.
func (c threadCall) planReceive(buffers []unix.RemoteIovec, count, flags uint64, hasControlBuffer bool) transferPlan {
	rest := findUnwrittenBuffer(buffers, int(count))
	if rest.Len <= 0 || flags&(unix.MSG_DONTWAIT|unix.MSG_OOB|unix.MSG_ERRQUEUE) != 0 {
		return transferPlan{}
	}
	options, isRead := c.readSocketOptions(unix.SO_TYPE, unix.SO_DOMAIN, unix.SO_RCVLOWAT)
	if flags&unix.MSG_WAITALL == 0 {
		rest.Len = min(rest.Len, options[unix.SO_RCVLOWAT]-int(count))
	}
	switch isLocal := options[unix.SO_DOMAIN] == unix.AF_UNIX; {
	case !isRead:
		return uncertainPlan
	// A local socket never waits after it has peeked at some bytes.
	case options[unix.SO_TYPE] != unix.SOCK_STREAM, rest.Len <= 0, isLocal && flags&unix.MSG_PEEK != 0:
		return transferPlan{}
	// The kernel has overwritten the size of the control buffer, and a call without one would discard the descriptors that arrive.
	case isLocal && hasControlBuffer:
		return uncertainPlan
	case flags&unix.MSG_PEEK != 0:
		return transferPlan{state: transferShort, call: c, size: uint64(maxTransferSize), replacesResult: true}
	}
	return c.planBuffer(unix.SYS_RECVFROM, rest, flags&^unix.MSG_CMSG_CLOEXEC|unix.MSG_WAITALL)
}

// locateBatchHeader returns the address of the struct mmsghdr at index.
func (c threadCall) locateBatchHeader(index uint64) uint64 {
	return c.arguments[1] + index*batchHeaderWordCount*c.getWordSize()
}

// planBatchSend first completes the last of count messages, of which a stream can have taken a part.
func (c threadCall) planBatchSend(count uint64) transferPlan {
	flags, lastHeader := c.arguments[3], c.locateBatchHeader(count-1)
	buffers, _ := c.readMessage(lastHeader)
	countAddress := lastHeader + headerWordCount*c.getWordSize()
	if plan := c.planWrite(buffers, uint64(uint32(c.readWords(countAddress, 1)[0])), flags); plan.state != transferEnded || flags&unix.MSG_DONTWAIT != 0 {
		plan.countAddress = countAddress
		return plan
	}
	c.arguments[1], c.arguments[2] = c.locateBatchHeader(count), min(uint64(uint32(c.arguments[2])), maxVectorLength)
	return c.planRepetition(2, count)
}

func (c threadCall) planBatchReceive(count uint64) transferPlan {
	flags, timeoutAddress := c.arguments[3], c.arguments[4]
	if flags&(unix.MSG_DONTWAIT|unix.MSG_WAITFORONE|unix.MSG_ERRQUEUE) != 0 {
		return transferPlan{}
	}
	// Any message of a stream can be the short one, and i386 has two formats for the timeout.
	if options, isRead := c.readSocketOptions(unix.SO_TYPE); !isRead || options[unix.SO_TYPE] == unix.SOCK_STREAM && flags&unix.MSG_WAITALL != 0 || c.isCompat && timeoutAddress != 0 {
		return uncertainPlan
	}
	// The kernel has replaced the timeout by its rest.
	if timeoutAddress != 0 && slices.Max(c.readWords(timeoutAddress, 2)) == 0 {
		return transferPlan{}
	}
	c.arguments[1], c.arguments[2] = c.locateBatchHeader(count), uint64(uint32(c.arguments[2]))
	return c.planRepetition(2, count)
}

// planCopy completes a call between two descriptors. The kernel has advanced its offsets, also those in memory.
func (c threadCall) planCopy(source, target uint64, sizeIndex int, count uint64) transferPlan {
	plan := c.planRepetition(sizeIndex, count)
	sourceType, _ := c.readFileStatus(source)
	targetType, targetStatus := c.readFileStatus(target)
	var sizeLimit unix.Rlimit
	switch {
	case plan.state == transferEnded:
	case targetType == 0, targetType == unix.S_IFIFO && sourceType == unix.S_IFCHR:
		return uncertainPlan
	// A call fills a pipe only once. At the size limit, a second call would raise SIGXFSZ.
	case targetType == unix.S_IFIFO,
		targetType == unix.S_IFREG && unix.Prlimit(c.tid, unix.RLIMIT_FSIZE, nil, &sizeLimit) == nil && uint64(targetStatus.Size) >= sizeLimit.Cur:
		return transferPlan{}
	}
	return plan
}
