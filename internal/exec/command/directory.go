package command

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"allstop/internal/base/limits"
	"allstop/internal/base/removal"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
)

// openOutputFile opens the regular file at path, if checkOutput accepts it.
func openOutputFile(d supervisor.Directory, path string, checkOutput func(fs.FileInfo) error) (*os.File, error) {
	// A command may have replaced its working directory with a link.
	if info, err := os.Lstat(d.GetWorkPath()); err != nil || !info.IsDir() {
		return nil, fmt.Errorf("the command removed its working directory: %w", fs.ErrNotExist)
	}
	root, err := os.OpenRoot(d.GetWorkPath())
	if err != nil {
		return nil, err
	}
	defer root.Close()
	// Without O_NONBLOCK, opening a FIFO waits for a writer.
	file, err := root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, syscall.ENOTDIR) {
		err = fs.ErrNotExist
	}
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	switch {
	case err != nil:
	case info.IsDir():
		err = errors.New("it is a directory, expected a regular file")
	case !info.Mode().IsRegular():
		err = fmt.Errorf("mode is %s, expected a regular file", info.Mode())
	case info.Size() > limits.ArtifactSize:
		err = fmt.Errorf("the file has %d bytes, which exceeds the limit of %d for an artifact", info.Size(), int64(limits.ArtifactSize))
	default:
		err = checkOutput(info)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// emptyDirectory removes the content of path, in which dying commands may still create files.
func emptyDirectory(path string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		remove := func() error { return removal.RemoveTree(filepath.Join(path, entry.Name())) }
		if err := kernel.RetryWhile(syscall.ENOTEMPTY, kernel.StaleRemovalTimeout, remove); err != nil {
			return err
		}
	}
	return nil
}
