package intercept

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel's internal result of an interrupted call determines whether the call is restarted.
const (
	// restartWithFlag is ERESTARTSYS: the call is restarted unless a handler without SA_RESTART runs.
	restartWithFlag = -512
	// restartAlways is ERESTARTNOINTR.
	restartAlways = -513
	// restartWithoutHandler is ERESTARTNOHAND.
	restartWithoutHandler = -514
)

// compatCodeSegment is the selector of 32-bit code.
const compatCodeSegment = 0x23

// UndoInterruption must precede the delivery of a signal to tid. If the signal has interrupted the wait
// for a report, the thread will restart its call after the signal handler, as if the signal had arrived
// just before the call. If isIgnored returns true, a call such as epoll_wait is restarted too, because
// the kernel lets an ignored signal interrupt a traced thread. A call with a pending reply ends instead.
func (s *Server) UndoInterruption(tid int, isIgnored func() bool) {
	var r unix.PtraceRegs
	if !transferRegisters(unix.PTRACE_GETREGS, tid, &r) || int32(r.Orig_rax) < 0 {
		return
	}
	c := newCall(tid, nativeArchitecture, uint32(r.Orig_rax), r.Rip, [6]uint64{r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9})
	if r.Cs == compatCodeSegment {
		c = newCall(tid, compatArchitecture, uint32(r.Orig_rax), r.Rip, [6]uint64{r.Rbx, r.Rcx, r.Rdx, r.Rsi, r.Rdi, r.Rbp})
	}
	result := int64(r.Rax)
	var answer *reply
	if result == restartWithFlag || result == restartAlways {
		answer = s.pendingReplies.takeReply(&c)
	}
	switch {
	case answer != nil:
		result = answer.writeContent(tid)
	case result == restartWithFlag && s.config.Handler != nil && !s.isInterruptible(c):
		result = restartAlways
	case result == -int64(unix.EINTR) && isIgnored():
		result = restartWithoutHandler
	default:
		return
	}
	r.Rax = uint64(result)
	transferRegisters(unix.PTRACE_SETREGS, tid, &r)
}

// transferRegisters takes a request that, unlike PTRACE_GETREGSET, uses the layout of the tracer. It returns false if tid has been killed.
func transferRegisters(request uintptr, tid int, r *unix.PtraceRegs) bool {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, request, uintptr(tid), 0, uintptr(unsafe.Pointer(r)), 0, 0)
	return errno == 0
}

// skipCall ends the call at which tid has a PTRACE_EVENT_SECCOMP stop with result.
func skipCall(tid int, result int64) {
	var r unix.PtraceRegs
	if transferRegisters(unix.PTRACE_GETREGS, tid, &r) {
		r.Orig_rax, r.Rax = ^uint64(0), uint64(result)
		transferRegisters(unix.PTRACE_SETREGS, tid, &r)
	}
}
