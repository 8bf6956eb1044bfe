//go:build !linux

package remotemake

import "syscall"

// countActiveProcesses returns 0, because no call reaches the pool on this system.
func countActiveProcesses() int { return 0 }

func newChildAttributes() *syscall.SysProcAttr { return nil }
