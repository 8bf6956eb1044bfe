// Package durablefile writes files so that a crash leaves either the old or the new content.
// When a function returns nil, the content and the name survive a power loss.
package durablefile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// ReplaceFile writes content to path, which must be absent or a regular file.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	return ReplaceFileWith(path, mode, newContentWriter(content))
}

// ReplaceFileWith is ReplaceFile for the content that write produces. If write fails, path does not change.
func ReplaceFileWith(path string, mode fs.FileMode, write func(io.Writer) error) error {
	if err := CheckReplaceable(path); err != nil {
		return err
	}
	return writeFile(path, write, mode, os.Rename)
}

// CheckReplaceable returns an error unless path is absent or a regular file. A rename would remove a link, FIFO or device instead of writing to it.
func CheckReplaceable(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is a link, directory or special file (mode %s); expected a regular file or a new path", path, info.Mode())
	}
	return err
}

func newContentWriter(content []byte) func(io.Writer) error {
	return func(file io.Writer) error {
		_, err := file.Write(content)
		return err
	}
}

// CreateFile writes content to path, and returns an error that wraps fs.ErrExist if that exists.
func CreateFile(path string, content []byte, mode fs.FileMode) error {
	return writeFile(path, newContentWriter(content), mode, os.Link)
}

// writeFile syncs the output of write to a temporary file, which publish gives the name path.
func writeFile(path string, write func(io.Writer) error, mode fs.FileMode, publish func(temporaryPath, path string) error) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, ".allstop-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// SyncDirectory makes the names in the directory at path durable. Windows has no such operation.
func SyncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory is os.MkdirAll, and makes the name of each directory that it creates durable.
func CreateDirectory(path string, mode fs.FileMode) error {
	return createDirectory(path, mode, SyncDirectory)
}

func createDirectory(path string, mode fs.FileMode, syncDirectory func(path string) error) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, mode)
	}
	if err := createDirectory(parent, mode, syncDirectory); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	// A parent that grants write but not read permission cannot be opened for fsync.
	if err := syncDirectory(parent); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}
