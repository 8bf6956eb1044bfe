package fileview

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/base/filestamp"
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

// formatExtendedAttributes returns the names and values of the extended attributes of path, or as many as can be read.
func formatExtendedAttributes(path string) string {
	var text strings.Builder
	for _, name := range filestamp.ListAttributeNames(path) {
		buffer := make([]byte, filestamp.MaxAttributeSize)
		size, _ := unix.Lgetxattr(path, name, buffer)
		fmt.Fprintf(&text, "%q=%q ", name, buffer[:max(size, 0)])
	}
	return text.String()
}
