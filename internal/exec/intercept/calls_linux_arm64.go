package intercept

import "golang.org/x/sys/unix"

const (
	nativeArchitecture = unix.AUDIT_ARCH_AARCH64
	// compatArchitecture matches no call, so 32-bit programs are unobservable.
	compatArchitecture = 0
)

var (
	legacyCalls                              map[uint32]callDescription
	compatCalls, compatTestCalls             map[uint32]uint32
	legacyPrivilegedCalls, legacyDeviceCalls []uint32
)

var statusCalls = map[uint32]statusCall{unix.SYS_FSTAT: {1, noArgument}, unix.SYS_NEWFSTATAT: {2, 3}, unix.SYS_STATX: {4, 2}}
