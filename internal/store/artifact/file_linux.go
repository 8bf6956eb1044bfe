package artifact

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// closeExecutable closes file and waits until no process has it open for writing. A child that
// another goroutine forked holds a duplicate of the descriptor until its exec, and running the file
// meanwhile fails with ETXTBSY. Duplicates share a flock, so the lock outlives the last of them.
func closeExecutable(file *os.File) error {
	const pollInterval, timeout = 200 * time.Microsecond, 5 * time.Second
	lockError := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err := file.Close(); err != nil || lockError != nil {
		return err // a file system without flock offers no way to wait
	}
	reader, err := os.Open(file.Name())
	if err != nil {
		return err
	}
	defer reader.Close()
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if !errors.Is(syscall.Flock(int(reader.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
			break
		}
	}
	return nil
}

// requestWriteback starts writing the dirty pages of path, if it exists. It does not wait for them,
// and so leaves any write error for the next fsync to report.
func requestWriteback(path string) {
	if file, err := os.Open(path); err == nil {
		_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
		_ = file.Close()
	}
}
