package cli

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"allstop/internal/base/durablefile"
)

// writeOutputFile is os.WriteFile, but a failed write leaves a regular file at path unchanged.
// What a rename cannot replace, such as a device, a FIFO or /dev/stdout, is written in place.
func writeOutputFile(path string, content []byte) error {
	info, err := os.Stat(path)
	isNew, directory := err != nil, filepath.Dir(path)
	if !isNew && (!info.Mode().IsRegular() || directory == "/dev" || directory == "/dev/fd" || directory == "/proc/self/fd") {
		return os.WriteFile(path, content, 0o666)
	}
	// This checks the permission, applies the umask, and creates the target of a dangling link.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	info, statErr := file.Stat()
	targetPath, err := filepath.EvalSymlinks(path)
	if err := errors.Join(statErr, err, file.Close()); err != nil {
		return err
	}
	err = durablefile.ReplaceFileWith(targetPath, info.Mode().Perm(), func(temporaryFile io.Writer) error {
		if _, err := temporaryFile.Write(content); err != nil {
			return err
		}
		return copyOwner(temporaryFile, info)
	})
	// The directory may be read-only, or the file a mount point or another user's.
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EBUSY) {
		err = os.WriteFile(path, content, 0o666)
	}
	if err != nil && isNew {
		return errors.Join(err, os.Remove(targetPath))
	}
	return err
}
