package outputdownload

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/base/sparse"
)

// InstallChanges moves staged to their paths. Their run began at runTime, and isOutput is the set of its declared outputs.
//
// A path that the user has changed since runTime stays as it is, as if the run had come first. If that path is a declared output, or if
// its new content derives from the old, InstallChanges changes nothing and fails instead.
// The declared outputs come last, so that an edge whose installation is interrupted stays out of date.
func (t *WriteTable) InstallChanges(staged StagedChanges, isOutput map[string]bool, runTime time.Time) error {
	if index := slices.IndexFunc(staged, func(change stagedChange) bool { return change.IsUpdate && !isOutput[change.Path] }); index >= 0 {
		t.localMutex.Lock()
		defer t.localMutex.Unlock()
		if t.localCommandCount > 0 {
			return fmt.Errorf("it updates %s, which a command on this machine may have open", staged[index].Path)
		}
	}
	var removals []string
	var sideChanges, outputChanges []*stagedChange
	for index := range staged {
		change := &staged[index]
		isDeclared, isDirectory := isOutput[change.Path], change.Kind == pb.FileKind_FILE_KIND_DIRECTORY
		if info, err := os.Lstat(change.Path); err == nil && (!info.IsDir() || !isDirectory) {
			switch changeTime := filestamp.NewStamp(info).GetChangeTime(); {
			case info.IsDir():
			case changeTime.Before(runTime) || t.hasInstalled(change.Path, info):
				if change.Kind == pb.FileKind_FILE_KIND_REGULAR && filestamp.CountLinks(info) > 1 {
					return fmt.Errorf("%s has further hard links", change.Path)
				}
			case isDeclared || isDirectory || change.IsUpdate || changeTime.Equal(runTime):
				return fmt.Errorf("%s has changed on this machine meanwhile", change.Path)
			default:
				continue
			}
			if info.IsDir() || change.stagingPath == "" {
				removals = append(removals, change.Path)
			}
		}
		if isDeclared && change.Artifact != nil {
			outputChanges = append(outputChanges, change)
		} else if change.Kind != pb.FileKind_FILE_KIND_UNSPECIFIED {
			sideChanges = append(sideChanges, change)
		}
	}
	for _, removal := range removals {
		if err := t.removeUnchanged(removal, runTime); err != nil {
			return err
		}
	}
	for _, change := range append(sideChanges, outputChanges...) {
		if err := change.installEntry(); err != nil {
			return err
		}
	}
	return setDirectoryTimes(staged, isOutput, runTime)
}

// setDirectoryTimes makes the directories that belong to a run no newer than the outputs of the runs that have followed it.
func setDirectoryTimes(staged StagedChanges, isOutput map[string]bool, runTime time.Time) error {
	directories := map[string]bool{}
	for _, change := range staged {
		if change.Kind == pb.FileKind_FILE_KIND_DIRECTORY {
			directories[change.Path] = true
		}
		if parent := path.Dir(change.Path); isOutput[parent] {
			directories[parent] = true
		}
	}
	for directory := range directories {
		if err := os.Chtimes(directory, runTime, runTime); err != nil {
			return err
		}
	}
	return nil
}

// removeUnchanged is os.RemoveAll for what the user has not changed since runTime.
func (t *WriteTable) removeUnchanged(filePath string, runTime time.Time) error {
	info, err := os.Lstat(filePath)
	if err == nil && info.IsDir() {
		var entries []fs.DirEntry
		entries, err = os.ReadDir(filePath)
		for index := 0; index < len(entries) && err == nil; index++ {
			err = t.removeUnchanged(path.Join(filePath, entries[index].Name()), runTime)
		}
	}
	if err == nil && (info.IsDir() || !filestamp.NewStamp(info).GetChangeTime().After(runTime) || t.hasInstalled(filePath, info)) {
		err = os.Remove(filePath)
	}
	// ErrExist stands for a directory that is not empty.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func (c *stagedChange) createLink(linkPath string) error {
	return cmp.Or(os.Symlink(c.Text, linkPath), filestamp.SetModificationTime(linkPath, c.ModifiedNs))
}

func (c *stagedChange) installEntry() error {
	mode, modified := fs.FileMode(c.Permissions).Perm(), time.Unix(0, c.ModifiedNs)
	switch c.Kind {
	case pb.FileKind_FILE_KIND_DIRECTORY:
		if err := os.Mkdir(c.Path, mode); !errors.Is(err, fs.ErrExist) {
			return err
		}
		return os.Chmod(c.Path, mode)
	case pb.FileKind_FILE_KIND_REGULAR:
		if err := cmp.Or(os.Chmod(c.stagingPath, mode), os.Chtimes(c.stagingPath, modified, modified)); err != nil {
			return err
		}
	}
	err := os.Rename(c.stagingPath, c.Path)
	if errors.Is(err, syscall.EXDEV) {
		return c.copyEntry(mode, modified)
	}
	if err == nil {
		c.stagingPath = ""
	}
	return err
}

// copyEntry installs a file or link on another file system than that of the build directory.
func (c *stagedChange) copyEntry(mode fs.FileMode, modified time.Time) error {
	temporaryPath := path.Join(path.Dir(c.Path), fmt.Sprintf(".allstop-%d-%s", os.Getpid(), path.Base(c.stagingPath)))
	defer os.Remove(temporaryPath)
	var err error
	if c.Kind == pb.FileKind_FILE_KIND_LINK {
		err = c.createLink(temporaryPath)
	} else if err = sparse.CopyFile(c.stagingPath, temporaryPath); err == nil {
		err = cmp.Or(os.Chmod(temporaryPath, mode), os.Chtimes(temporaryPath, modified, modified))
	}
	if err != nil {
		return err
	}
	return os.Rename(temporaryPath, c.Path)
}
