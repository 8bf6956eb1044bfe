package poolexecutor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strconv"
	"syscall"
	"time"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/base/sparse"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
)

const (
	// stagingDirectory is in stateDirectory, and holds downloads.
	stagingDirectory = "staging"
	// stagingSubdirectoryCount limits the contention of downloads for the kernel's lock of a directory.
	stagingSubdirectoryCount = 8

	ordinaryPriority = 0
	urgentPriority   = 1
)

// stagedChange is a change whose content, if it has any, is at stagingPath.
type stagedChange struct {
	*pb.FileFact
	stagingPath string
}

type stagedChanges []stagedChange

// createStagingDirectory also removes those of clients that have been killed. Tests may run beside a build, so each client has its own.
func (s *session) createStagingDirectory() (err error) {
	parent := s.getStatePath(stagingDirectory)
	entries, _ := os.ReadDir(parent) // It may not exist.
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err != nil || !isPresent(fmt.Sprint("/proc/", pid)) {
			_ = os.RemoveAll(path.Join(parent, entry.Name())) // What stays takes only space.
		}
	}
	directory := s.getStagingDirectory()
	if err := cmp.Or(os.RemoveAll(directory), os.MkdirAll(directory, 0o777)); err != nil {
		return err
	}
	durablefile.SpreadSubdirectories(directory)
	for index := range stagingSubdirectoryCount {
		err = cmp.Or(err, os.Mkdir(path.Join(directory, strconv.Itoa(index)), 0o700))
	}
	return err
}

func (s *session) getStagingDirectory() string {
	return s.getStatePath(fmt.Sprint(stagingDirectory, "/", os.Getpid()))
}

func (s *session) removeStagingDirectory() error {
	err := os.RemoveAll(s.getStagingDirectory())
	_ = os.Remove(s.getStatePath(stagingDirectory)) // Another client may be using it.
	return err
}

func (s *session) newStagingPath() string {
	number := s.stagingCount.Add(1)
	return fmt.Sprintf("%s/%d/%d", s.getStagingDirectory(), number%stagingSubdirectoryCount, number)
}

// readFileClock returns the modification time that a file in the build directory would get now.
func (s *session) readFileClock() time.Time {
	filePath := s.newStagingPath()
	defer os.Remove(filePath)
	if err := os.WriteFile(filePath, nil, 0o600); err == nil {
		if info, err := os.Stat(filePath); err == nil {
			return info.ModTime()
		}
	}
	// The installation will report the error.
	return time.Now()
}

// stageChanges downloads the content of changes. The caller must call removeFiles, also after an error.
func (t *task) stageChanges(ctx context.Context, changes []*pb.FileFact) (staged stagedChanges, err error) {
	var downloads []*client.Download
	t.mutex.Lock()
	priority := int64(ordinaryPriority)
	if wakeup.IsClosed(t.urgent) {
		priority = urgentPriority
	}
	for _, change := range changes {
		next := stagedChange{FileFact: change}
		if change.Kind == pb.FileKind_FILE_KIND_REGULAR || change.Kind == pb.FileKind_FILE_KIND_LINK {
			next.stagingPath = t.newStagingPath()
		}
		if staged = append(staged, next); change.Kind == pb.FileKind_FILE_KIND_REGULAR && change.Artifact != nil {
			downloads = append(downloads, t.downloader.StartDownload(ctx, change.Artifact, next.stagingPath, priority))
		}
	}
	t.downloads = downloads
	t.mutex.Unlock()
	for _, change := range staged {
		if change.Kind == pb.FileKind_FILE_KIND_LINK {
			err = cmp.Or(err, change.createLink(change.stagingPath))
		} else if change.Kind == pb.FileKind_FILE_KIND_REGULAR && change.Artifact == nil {
			err = cmp.Or(err, os.WriteFile(change.stagingPath, change.Content, 0o600))
		}
	}
	for _, download := range downloads {
		err = cmp.Or(err, download.Wait())
	}
	return staged, err
}

// removeFiles removes what has not been installed. The end of the build removes whatever it cannot.
func (s stagedChanges) removeFiles() {
	for _, change := range s {
		if change.stagingPath != "" {
			_ = os.Remove(change.stagingPath)
		}
	}
}

func isPresent(filePath string) bool {
	_, err := os.Lstat(filePath)
	return err == nil
}

// findChange returns nil if changes lack filePath, which may have links among its ancestors.
func findChange(changes []*pb.FileFact, filePath string) *pb.FileFact {
	for _, change := range changes {
		if change.Path == filePath || path.Base(change.Path) == path.Base(filePath) && isSameFile(change.Path, filePath) {
			return change
		}
	}
	return nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Lstat(firstPath)
	second, secondErr := os.Lstat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// installChanges takes the changes of a run that began at runTime, and the set of its declared outputs.
// If the user has changed a path since, the run counts as having
// come first, and that path stays as it is. Where that cannot be, because the path is a declared output or its new content
// derives from the old, installChanges changes nothing and fails. The declared outputs come last, so that an edge whose installation
// is cut short stays out of date.
func (t *task) installChanges(staged stagedChanges, isOutput map[string]bool, runTime time.Time) error {
	var removals []string
	var sideChanges, outputChanges []*stagedChange
	for index := range staged {
		change := &staged[index]
		isDeclared, isDirectory := isOutput[change.Path], change.Kind == pb.FileKind_FILE_KIND_DIRECTORY
		if info, err := os.Lstat(change.Path); err == nil && (!info.IsDir() || !isDirectory) {
			switch changeTime := filestamp.NewStamp(info).GetChangeTime(); {
			case info.IsDir():
			case changeTime.Before(runTime) || t.writes.hasInstalled(change.Path, info):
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
func setDirectoryTimes(staged stagedChanges, isOutput map[string]bool, runTime time.Time) error {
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
func (t *task) removeUnchanged(filePath string, runTime time.Time) error {
	info, err := os.Lstat(filePath)
	if err == nil && info.IsDir() {
		var entries []fs.DirEntry
		entries, err = os.ReadDir(filePath)
		for index := 0; index < len(entries) && err == nil; index++ {
			err = t.removeUnchanged(path.Join(filePath, entries[index].Name()), runTime)
		}
	}
	if err == nil && (info.IsDir() || !filestamp.NewStamp(info).GetChangeTime().After(runTime) || t.writes.hasInstalled(filePath, info)) {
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
