package view

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// readStamp treats a path that the agent cannot reach as absent, because no command can reach it either.
func readStamp(name string) fileStamp {
	var status unix.Stat_t
	if unix.Lstat(name, &status) != nil {
		return fileStamp{}
	}
	return fileStamp{status.Dev, status.Ino, status.Mode, status.Size, status.Mtim.Nano(), status.Ctim.Nano()}
}

// openRegularFile does not open a device or FIFO, for which that has effects.
func openRegularFile(name string) (*os.File, error) {
	if !readStamp(name).isRegular() {
		return nil, fmt.Errorf("%s is not a regular file", name)
	}
	return os.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW, 0)
}

func setModificationTime(name string, timeNs int64) error {
	times := []unix.Timespec{unix.NsecToTimespec(timeNs), unix.NsecToTimespec(timeNs)}
	return os.NewSyscallError("utimensat", unix.UtimesNanoAt(unix.AT_FDCWD, name, times, unix.AT_SYMLINK_NOFOLLOW))
}

// hasOpaqueAttribute reports whether a directory of an upper layer has replaced that of the lower ones.
func hasOpaqueAttribute(directory *os.File) bool {
	var value [1]byte
	_, err := unix.Fgetxattr(int(directory.Fd()), "user.overlay.opaque", value[:])
	return err == nil && value[0] == 'y'
}

func createEmptyFile(name string) error {
	return os.NewSyscallError("mknod", unix.Mknod(name, unix.S_IFREG|0o600, 0))
}
