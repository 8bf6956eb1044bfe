package client

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// outputEntry is a downloaded file, link or directory. Both paths are relative to the output directory.
type outputEntry struct {
	source, destination string
	isDirectory         bool
}

// outputInstallation moves outputs to their destinations, and records how to undo each step.
type outputInstallation struct {
	root *os.Root
	// token makes the temporary names of this installation unique.
	token     string
	undoSteps []func() error
	// identities has the file that each destination must name in the end.
	identities    map[string]fs.FileInfo
	replacedPaths []string
}

// installOutputs installs all of entries or none. With an error it returns the destination that has failed.
func installOutputs(root *os.Root, entries []outputEntry) (failedPath string, err error) {
	i := &outputInstallation{root: root, token: rand.Text(), identities: map[string]fs.FileInfo{}}
	for _, phase := range []func(outputEntry) error{i.prepareEntry, i.replaceFile, i.verifyFile} {
		for _, entry := range entries {
			if err := phase(entry); err != nil {
				for _, undo := range slices.Backward(i.undoSteps) {
					err = errors.Join(err, undo())
				}
				return entry.destination, err
			}
		}
	}
	for _, path := range i.replacedPaths {
		_ = root.Remove(path) // All outputs are installed, and a rename has just succeeded in this directory.
	}
	return "", nil
}

// getTemporaryPath returns a path beside destination. Two destinations that links make equal have the same one.
func (i *outputInstallation) getTemporaryPath(destination string) string {
	sum := sha256.Sum256([]byte(i.token + filepath.Base(destination)))
	return filepath.Join(filepath.Dir(destination), fmt.Sprintf(".allstop-%x", sum[:12]))
}

func (i *outputInstallation) renameFile(source, destination string) error {
	err := i.root.Rename(source, destination)
	if err == nil {
		i.undoSteps = append(i.undoSteps, func() error { return i.root.Rename(destination, source) })
	}
	return err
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
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("a link without a target has the path %q; remove it", path)
	} else if err == nil {
		i.undoSteps = append(i.undoSteps, func() error { return i.root.Remove(path) })
	}
	return err
}

// prepareEntry creates the directory of entry and moves a file there, which proves that it is writable. It replaces nothing.
func (i *outputInstallation) prepareEntry(entry outputEntry) (err error) {
	if entry.isDirectory {
		return i.createDirectory(entry.destination)
	}
	if err := i.createDirectory(filepath.Dir(entry.destination)); err != nil {
		return err
	}
	temporaryPath := i.getTemporaryPath(entry.destination)
	if _, err := i.root.Lstat(temporaryPath); err == nil {
		return errors.New("through a link, another output names the same file")
	}
	if i.identities[entry.destination], err = i.root.Lstat(entry.source); err != nil {
		return err
	}
	return i.renameFile(entry.source, temporaryPath)
}

// replaceFile keeps the previous file under a temporary name.
func (i *outputInstallation) replaceFile(entry outputEntry) error {
	// Through a link, the directory of another output may have taken this path since the first check.
	if err := checkReplacement(i.root, entry.destination, entry.isDirectory); err != nil || entry.isDirectory {
		return err
	}
	temporaryPath := i.getTemporaryPath(entry.destination)
	if err := i.renameFile(entry.destination, temporaryPath+"-replaced"); err == nil {
		i.replacedPaths = append(i.replacedPaths, temporaryPath+"-replaced")
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return i.renameFile(temporaryPath, entry.destination)
}

// verifyFile fails if another output has replaced the file of entry, or a link that leads to it.
func (i *outputInstallation) verifyFile(entry outputEntry) error {
	info, err := i.root.Lstat(entry.destination)
	if err != nil || !entry.isDirectory && !os.SameFile(info, i.identities[entry.destination]) {
		return errors.Join(errors.New("another output replaces it, or a link in its path"), err)
	}
	return nil
}
