package command

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"allstop/internal/limits"
	"allstop/internal/removal"
)

// staleRemovalTimeout bounds the wait for the supervisors of an earlier agent to kill their commands.
const staleRemovalTimeout = 5 * time.Second

// The paths that an isolated command sees.
const (
	sandboxPath          = "/allstop"
	sandboxTemporaryPath = "/tmp"
)

// defaultPath is the PATH of a command unless its env sets another.
const defaultPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// commandDirectory is the path of the directory that holds a command's working, home and temporary
// directories. It always belongs to the agent.
type commandDirectory string

func createCommandDirectory(parent string) (commandDirectory, error) {
	path, err := os.MkdirTemp(parent, "")
	if err != nil {
		return "", err
	}
	if err := commandDirectory(path).createChildren(); err != nil {
		return "", errors.Join(err, os.RemoveAll(path))
	}
	return commandDirectory(path), nil
}

func (d commandDirectory) createChildren() error {
	for _, child := range d.listChildren() {
		if err := os.Mkdir(child, 0o755); err != nil {
			return err
		}
	}
	return nil
}

func (d commandDirectory) getWorkPath() string      { return filepath.Join(string(d), "work") }
func (d commandDirectory) getHomePath() string      { return filepath.Join(string(d), "home") }
func (d commandDirectory) getTemporaryPath() string { return filepath.Join(string(d), "tmp") }

func (d commandDirectory) listChildren() []string {
	return []string{d.getWorkPath(), d.getHomePath(), d.getTemporaryPath()}
}

// directoryView holds the paths under which a command sees its directories.
type directoryView struct {
	workPath, homePath, temporaryPath string
}

func (d commandDirectory) getView(isIsolated bool) directoryView {
	if isIsolated {
		d = sandboxPath
		return directoryView{d.getWorkPath(), d.getHomePath(), sandboxTemporaryPath}
	}
	return directoryView{d.getWorkPath(), d.getHomePath(), d.getTemporaryPath()}
}

func (v directoryView) buildEnvironment(env []string) []string {
	environment := slices.Clone(env)
	addDefault := func(prefix, value string) {
		if !slices.ContainsFunc(env, func(entry string) bool { return strings.HasPrefix(entry, prefix) }) {
			environment = append(environment, prefix+value)
		}
	}
	addDefault("PATH=", defaultPath)
	addDefault("HOME=", v.homePath)
	addDefault("TMPDIR=", v.temporaryPath)
	return environment
}

// openOutput opens the regular file at path, if checkOutput accepts it.
func (d commandDirectory) openOutput(path string, checkOutput func(fs.FileInfo) error) (*os.File, error) {
	// A command may have replaced its working directory with a link.
	if info, err := os.Lstat(d.getWorkPath()); err != nil || !info.IsDir() {
		return nil, fmt.Errorf("the command removed its working directory: %w", fs.ErrNotExist)
	}
	root, err := os.OpenRoot(d.getWorkPath())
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
		if err := retryWhile(syscall.ENOTEMPTY, staleRemovalTimeout, remove); err != nil {
			return err
		}
	}
	return nil
}

// retryWhile repeats operation while it fails with transientError, for at most timeout.
func retryWhile(transientError error, timeout time.Duration, operation func() error) error {
	deadline := time.Now().Add(timeout)
	for {
		err := operation()
		if !errors.Is(err, transientError) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(time.Millisecond)
	}
}
