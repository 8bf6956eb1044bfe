package artifact

import (
	"errors"
	"io/fs"
	"os"
	"sync"
)

// createFile creates path with the size bytes that write produces, and deletes it after an error.
// An executable file can be run as soon as createFile returns.
func createFile(path string, size int64, executable bool, write contentWriter) error {
	mode, closeFile := os.FileMode(0o644), (*os.File).Close
	if executable {
		mode, closeFile = 0o755, closeExecutable
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	// A caller that only waits for another's fetch writes nothing, and must occupy no space.
	reserveOnce := sync.OnceFunc(func() { reserveSpace(file, size) })
	err = write(writerFunc(func(content []byte) error {
		reserveOnce()
		_, err := file.Write(content)
		return err
	}))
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
