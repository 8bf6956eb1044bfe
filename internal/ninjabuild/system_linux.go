package ninjabuild

import (
	"os"
	"syscall"
)

// readAvailable reads from a non-blocking file, and returns 0 if it has no data.
func readAvailable(file *os.File, buffer []byte) (count int) {
	if connection, err := file.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { count, _ = syscall.Read(int(descriptor), buffer) })
	}
	return max(count, 0)
}
