//go:build amd64 || arm64

package intercept

import (
	"fmt"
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

var getFilter = sync.OnceValue(func() []unix.SockFilter {
	allow, notify := returnAction(unix.SECCOMP_RET_ALLOW), returnAction(unix.SECCOMP_RET_USER_NOTIF)
	refuse := returnAction(unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS))
	native := append([]unix.SockFilter{loadWord(numberOffset)}, guardBlock(unix.BPF_JGT, lastKnownCall, refuse)...)
	for _, number := range slices.Sorted(maps.Keys(callTable)) {
		block := []unix.SockFilter{loadWord(firstArgumentOffset)}
		switch callTable[number].kind {
		case kindRefused:
			block = []unix.SockFilter{refuse}
		case kindSocket:
			block = append(slices.Concat(block, guardBlock(unix.BPF_JEQ, unix.AF_INET, notify), guardBlock(unix.BPF_JEQ, unix.AF_INET6, notify)), allow)
		case kindSignalAction:
			block = append(slices.Concat(block, guardBlock(unix.BPF_JEQ, uint32(unix.SIGCHLD), notify)), allow)
		default:
			block = []unix.SockFilter{notify}
		}
		native = append(native, guardBlock(unix.BPF_JEQ, number, block...)...)
	}
	return slices.Concat([]unix.SockFilter{loadWord(architectureOffset)},
		guardBlock(unix.BPF_JEQ, nativeArchitecture, append(native, allow)...), []unix.SockFilter{notify})
})

// InstallFilter intercepts the calls of the calling thread, which needs no_new_privs, and of its future children.
// They block until another process passes listener to ServeListener.
func InstallFilter() (listener *os.File, err error) {
	return installFilter(getFilter())
}

func installFilter(instructions []unix.SockFilter) (listener *os.File, err error) {
	instructions = slices.Concat(traceFilter, instructions)
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	// Without SPEC_ALLOW, kernels before Linux 5.16 slow the process down with speculation mitigations.
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return nil, fmt.Errorf("this node cannot record what a command reads, which needs seccomp user notification: %w", errno)
	}
	return os.NewFile(descriptor, "seccomp listener"), nil
}
