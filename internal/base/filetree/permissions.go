package filetree

import (
	"cmp"
	"io/fs"
)

const (
	defaultFilePermissions = 0o644
	// DefaultDirectoryPermissions are also those of an executable.
	DefaultDirectoryPermissions = 0o755
)

// EncodeFilePermissions returns pb.ArtifactRef.Permissions for a file with mode.
func EncodeFilePermissions(mode fs.FileMode) uint32 {
	if mode.Perm() == defaultFilePermissions || mode.Perm() == DefaultDirectoryPermissions {
		return 0
	}
	return uint32(mode.Perm())
}

// GetPermissions returns the permission bits that commands see, which for a nil n are those of a new directory.
// The owner can always read a file and fill a directory, because an agent that is not root has to.
func (n *Node) GetPermissions() fs.FileMode {
	switch {
	case n == nil:
		return DefaultDirectoryPermissions
	case n.File == nil:
		return fs.FileMode(cmp.Or(n.directoryPermissions, DefaultDirectoryPermissions)).Perm() | 0o700
	case n.File.Executable:
		return fs.FileMode(cmp.Or(n.File.Permissions, DefaultDirectoryPermissions)).Perm() | 0o400
	}
	return fs.FileMode(cmp.Or(n.File.Permissions, defaultFilePermissions)).Perm() | 0o400
}
