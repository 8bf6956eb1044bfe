package kernel

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// OpenPath returns a handle that still reaches path after a mount has covered it.
func OpenPath(path string) (*os.File, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// GetHandlePath returns a path that leads to handle within this process.
func GetHandlePath(handle *os.File) string {
	return fmt.Sprint("/proc/self/fd/", handle.Fd())
}

// CloseFiles ignores errors and nil files.
func CloseFiles(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}
