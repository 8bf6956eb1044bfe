package identity

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"
)

// The layout of the attribute system.posix_acl_access, from linux/posix_acl_xattr.h.
const (
	aclHeaderSize, aclEntrySize   = 4, 8
	aclOwningGroup, aclNamedGroup = 0x04, 0x08
)

// isGroupExcludedByACL reports whether the file has an access control list that gives no group any access. The group
// bits of its mode then show only the list's mask, as for the credentials that systemd gives a service.
func isGroupExcludedByACL(path string) bool {
	list := make([]byte, 4096)
	size, err := unix.Getxattr(path, "system.posix_acl_access", list)
	if err != nil || size < aclHeaderSize {
		return false
	}
	for entry := range slices.Chunk(list[aclHeaderSize:size], aclEntrySize) {
		if tag := binary.LittleEndian.Uint16(entry); (tag == aclOwningGroup || tag == aclNamedGroup) && binary.LittleEndian.Uint16(entry[2:]) != 0 {
			return false
		}
	}
	return true
}
