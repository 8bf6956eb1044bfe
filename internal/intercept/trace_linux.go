//go:build amd64 || arm64

package intercept

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// foreignTraceCall is ptrace for 32-bit programs, on both x86 and ARM.
const foreignTraceCall = 26

// traceFilter reports calls of ptrace, and continues with the next instruction for any other.
var traceFilter = slices.Concat(
	[]unix.SockFilter{loadWord(numberOffset)},
	guardBlock(unix.BPF_JEQ, unix.SYS_PTRACE, checkArchitecture(0, 1)...),
	[]unix.SockFilter{loadWord(numberOffset)},
	guardBlock(unix.BPF_JEQ, foreignTraceCall, checkArchitecture(1, 0)...),
)

// checkArchitecture returns instructions that report the call, unless the skip count for its architecture is 1.
func checkArchitecture(nativeSkipCount, foreignSkipCount uint8) []unix.SockFilter {
	return []unix.SockFilter{
		loadWord(architectureOffset),
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: nativeArchitecture, Jt: nativeSkipCount, Jf: foreignSkipCount},
		returnAction(unix.SECCOMP_RET_USER_NOTIF),
	}
}

// InstallTraceFilter is InstallFilter for calls of ptrace alone.
func InstallTraceFilter() (listener *os.File, err error) {
	return installFilter([]unix.SockFilter{returnAction(unix.SECCOMP_RET_ALLOW)})
}

// reportTraceCall returns false unless the call is one of ptrace.
func (s *server) reportTraceCall() bool {
	number := uint32(foreignTraceCall)
	if s.call.architecture == nativeArchitecture {
		number = unix.SYS_PTRACE
	}
	if handler, isTracing := s.handler.(TraceHandler); isTracing && s.call.number == number {
		handler.HandleTraceCall()
	}
	return s.call.number == number
}
