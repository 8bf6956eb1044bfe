//go:build !linux

package remotemake

// countActiveProcesses returns 0, because no call reaches the pool on this system.
func countActiveProcesses() int { return 0 }
