package command

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// measureTree counts blocks, because files may be sparse. It skips what it cannot read.
func (p *linuxPlatform) measureTree(path string) (usage DiskUsage) {
	if directory := openDirectoryAt(unix.AT_FDCWD, path); directory != nil {
		measureDirectory(directory, &usage).Close()
	}
	return usage
}

// openDirectoryAt returns nil after an error.
func openDirectoryAt(parent int, name string) *os.File {
	descriptor, err := unix.Openat(parent, name, unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(descriptor), name)
}

// measureDirectory adds the files below directory to usage. It takes ownership of directory and returns an open handle
// of the same directory, or nil if the command has moved a subdirectory during the walk. It keeps only one directory
// open and builds no path, so neither RLIMIT_NOFILE nor PATH_MAX limits the depth.
func measureDirectory(directory *os.File, usage *DiskUsage) *os.File {
	// After an error, the rest of the directory is skipped.
	identity, _ := directory.Stat()
	names, _ := directory.Readdirnames(-1)
	for _, name := range names {
		var status unix.Stat_t
		if unix.Fstatat(int(directory.Fd()), name, &status, unix.AT_SYMLINK_NOFOLLOW) == nil {
			usage.addUsage(DiskUsage{status.Blocks * kernel.BlockSize, 1})
		}
		if status.Mode&unix.S_IFMT != unix.S_IFDIR {
			continue
		}
		child := openDirectoryAt(int(directory.Fd()), name)
		if child == nil {
			continue
		}
		directory.Close()
		if child = measureDirectory(child, usage); child == nil {
			return nil
		}
		directory = openDirectoryAt(int(child.Fd()), "..")
		child.Close()
		if info, _ := directory.Stat(); !os.SameFile(info, identity) {
			directory.Close()
			return nil
		}
	}
	return directory
}

// unlinkedFiles collects the sizes of the files with a link count of 0 on the devices in isCountedDevice.
type unlinkedFiles struct {
	isCountedDevice map[uint64]bool
	sizesByInode    map[uint64]int64
}

func (t *supervisedTree) measureUnlinkedFiles() (usage DiskUsage) {
	files := unlinkedFiles{map[uint64]bool{}, map[uint64]int64{}}
	files.addDevice(string(t.directory))
	threads, _ := kernel.ListDescendantThreads(t.supervisor.process.Process.Pid)
	isListed := map[int]bool{}
	for _, thread := range threads {
		if thread.State == kernel.StateExited || isListed[thread.PID] {
			continue
		}
		if isListed[thread.PID] = true; t.overlay != nil {
			files.addDevice(thread.GetPath() + "root" + t.overlay.GetMountPoint())
		}
		paths, _ := filepath.Glob(thread.GetPath() + "fd/*")
		for _, path := range paths {
			_ = files.addFile(path) // The descriptor may have been closed.
		}
		files.addMappedFiles(thread.TID)
	}
	for _, size := range files.sizesByInode {
		usage.addUsage(DiskUsage{size, 1})
	}
	return usage
}

func (u unlinkedFiles) addDevice(path string) {
	if status := new(unix.Stat_t); unix.Stat(path, status) == nil {
		u.isCountedDevice[status.Dev] = true
	}
}

func (u unlinkedFiles) addFile(path string) error {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	if err == nil && status.Nlink == 0 && u.isCountedDevice[status.Dev] {
		u.sizesByInode[status.Ino] = status.Blocks * kernel.BlockSize
	}
	return err
}

// addMappedFiles needs CAP_SYS_ADMIN for exact sizes. Without that capability, it
// takes the end offset of a file's last mapping as the size.
func (u unlinkedFiles) addMappedFiles(tid int) {
	process, err := procfs.NewProc(tid)
	if err != nil {
		return
	}
	mappings, _ := process.ProcMaps() // A process that has exited has none.
	for _, mapping := range mappings {
		if !strings.HasSuffix(mapping.Pathname, " (deleted)") {
			continue
		}
		err := u.addFile(fmt.Sprintf("/proc/%d/map_files/%x-%x", tid, mapping.StartAddr, mapping.EndAddr))
		if errors.Is(err, fs.ErrPermission) && u.isCountedDevice[mapping.Dev] {
			u.sizesByInode[mapping.Inode] = max(u.sizesByInode[mapping.Inode], mapping.Offset+int64(mapping.EndAddr-mapping.StartAddr))
		}
	}
}
