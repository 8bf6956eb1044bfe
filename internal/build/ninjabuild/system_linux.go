package ninjabuild

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func statAt(directory int, name string, followsLinks bool) fileStatus {
	flags := unix.AT_SYMLINK_NOFOLLOW
	if followsLinks {
		flags = 0
	}
	var status unix.Stat_t
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		if err = unix.Fstatat(directory, name, &status, flags); err == nil {
			return convertStatus(&status)
		}
	}
	errno, _ := errors.AsType[unix.Errno](err)
	if errno == unix.ENOENT || errno == unix.ENOTDIR {
		return fileStatus{}
	}
	return fileStatus{errno: uint16(errno)}
}

func convertStatus(status *unix.Stat_t) fileStatus {
	kind := kindOther
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		kind = kindRegular
	case unix.S_IFDIR:
		kind = kindDirectory
	case unix.S_IFLNK:
		kind = kindLink
	}
	// As in Ninja, a file of the time 0 gets the time 1, because 0 stands for a missing one.
	return fileStatus{time: max(status.Mtim.Nano(), 1), changeTime: status.Ctim.Nano(), size: status.Size, device: status.Dev, inode: status.Ino, kind: kind, permissions: uint16(status.Mode & 0o777), hasOtherLinks: status.Nlink > 1}
}

// readBirthTime returns the Unix time in nanoseconds at which name was created, or 0 if that is unknown.
func readBirthTime(directory int, name string) int64 {
	var status unix.Statx_t
	if unix.Statx(directory, name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}

// touchFile sets the times of file to the file system's present, and returns that.
func touchFile(file *os.File) (timeNs int64, err error) {
	var status unix.Stat_t
	_, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, file.Fd(), 0, 0, 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	err = unix.Fstat(int(file.Fd()), &status)
	return status.Mtim.Nano(), err
}

// readAvailable reads from a non-blocking file, and returns 0 if it has no data.
func readAvailable(file *os.File, buffer []byte) (count int) {
	if connection, err := file.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { count, _ = unix.Read(int(descriptor), buffer) })
	}
	return max(count, 0)
}

// describeProcess returns the id and the start time of a process. The id alone is not unique among PID namespaces.
func describeProcess(status procfs.ProcStat) string {
	return fmt.Sprint(status.PID, " ", status.Starttime)
}

// listAncestry describes this process, and then each of its ancestors that /proc shows.
func listAncestry() (descriptions []string) {
	for process, err := procfs.Self(); err == nil; {
		var status procfs.ProcStat
		if status, err = process.Stat(); err == nil {
			descriptions = append(descriptions, describeProcess(status))
			process, err = procfs.NewProc(status.PPID)
		}
	}
	return descriptions
}
