//go:build unix

package transport

import "syscall"

// getMaxTunnelCount leaves half of the file descriptors to sessions, Raft and the disk. A tunnel takes two.
func getMaxTunnelCount() int64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // The resource is valid.
	return int64(limit.Cur / 4)
}
