package consensus

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readFileID returns the inode number and creation time of path, which a rename keeps and a copy does not. It returns nil if statx fails.
func readFileID(path string) []byte {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return nil
	}
	return fmt.Appendf(nil, "%d %d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec)
}
