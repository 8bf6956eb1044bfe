package filestamp

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A write through a shared mapping changes the times of a file only if its page is clean.

// networkFileSystems refuse most leases, whether or not the file has a writer.
var networkFileSystems = []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}

// memoryFileSystems never write a page back, so they map it writable at its first use, and a write changes no time.
var memoryFileSystems = []uint32{unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC}

// HasReliableTimes reports whether a write through a later mapping of the file at path will change its stamp.
func HasReliableTimes(path string) bool {
	var status unix.Statfs_t
	return unix.Statfs(path, &status) == nil && !slices.Contains(memoryFileSystems, uint32(status.Type))
}

// exposeMappedWrites reports whether each later write to file will change its stamp. Where it cannot ask for writers, it cleans the pages.
func exposeMappedWrites(file *os.File) bool {
	descriptor := file.Fd()
	var status unix.Statfs_t
	if unix.Fstatfs(int(descriptor), &status) != nil || slices.Contains(memoryFileSystems, uint32(status.Type)) {
		return false
	}
	// The kernel refuses a read lease while any process has the file open or mapped for writing.
	_, err := unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, err = unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_UNLCK)
		return err == nil
	}
	if errors.Is(err, unix.EAGAIN) && !slices.Contains(networkFileSystems, uint32(status.Type)) {
		return false
	}
	// Only the owner of a regular file gets a lease. A file system that cannot be written has nothing to sync.
	err = unix.Fdatasync(int(descriptor))
	return err == nil || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EROFS)
}
