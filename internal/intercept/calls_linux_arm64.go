package intercept

import "golang.org/x/sys/unix"

const nativeArchitecture = unix.AUDIT_ARCH_AARCH64

const accessCall = unix.SYS_FACCESSAT

// preloadLibrary has not been ported, so every call is intercepted.
var preloadLibrary []byte

var legacyCalls map[uint32]callDescription
