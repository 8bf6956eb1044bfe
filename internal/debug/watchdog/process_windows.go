package watchdog

import (
	"syscall"

	"golang.org/x/sys/windows"
)

// NewDetachedAttributes keeps the events of the client's console from a child process.
func NewDetachedAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NEW_PROCESS_GROUP | windows.DETACHED_PROCESS}
}

// releaseInheritedFiles does nothing, because a child process gets only the handles that os/exec lists.
func releaseInheritedFiles() {}
