package artifact

import (
	"errors"
	"io/fs"
	"os"

	"allstop/internal/base/sparse"
)

// createFile creates path with the content that write produces, as a sparse file, and deletes it after an error.
// An executable file can be run as soon as createFile returns.
func createFile(path string, executable bool, write contentWriter) error {
	mode, closeFile := os.FileMode(0o644), (*os.File).Close
	if executable {
		mode, closeFile = 0o755, closeExecutable
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	err = write(sparse.NewWriter(file))
	if err == nil {
		err = closeFile(file)
	} else {
		_ = file.Close()
	}
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// removeFile is os.Remove, and succeeds if path does not exist.
func removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
