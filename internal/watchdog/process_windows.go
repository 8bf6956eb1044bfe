package watchdog

import (
	"syscall"

	"golang.org/x/sys/windows"
)

// newDetachedAttributes keeps the events of the client's console from the watchdog.
func newDetachedAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NEW_PROCESS_GROUP | windows.DETACHED_PROCESS}
}
