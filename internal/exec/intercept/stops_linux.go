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
// and the thread must stay stopped until that returns.
func (s *Server) PrepareStoppedCall(tid int) (report func() error) {
	// This is struct ptrace_syscall_info.
	var info struct {
		_, architecture  uint32
		returnAddress, _ uint64
		number           uint64
		arguments        [6]uint64
	}
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GET_SYSCALL_INFO, uintptr(tid), unsafe.Sizeof(info), uintptr(unsafe.Pointer(&info)), 0, 0); errno != 0 {
		return func() error { return os.NewSyscallError("ptrace", errno) }
	}
	return func() error {
		return s.reportCall(newCall(tid, info.architecture, uint32(info.number), info.returnAddress, info.arguments))
	}
}

// isInterruptible reports whether a signal could have interrupted c without the filter. That is so only if
// the kernel has begun to perform it, and it connects a socket or opens a FIFO.
func (s *Server) isInterruptible(c call) bool {
	var memory memoryReader
	if c.isKnown && c.number == multiplexedSocketCall {
		c = memory.unpackSocketCall(c)
	}
	if !c.isKnown {
		return true
	}
	answer := s.blockingCalls.getAnswer(c.tid)
	if answer.number != c.number || answer.arguments != [2]uint64(c.arguments[:]) {
		return false
	}
	if description := callTable[c.number]; description.kind == kindOpen {
		if name, _ := memory.readName(&c, description.paths[0]); name != answer.name {
			return false
		}
		fileType, _ := readFileType(c.tid, answer.path, 0)
		return fileType == unix.S_IFIFO
	}
	return c.number == unix.SYS_CONNECT
}

// blockingCalls remembers the last reported call of each thread, among those that may block in the kernel.
type blockingCalls struct {
	mutex   sync.Mutex
	answers map[int]answeredCall
}

type answeredCall struct {
	number    uint32
	arguments [2]uint64
	// name is the argument of an open, and path its absolute form.
	name, path string
}

func (b *blockingCalls) recordAnswer(c *call, name, path string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.answers == nil {
		b.answers = map[int]answeredCall{}
	}
	b.answers[c.tid] = answeredCall{c.number, [2]uint64(c.arguments[:]), name, path}
}

func (b *blockingCalls) getAnswer(tid int) answeredCall {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.answers[tid]
}
