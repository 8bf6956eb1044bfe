package filestamp

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// ReadStamp does not follow a final link. It returns the zero Stamp if lstat fails for any reason.
func ReadStamp(path string) Stamp {
	var status syscall.Stat_t
	if syscall.Lstat(path, &status) != nil {
		return Stamp{}
	}
	return convertStatus(&status)
}

// NewStamp returns the stamp in info, which must come from package os.
func NewStamp(info fs.FileInfo) Stamp { return convertStatus(info.Sys().(*syscall.Stat_t)) }

func convertStatus(status *syscall.Stat_t) Stamp {
	return Stamp{status.Dev, status.Ino, status.Mode, status.Size, status.Mtim.Nano(), status.Ctim.Nano()}
}

// CountLinks returns the number of hard links in info, which must come from package os.
func CountLinks(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Nlink) }

// OpenFile opens path for reading. It neither follows a link nor waits for the writer of a FIFO,
// either of which may have replaced a regular file since its stamp was read.
func OpenFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
}

// SetModificationTime sets the modification and access times of path to timeNs. It does not follow a final link.
func SetModificationTime(path string, timeNs int64) error {
	times := []unix.Timespec{unix.NsecToTimespec(timeNs), unix.NsecToTimespec(timeNs)}
	return os.NewSyscallError("utimensat", unix.UtimesNanoAt(unix.AT_FDCWD, path, times, unix.AT_SYMLINK_NOFOLLOW))
}
