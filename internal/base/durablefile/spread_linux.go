package durablefile

import (
	"os"

	"golang.org/x/sys/unix"
)

// SpreadSubdirectories asks ext4 to put each new subdirectory of path, and so its files, in block groups
// of its own. Without a journal, ext4 examines every recently deleted inode of a group for each new file,
// and commands delete files all the time. Other file systems refuse or ignore the hint.
func SpreadSubdirectories(path string) {
	const topDirectoryFlag = 0x20000 // FS_TOPDIR_FL
	directory, err := os.Open(path)
	if err != nil {
		return
	}
	defer directory.Close()
	if flags, err := unix.IoctlGetUint32(int(directory.Fd()), unix.FS_IOC_GETFLAGS); err == nil {
		_ = unix.IoctlSetPointerInt(int(directory.Fd()), unix.FS_IOC_SETFLAGS, int(flags|topDirectoryFlag))
	}
}
