package kernel

import "strings"

// FullDiskCount counts the calls of IsDiskFull that have returned true.
var FullDiskCount int

// IsDiskFull reports whether path is in a data directory of the caller's host, and that host's disk has no free block.
// The files of commands are exempt, because a real node keeps them in a tmpfs.
func IsDiskFull(path string) bool {
	if len(processes) == 0 {
		return false
	}
	host := GetProcess().Host
	isFull := PeekTime().Before(host.DiskFullEndTime) && strings.Contains(path, host.Name+"-run-") && !strings.Contains(path, "/commands/")
	if isFull {
		FullDiskCount++
	}
	return isFull
}
