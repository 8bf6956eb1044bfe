package outputdownload

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"allstop/internal/base/filestamp"
)

// checkExclusiveUse fails if the file at filePath, which has info, belongs to another account or is open in any process.
// A new inode would have another owner, and would not get the later writes of that process.
func checkExclusiveUse(filePath string, info fs.FileInfo) error {
	if !info.Mode().IsRegular() {
		return nil
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() {
		return fmt.Errorf("%s belongs to the user id %d", filePath, owner)
	}
	file, err := filestamp.OpenFile(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	// The kernel grants a write lease only to the sole open file description of an inode.
	descriptor := file.Fd()
	if _, err = unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_WRLCK); errors.Is(err, unix.EAGAIN) {
		return fmt.Errorf("a process on this machine has %s open", filePath)
	} else if err != nil {
		return fmt.Errorf("the file system does not tell whether %s is open: %w", filePath, err)
	}
	_, err = unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_UNLCK)
	return err
}

// isOpenForWriting is also true if the kernel does not tell. It grants a read lease only on a file without writers.
func isOpenForWriting(filePath string) bool {
	file, err := filestamp.OpenFile(filePath)
	if err != nil {
		return true
	}
	defer file.Close()
	descriptor := file.Fd()
	if _, err = unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_RDLCK); err == nil {
		_, err = unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err != nil
}

// renameExclusively fails with fs.ErrExist instead of replacing a file that another process has just created.
func renameExclusively(source, target string) error {
	err := unix.Renameat2(unix.AT_FDCWD, source, unix.AT_FDCWD, target, unix.RENAME_NOREPLACE)
	if errors.Is(err, unix.EINVAL) {
		// NFS lacks the flag.
		return renameIfAbsent(source, target)
	} else if err != nil {
		return &os.LinkError{Op: "rename", Old: source, New: target, Err: err}
	}
	return nil
}
