package userfiles

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A write through a shared mapping changes the times of a file only if its page is clean.

// networkFileSystems refuse most leases, whether or not the file has a writer.
var networkFileSystems = []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}

// exposeMappedWrites reports whether each later write to file will change its stamp. Where it cannot ask for writers, it cleans the pages.
func exposeMappedWrites(file *os.File) bool {
	descriptor := file.Fd()
	// The kernel refuses a read lease while any process has the file open or mapped for writing.
	switch _, err := unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_RDLCK); {
	case err == nil:
		_, err = unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_UNLCK)
		return err == nil
	case errors.Is(err, unix.EAGAIN):
		var status unix.Statfs_t
		isRemote := unix.Fstatfs(int(descriptor), &status) == nil && slices.Contains(networkFileSystems, uint32(status.Type))
		return isRemote && unix.Fdatasync(int(descriptor)) == nil
	}
	// Only the owner gets a lease. This call costs nothing for a clean file, such as a system header.
	return unix.SyncFileRange(int(descriptor), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE) == nil
}
