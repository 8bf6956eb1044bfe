package userfiles

import (
	"errors"
	"fmt"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"allstop/internal/base/filestamp"
)

// On a node a command owns every file, and no directory has an ACL. A command for which that makes a difference runs on the client.

// hasAccess asks the kernel, which also knows ACLs, capabilities and the flags of mounts.
func hasAccess(name string, mode uint32) bool { return unix.Access(name, mode) == nil }

func isExecutableByUser(name string) bool { return hasAccess(name, unix.X_OK) }

func isOwnedByUser(status *unix.Stat_t) bool { return int(status.Uid) == os.Geteuid() }

// readOwnerID returns "" if name is absent.
func readOwnerID(name string) string {
	var status unix.Stat_t
	if unix.Stat(name, &status) != nil {
		return ""
	}
	return fmt.Sprint(status.Uid)
}

// isWriteProtected returns pb.FileFact.IsWriteProtected for the file or directory at name.
func isWriteProtected(name string, isDirectory bool) bool {
	var status unix.Stat_t
	return !isDirectory && (unix.Lstat(name, &status) != nil || !isOwnedByUser(&status)) || !hasAccess(name, unix.W_OK)
}

// findWriteRestriction returns why a change of the path name on a node may differ from one on this machine, or "".
func findWriteRestriction(name string) string {
	var status unix.Stat_t
	if unix.Lstat(name, &status) == nil && !isOwnedByUser(&status) {
		return fmt.Sprintf("%q belongs to another user", name)
	}
	if status.Mode&unix.S_IFMT == unix.S_IFREG && filestamp.HasOwnAttributes(name) {
		return fmt.Sprintf("%q has extended attributes, which its replacement would lack", name)
	}
	directory := path.Dir(name)
	err := unix.Access(directory, unix.W_OK|unix.X_OK)
	for isAbsenceError(err) && directory != "/" {
		directory = path.Dir(directory)
		err = unix.Access(directory, unix.W_OK|unix.X_OK)
	}
	// An earlier change of the same command may replace a file with a directory.
	if err != nil && (unix.Stat(directory, &status) != nil || status.Mode&unix.S_IFMT == unix.S_IFDIR) {
		return fmt.Sprintf("you may not write to %q", directory)
	}
	if _, err := unix.Getxattr(directory, "system.posix_acl_default", nil); !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.ENOTSUP) {
		return fmt.Sprintf("%q has a default ACL, which a node does not apply", directory)
	}
	return ""
}
