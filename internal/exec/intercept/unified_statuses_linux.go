//go:build amd64 || arm64

package intercept

import (
	"os"
	"path"
	"strconv"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// With Config.UnifiesDevices, the results of the stat family and of getdents describe one file system, whatever the layers of the overlay.

// unifyDevice gives lookup.status the device of the command's root. It returns false if the kernel's own result is right.
func (s *Server) unifyDevice(lookup *pathLookup) (isTranslated bool, err error) {
	if !lookup.isInOverlay() {
		return false, nil
	}
	x := &lookup.status
	name, pathErr := s.readAgentPath(lookup.descriptor) // No listing has an entry whose path is unreadable.
	x.Ino = s.mapStatusInode(x, func() string { return name })
	x.Dev_major, x.Dev_minor = lookup.root.Dev_major, lookup.root.Dev_minor
	if identity := s.config.Identity; identity != nil {
		x.Uid, x.Gid = identity.UserID, identity.GroupID
	}
	if pathErr == nil && s.config.Layers != nil {
		if x.Mode = s.config.Layers.HandleStatusCall(name, x.Mode); lookup.isDirectory() {
			s.restoreDirectoryStatus(lookup, name)
		}
	}
	return true, nil
}

// mapStatusInode is inodeMap.mapInode for a file of the overlay.
func (s *Server) mapStatusInode(status *unix.Statx_t, getPath func() string) uint64 {
	return s.inodes.mapInode(unix.Mkdev(status.Dev_major, status.Dev_minor), status.Ino, status.Mode&unix.S_IFMT == unix.S_IFDIR, getPath)
}

// directoryStatus holds the fields that tar compares before and after it reads the entries of a directory.
type directoryStatus struct {
	changeTime unix.StatxTimestamp
	size       uint64
}

// restoreDirectoryStatus gives a directory that the command has not changed the directoryStatus of its first lookup. The Handler adds
// entries to it, and the kernel copies it to the upper layer for a write at any depth below it.
func (s *Server) restoreDirectoryStatus(lookup *pathLookup, name string) {
	if !s.config.Layers.IsUnchangedDirectory(name) {
		return
	}
	// The lower layer lacks the subdirectories that have not been used. A merged directory has this value too, which means that none are counted.
	lookup.status.Nlink = 1
	if first, exists := s.unchangedDirectories[name]; exists {
		lookup.status.Ctime, lookup.status.Size = first.changeTime, first.size
	} else {
		s.unchangedDirectories[name] = directoryStatus{lookup.status.Ctime, lookup.status.Size}
	}
}

// canUnifyListing reports whether the agent can answer the getdents c. The reply needs a ptrace stop, and 32-bit programs get the kernel's statuses.
func (s *Server) canUnifyListing(c *call) bool {
	if s.config.Layers == nil || c.isCompat || c.number != unix.SYS_GETDENTS64 {
		return false
	}
	_, err := os.Stat("/proc/self/task/" + strconv.FormatInt(kernel.ParseField(kernel.ReadThreadStatus(c.tid), "TracerPid:"), 10))
	return err == nil
}

// unifyEntries gives the entries of the directory of lookup, which is at directoryPath, the inode numbers that unifyDevice will show.
func (s *Server) unifyEntries(lookup *pathLookup, directoryPath string, entries []DirectoryEntry) {
	for index, listed := range entries {
		name, relativeName := path.Join(directoryPath, listed.Name), listed.Name
		if name == directoryPath {
			// ".." must not leave the command's root.
			relativeName = ""
		}
		// The kernel would keep a placeholder that it has looked up.
		var status unix.Statx_t
		if (listed.Name == "." || listed.Name == ".." || s.config.Layers.HasFinalVersion(name)) &&
			readStatus(lookup.descriptor, relativeName, unix.AT_SYMLINK_NOFOLLOW, &status) == nil && status.Mnt_id == lookup.root.Mnt_id {
			entries[index].Inode = s.mapStatusInode(&status, func() string { return name })
		} else {
			entries[index].Inode = s.inodes.reserveInode(name)
		}
	}
}
