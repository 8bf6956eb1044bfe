//go:build amd64 || arm64

package intercept

import (
	"errors"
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

// selectArguments returns instructions that end with report if the call's
// argument at index is among values, and otherwise allow the call.
func selectArguments(index uint32, report unix.SockFilter, values ...uint32) []unix.SockFilter {
	block := []unix.SockFilter{loadWord(firstArgumentOffset + 8*index)}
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
		return selectArguments(0, report, slices.Sorted(maps.Keys(multiplexedSocketCalls))...)
	case kindSignal:
		return slices.Concat([]unix.SockFilter{loadWord(firstArgumentOffset + 8*getSignalIndex(number))},
			guardBlock(unix.BPF_JGE, firstRealTimeSignal, report), []unix.SockFilter{allowCall})
	case kindTrace:
		return selectArguments(0, report, unix.PTRACE_TRACEME, unix.PTRACE_ATTACH, unix.PTRACE_SEIZE)
	default:
		return append(filterMarkedCall(number), report)
	}
}

// filterScope is the set of calls that a filter reports. Each includes the previous one.
type filterScope int

const (
	// scopeTrace has only ptrace, scopeWrites also the calls that may need space on a file system,
	// scopePaths all of callTable, scopeStatuses also the native fstat and isCheckedWithStatuses, and scopeTest also testChecks and all unknown calls.
	scopeTrace filterScope = iota
	scopeWrites
	scopePaths
	scopeStatuses
	scopeTest
)

// buildFilter returns a filter whose result is action for the calls of scope.
func buildFilter(action uint32, scope filterScope) []unix.SockFilter {
	report := returnAction(action)
	filterArchitecture := func(architecture uint32) []unix.SockFilter {
		unknownResult := [...]unix.SockFilter{scopeTrace: allowCall, scopeWrites: allowCall, scopePaths: refuseCall, scopeStatuses: refuseCall, scopeTest: report}[scope]
		block := append([]unix.SockFilter{loadWord(numberOffset)}, guardBlock(unix.BPF_JGT, lastKnownCall, unknownResult)...)
		var cases []filterCase
		for number := range uint32(lastKnownCall + 1) {
			native, isKnown := translateCall(architecture, number)
			switch _, isInTable := callTable[native]; {
			case !isKnown:
			case scope == scopeTest && testChecks[native] != nil, scope == scopeStatuses && isCheckedWithStatuses(native):
				cases = append(cases, filterCase{number, filterTestCall(native, report)})
			case scope == scopeStatuses && native == unix.SYS_FSTAT && architecture == nativeArchitecture:
				cases = append(cases, filterCase{number, []unix.SockFilter{report}})
			case scope == scopeWrites && isInTable && native != unix.SYS_PTRACE:
				if instructions := filterWrite(native, report); instructions != nil {
					cases = append(cases, filterCase{number, instructions})
				}
			case scope != scopeTrace && isInTable, native == unix.SYS_PTRACE:
				cases = append(cases, filterCase{number, filterCall(native, report)})
			}
		}
		return guardArchitecture(architecture, append(block, buildSearch(cases, report)...))
	}
	filter := slices.Concat(filterArchitecture(nativeArchitecture), filterArchitecture(compatArchitecture))
	if scope <= scopeWrites {
		return append(filter, allowCall)
	}
	return append(filter, report)
}

// translateCall returns the key of a call in callTable or testChecks, and whether it has one.
func translateCall(architecture, number uint32) (native uint32, isKnown bool) {
	if architecture == compatArchitecture {
		if native, isKnown = compatCalls[number]; !isKnown {
			native, isKnown = compatTestCalls[number]
		}
		return native, isKnown
	}
	_, isKnown = callTable[number]
	return number, (isKnown || testChecks[number] != nil) && architecture == nativeArchitecture && number <= lastKnownCall
}

var (
	getListenerFilter       = sync.OnceValue(func() []unix.SockFilter { return buildFilter(unix.SECCOMP_RET_USER_NOTIF, scopePaths) })
	getStatusListenerFilter = sync.OnceValue(func() []unix.SockFilter { return buildFilter(unix.SECCOMP_RET_USER_NOTIF, scopeStatuses) })
	getTestListenerFilter   = sync.OnceValue(func() []unix.SockFilter { return buildFilter(unix.SECCOMP_RET_USER_NOTIF, scopeTest) })
)

// InstallFilter intercepts the system calls of the calling thread, which must have no_new_privs set, and of its
// future children. The calls block until another process passes listener to Server.ServeListener. The kernel
// allows only one listener for a thread. If the thread already has one, listener is nil, and a tracer with
// PTRACE_O_TRACESECCOMP must handle the calls with Server.PrepareStoppedCall.
func InstallFilter() (listener *os.File, err error) {
	return installFilterOfScope(getListenerFilter(), scopePaths)
}

// InstallStatusFilter is InstallFilter for a Server with Config.UnifiesDevices.
func InstallStatusFilter() (listener *os.File, err error) {
	return installFilterOfScope(getStatusListenerFilter(), scopeStatuses)
}

// InstallTestFilter is InstallFilter for a Server with Config.Test.
func InstallTestFilter() (listener *os.File, err error) {
	return installFilterOfScope(getTestListenerFilter(), scopeTest)
}

func installFilterOfScope(listenerFilter []unix.SockFilter, scope filterScope) (listener *os.File, err error) {
	listener, err = installListener(listenerFilter)
	if errors.Is(err, unix.EBUSY) {
		_, err = installFilter(buildFilter(unix.SECCOMP_RET_TRACE, scope), 0)
	}
	return listener, err
}

// InstallTraceFilter intercepts only the ptrace calls that attach a tracer.
// Unlike InstallFilter, it fails if it cannot get a listener.
func InstallTraceFilter() (listener *os.File, err error) {
	return installListener(buildFilter(unix.SECCOMP_RET_USER_NOTIF, scopeTrace))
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
