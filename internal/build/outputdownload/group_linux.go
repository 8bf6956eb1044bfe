package outputdownload

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"

	"allstop/internal/base/pb"
)

func getGroupID(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Gid) }

// findInheritedGroup returns the group that the kernel gives a new file at filePath, whose parents need not exist yet.
func findInheritedGroup(filePath string) int {
	parent := path.Dir(filePath)
	switch info, err := os.Lstat(parent); {
	case (err != nil || !info.IsDir()) && parent != filePath:
		return findInheritedGroup(parent)
	case err == nil && info.Mode()&fs.ModeSetgid != 0:
		return getGroupID(info)
	}
	return os.Getegid()
}

// setGroup gives a staged file the group of a new file at its path. It fails if the file there, which has present unless that is nil,
// has another group: a write would keep that, and a rename would not.
func (c *stagedChange) setGroup(present fs.FileInfo) error {
	if c.Kind != pb.FileKind_FILE_KIND_REGULAR {
		return nil
	}
	groupID := findInheritedGroup(c.Path)
	if present != nil && present.Mode().IsRegular() && getGroupID(present) != groupID {
		return fmt.Errorf("%s has the group %d, and a new file would have %d", c.Path, getGroupID(present), groupID)
	}
	staged, err := os.Lstat(c.stagingPath)
	if err != nil || getGroupID(staged) == groupID {
		return err
	}
	return os.Lchown(c.stagingPath, -1, groupID)
}

func isOwnFile(filePath string) bool {
	info, err := os.Lstat(filePath)
	return err == nil && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}
