package ninjabuild

import (
	"io/fs"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func getInodeStatus(info fs.FileInfo) (changeTime time.Time, inode uint64) {
	status := info.Sys().(*syscall.Stat_t)
	return time.Unix(status.Ctim.Unix()), status.Ino
}

// touchFile takes the time from the kernel's coarse clock, which also stamps the user's next edit.
func touchFile(path string) error { return unix.Utimes(path, nil) }
