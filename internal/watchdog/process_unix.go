//go:build unix

package watchdog

import "syscall"

// newDetachedAttributes keeps the signals of the client's terminal and process group from the watchdog.
func newDetachedAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }
