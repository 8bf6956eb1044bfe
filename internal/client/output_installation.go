package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// outputEntry is a downloaded file, link or directory. Both paths are relative to the output directory.
type outputEntry struct {
	source, destination string
	isDirectory         bool
}

// outputInstallation moves outputs to their destinations, and records how to undo each step. Other processes
// may write to the same directories, so it finds conflicts from paths, and undoes only what is still its own.
type outputInstallation struct {
	root *os.Root
	// rootPath has no links. stagingPath is relative to it.
	rootPath, stagingPath string
	undoSteps             []func() error
	// realDirectories maps each prepared directory to its absolute path without links.
	realDirectories map[string]string
	// realFiles holds the absolute path of each file, without links in its directory.
	realFiles map[string]bool
}

// installOutputs installs all of entries or none. With an error it returns the destination that has failed.
func installOutputs(root *os.Root, stagingPath string, entries []outputEntry) (failedPath string, err error) {
	i := &outputInstallation{root: root, stagingPath: stagingPath, realDirectories: map[string]string{}, realFiles: map[string]bool{}}
	if i.rootPath, err = filepath.EvalSymlinks(root.Name()); err == nil {
		i.rootPath, err = filepath.Abs(i.rootPath)
	}
	if err == nil {
		i.rootPath, err = filepath.EvalSymlinks(i.rootPath) // The working directory may have links too.
	}
	if err != nil {
		return ".", err
	}
	for _, phase := range []func(outputEntry) error{i.prepareEntry, i.checkEntry, i.replaceFile} {
		for _, entry := range entries {
			if err := phase(entry); err != nil {
				for _, undo := range slices.Backward(i.undoSteps) {
					err = errors.Join(err, undo())
				}
				return entry.destination, err
			}
		}
	}
	return "", nil
}

// createDirectory is Root.MkdirAll.
func (i *outputInstallation) createDirectory(path string) error {
	if _, err := i.root.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == "." {
		return err
	}
	if err := i.createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	err := i.root.Mkdir(path, 0o777)
	if err == nil {
		i.undoSteps = append(i.undoSteps, func() error { return i.root.Remove(path) })
	} else if errors.Is(err, fs.ErrExist) {
		if _, err = i.root.Stat(path); errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("a link without a target has the path %q; remove it", path)
		}
	}
	return err
}

// prepareDirectory creates directory, and moves an empty file there, which proves that a download can follow. It returns its real path.
func (i *outputInstallation) prepareDirectory(directory string) (realPath string, err error) {
	if realPath = i.realDirectories[directory]; realPath != "" {
		return realPath, nil
	}
	if err := i.createDirectory(directory); err != nil {
		return "", err
	}
	stagedProbe, probe := filepath.Join(i.stagingPath, "probe"), filepath.Join(directory, i.stagingPath+"-probe")
	if err := i.root.WriteFile(stagedProbe, nil, 0o600); err != nil {
		return "", err
	}
	if err := i.root.Rename(stagedProbe, probe); err != nil {
		return "", err
	}
	if err := i.root.Remove(probe); err != nil {
		return "", err
	}
	realPath, err = filepath.EvalSymlinks(filepath.Join(i.rootPath, directory))
	i.realDirectories[directory] = realPath
	return realPath, err
}

// prepareEntry creates the directory of entry, and replaces nothing.
func (i *outputInstallation) prepareEntry(entry outputEntry) error {
	if entry.isDirectory {
		return i.createDirectory(entry.destination)
	}
	realDirectory, err := i.prepareDirectory(filepath.Dir(entry.destination))
	realPath := filepath.Join(realDirectory, filepath.Base(entry.destination))
	if err == nil && i.realFiles[realPath] {
		return errors.New("through a link, another output names the same file")
	}
	i.realFiles[realPath] = true
	return err
}

// checkEntry fails if the file of entry would replace a directory that another output has created, or a link that leads to one.
func (i *outputInstallation) checkEntry(entry outputEntry) error {
	if err := checkReplacement(i.root, entry.destination, entry.isDirectory); err != nil || entry.isDirectory {
		return err
	}
	// The destination is no directory, so only a link has one as its target.
	if info, err := i.root.Stat(entry.destination); err != nil || !info.IsDir() {
		return nil
	}
	target, err := filepath.EvalSymlinks(filepath.Join(i.rootPath, entry.destination))
	const separator = string(filepath.Separator)
	for directory, realPath := range i.realDirectories {
		if realPath != filepath.Join(i.rootPath, directory) && strings.HasPrefix(realPath+separator, target+separator) {
			return fmt.Errorf("the outputs in %q may need it as a link in their path", directory)
		}
	}
	return err
}

// replaceFile takes one rename, so that the destination always names the previous file or the new one.
func (i *outputInstallation) replaceFile(entry outputEntry) error {
	if entry.isDirectory {
		return nil
	}
	installed, err := i.root.Lstat(entry.source)
	if err != nil {
		return err
	}
	// Not every file can be linked, which matters only if a later rename fails although its directory is writable.
	backupPath := filepath.Join(i.stagingPath, fmt.Sprint("previous-", len(i.undoSteps)))
	backupError := i.root.Link(entry.destination, backupPath)
	if err := i.root.Rename(entry.source, entry.destination); err != nil {
		return err
	}
	i.undoSteps = append(i.undoSteps, func() error {
		switch current, err := i.root.Lstat(entry.destination); {
		case err != nil || !os.SameFile(current, installed):
			return nil
		case backupError == nil:
			return i.root.Rename(backupPath, entry.destination)
		case errors.Is(backupError, fs.ErrNotExist):
			return i.root.Remove(entry.destination)
		}
		return fmt.Errorf("%q has been replaced: %w", entry.destination, backupError)
	})
	return nil
}
