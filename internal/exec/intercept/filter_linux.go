//go:build amd64 || arm64

package intercept

import (
	"errors"
	"iter"
	"maps"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Offsets into struct seccomp_data.
const (
	numberOffset        = 0
	architectureOffset  = 4
	firstArgumentOffset = 16
)

func loadWord(offset uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
}

func returnAction(action uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: action}
}

// guardBlock returns instructions that skip block unless comparison holds between the loaded word and operand.
func guardBlock(comparison uint16, operand uint32, block ...unix.SockFilter) []unix.SockFilter {
	return append([]unix.SockFilter{{Code: unix.BPF_JMP | comparison | unix.BPF_K, K: operand, Jf: uint8(len(block))}}, block...)
}

// guardArchitecture is guardBlock for the architecture of the call, and for a block of any length.
func guardArchitecture(architecture uint32, block []unix.SockFilter) []unix.SockFilter {
	return append([]unix.SockFilter{
		loadWord(architectureOffset),
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: architecture, Jt: 1},
		{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(block))},
	}, block...)
}

var (
	allowCall  = returnAction(unix.SECCOMP_RET_ALLOW)
	refuseCall = returnAction(unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS))
)

// selectFirstArguments returns instructions that end with report if the call's
// first argument is among values, and otherwise allow the call.
func selectFirstArguments(report unix.SockFilter, values ...uint32) []unix.SockFilter {
	block := []unix.SockFilter{loadWord(firstArgumentOffset)}
	for _, value := range values {
		block = append(block, guardBlock(unix.BPF_JEQ, value, report)...)
	}
	return append(block, allowCall)
}

// filterCall returns the instructions for a call of callTable.
func filterCall(number uint32, report unix.SockFilter) []unix.SockFilter {
	switch callTable[number].kind {
	case kindRefused:
		return []unix.SockFilter{refuseCall}
	case kindMultiplexedSocket:
		return selectFirstArguments(report, slices.Sorted(maps.Keys(multiplexedSocketCalls))...)
	case kindTrace:
		return selectFirstArguments(report, unix.PTRACE_TRACEME, unix.PTRACE_ATTACH, unix.PTRACE_SEIZE)
	default:
		return append(filterMarkedCall(number), report)
	}
}

// buildFilter returns a filter whose result is action for the calls that a Server handles:
// all of callTable if reportsPaths is set, and otherwise only ptrace.
func buildFilter(action uint32, reportsPaths bool) []unix.SockFilter {
	report := returnAction(action)
	filterArchitecture := func(architecture uint32, numbers iter.Seq[uint32]) []unix.SockFilter {
		block := []unix.SockFilter{loadWord(numberOffset)}
		if reportsPaths {
			block = append(block, guardBlock(unix.BPF_JGT, lastKnownCall, refuseCall)...)
		}
		for _, number := range slices.Sorted(numbers) {
			if native, _ := translateCall(architecture, number); reportsPaths || native == unix.SYS_PTRACE {
				block = append(block, guardBlock(unix.BPF_JEQ, number, filterCall(native, report)...)...)
			}
		}
		return guardArchitecture(architecture, append(block, allowCall))
	}
	filter := slices.Concat(filterArchitecture(nativeArchitecture, maps.Keys(callTable)), filterArchitecture(compatArchitecture, maps.Keys(compatCalls)))
	if reportsPaths {
		return append(filter, report)
	}
	return append(filter, allowCall)
}

// translateCall returns the key of a call in callTable, and whether it has one.
func translateCall(architecture, number uint32) (native uint32, isKnown bool) {
	if architecture == compatArchitecture {
		native, isKnown = compatCalls[number]
		return native, isKnown
	}
	_, isKnown = callTable[number]
	return number, isKnown && architecture == nativeArchitecture
}

var getListenerFilter = sync.OnceValue(func() []unix.SockFilter { return buildFilter(unix.SECCOMP_RET_USER_NOTIF, true) })

// InstallFilter intercepts the system calls of the calling thread, which must have no_new_privs set, and of its
// future children. The calls block until another process passes listener to Server.ServeListener. The kernel
// allows only one listener for a thread. If the thread already has one, listener is nil, and a tracer with
// PTRACE_O_TRACESECCOMP must handle the calls with Server.PrepareStoppedCall.
func InstallFilter() (listener *os.File, err error) {
	listener, err = installListener(getListenerFilter())
	if errors.Is(err, unix.EBUSY) {
		_, err = installFilter(buildFilter(unix.SECCOMP_RET_TRACE, true), 0)
	}
	return listener, err
}

// InstallTraceFilter intercepts only the ptrace calls that attach a tracer.
// Unlike InstallFilter, it fails if it cannot get a listener.
func InstallTraceFilter() (listener *os.File, err error) {
	return installListener(buildFilter(unix.SECCOMP_RET_USER_NOTIF, false))
}

func installListener(instructions []unix.SockFilter) (*os.File, error) {
	descriptor, err := installFilter(instructions, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER)
	if err != nil {
		return nil, err
	}
	return os.NewFile(descriptor, "seccomp listener"), nil
}

func installFilter(instructions []unix.SockFilter, flags uintptr) (descriptor uintptr, err error) {
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	// Without SPEC_ALLOW, kernels before Linux 5.16 slow the process down with speculation mitigations.
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		flags|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, os.NewSyscallError("seccomp", errno)
	}
	return descriptor, nil
}
