//go:build unix

package watchdog

import "syscall"

// NewDetachedAttributes keeps the signals of the client's terminal and process group from a child process.
func NewDetachedAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }
