package intercept

import "golang.org/x/sys/unix"

const nativeArchitecture = unix.AUDIT_ARCH_AARCH64

var legacyCalls map[uint32]callDescription
