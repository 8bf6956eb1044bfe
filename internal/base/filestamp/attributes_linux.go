package filestamp

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// MaxAttributeSize is the kernel's limit on the value of an extended attribute, and on the list of their names.
const MaxAttributeSize = 64 << 10

// ListAttributeNames returns the sorted names of the extended attributes of path. It does not follow a final link.
func ListAttributeNames(path string) []string {
	if size, _ := unix.Llistxattr(path, nil); size <= 0 {
		return nil
	}
	buffer := make([]byte, MaxAttributeSize)
	size, _ := unix.Llistxattr(path, buffer) // After an error, there are none.
	return slices.Sorted(strings.FieldsFuncSeq(string(buffer[:max(size, 0)]), func(character rune) bool { return character == 0 }))
}

// HasOwnAttributes reports whether path has an ACL, capabilities, or an extended attribute that a user has set. The labels
// that a security module or a file system gives to all files do not count.
func HasOwnAttributes(path string) bool {
	return slices.ContainsFunc(ListAttributeNames(path), func(name string) bool {
		return strings.HasPrefix(name, "user.") && !strings.HasPrefix(name, "user.overlay.") || strings.HasPrefix(name, "system.posix_acl_") || name == "security.capability"
	})
}
