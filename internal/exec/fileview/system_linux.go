package fileview

import (
	"os"

	"golang.org/x/sys/unix"
)

// hasOpaqueAttribute reports whether directory, which is in an upper layer,
// hides the directories at the same path in the lower layers.
func hasOpaqueAttribute(directory *os.File) bool {
	var value [1]byte
	_, err := unix.Fgetxattr(int(directory.Fd()), "user.overlay.opaque", value[:])
	return err == nil && value[0] == 'y'
}

func createEmptyFile(name string) error {
	return os.NewSyscallError("mknod", unix.Mknod(name, unix.S_IFREG|0o600, 0))
}
