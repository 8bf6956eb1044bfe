package view

import (
	"os"

	"golang.org/x/sys/unix"
)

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
