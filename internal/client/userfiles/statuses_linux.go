package userfiles

import (
	"cmp"

	"golang.org/x/sys/unix"

	"allstop/internal/base/pb"
)

// readStatus returns nil if the path name, which is empty for "/", is absent.
func readStatus(name string) *pb.FileStatus {
	var status unix.Stat_t
	if unix.Lstat(cmp.Or(name, "/"), &status) != nil {
		return nil
	}
	// An overlay shows one link only for a directory that is in several layers.
	var fileSystem unix.Statfs_t
	countsSubdirectories := status.Mode&unix.S_IFMT == unix.S_IFDIR &&
		(status.Nlink > 1 || unix.Statfs(cmp.Or(name, "/"), &fileSystem) == nil && fileSystem.Type == unix.OVERLAYFS_SUPER_MAGIC)
	return &pb.FileStatus{
		Path: name, Device: status.Dev, Inode: status.Ino, LinkCount: uint32(status.Nlink), UserId: status.Uid, GroupId: status.Gid, Mode: status.Mode,
		CountsSubdirectories: countsSubdirectories,
	}
}
