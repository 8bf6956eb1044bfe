//go:build amd64 || arm64

package intercept

import (
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file serves the tracer of a command. Its exported methods must be called on the tracer's thread, while tid is stopped.

// PrepareStoppedCall reads the call at which tid has a PTRACE_EVENT_SECCOMP stop. Any goroutine may then call report,
// and the thread must stay stopped until that returns. With Config.Statuses or Config.UnifiesDevices, CompleteStoppedCall must follow.
func (s *Server) PrepareStoppedCall(tid int) (report func() error) {
	c, err := readStoppedCall(tid)
	return func() error {
		var answer *reply
		if err == nil {
			answer, err = s.handleCall(c)
		}
		if answer != nil {
			s.pendingReplies.addReply(&c, answer)
		}
		return err
	}
}

// CompleteStoppedCall keeps the kernel from performing the call of PrepareStoppedCall if the agent has done so.
func (s *Server) CompleteStoppedCall(tid int) {
	if c, err := readStoppedCall(tid); err == nil {
		if answer := s.pendingReplies.takeReply(&c); answer != nil {
			skipCall(tid, answer.writeContent(tid))
		}
	}
}

func readStoppedCall(tid int) (call, error) {
	// This is struct ptrace_syscall_info.
	var info struct {
		_, architecture  uint32
		returnAddress, _ uint64
		number           uint64
		arguments        [6]uint64
	}
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GET_SYSCALL_INFO, uintptr(tid), unsafe.Sizeof(info), uintptr(unsafe.Pointer(&info)), 0, 0); errno != 0 {
		return call{}, os.NewSyscallError("ptrace", errno)
	}
	return newCall(tid, info.architecture, uint32(info.number), info.returnAddress, info.arguments), nil
}

// isInterruptible reports whether a signal could have interrupted c even without the filter. That is the case
// only if the kernel has begun to perform c, and c connects a socket, opens a FIFO or waits for a lock.
func (s *Server) isInterruptible(c call) bool {
	var memory memoryReader
	if c.isKnown && c.number == multiplexedSocketCall {
		c = memory.unpackSocketCall(c)
	}
	_, isInTable := callTable[c.number]
	isReported := isInTable || s.config.Test != nil || s.answersStatusCall(&c) || s.config.UnifiesDevices && isCheckedWithStatuses(c.number)
	// The filter has not reported these calls.
	if !c.isKnown || !isReported || c.number == unix.SYS_IOCTL || c.number == unix.SYS_SENDTO && c.arguments[4] == 0 {
		return true
	}
	if s.config.ReportsOnlyWrites && !c.mayAllocate() || c.mayWaitForLock() {
		return true
	}
	lastCall := s.blockingCalls.getLastCall(c.tid)
	if lastCall.number != c.number || lastCall.arguments != [2]uint64(c.arguments[:]) {
		return false
	}
	if description := callTable[c.number]; description.kind == kindOpen {
		if name, _ := memory.readName(&c, description.paths[0]); name != lastCall.name {
			return false
		}
		fileType, _ := readFileType(c.tid, lastCall.path, 0)
		return fileType == unix.S_IFIFO
	}
	return c.number == unix.SYS_CONNECT
}

// blockingCalls holds, for each thread, the last reported call of a kind that may block in the kernel.
type blockingCalls struct {
	mutex     sync.Mutex
	lastCalls map[int]reportedCall
}

type reportedCall struct {
	number    uint32
	arguments [2]uint64
	// name is the argument of an open, and path its absolute form.
	name, path string
}

func (b *blockingCalls) recordCall(c *call, name, path string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.lastCalls == nil {
		b.lastCalls = map[int]reportedCall{}
	}
	b.lastCalls[c.tid] = reportedCall{c.number, [2]uint64(c.arguments[:]), name, path}
}

func (b *blockingCalls) getLastCall(tid int) reportedCall {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.lastCalls[tid]
}
