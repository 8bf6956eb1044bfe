package outputdownload

import (
	"cmp"
	"crypto/rand"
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

// ErrPartlyInstalled means that a failed installation has left some of its changes, on which the command must not run again.
var ErrPartlyInstalled = errors.New("its changes are partly installed")

// preservedFiles is a directory that no client cleans up, with files below their absolute paths. Its first file creates it.
type preservedFiles struct {
	area      *StagingArea
	directory string
}

// newPath creates the parent of the path that it returns for filePath.
func (f *preservedFiles) newPath(filePath string) (preservedPath string, err error) {
	if f.directory == "" {
		parent := path.Join(path.Dir(f.area.parent), "preserved")
		if err := os.MkdirAll(parent, 0o777); err != nil {
			return "", err
		}
		if f.directory, err = os.MkdirTemp(parent, time.Now().Format("20060102-150405-")); err != nil {
			return "", err
		}
	}
	preservedPath = path.Join(f.directory, filePath)
	return preservedPath, os.MkdirAll(path.Dir(preservedPath), 0o700)
}

// transaction changes the user's files, and can undo that. If the process is killed, backups has all that it has replaced or removed.
type transaction struct {
	backups   preservedFiles
	undoSteps []func() error
	// displacedInodes maps the paths of replaced and removed files to their backups, if those are hard links.
	displacedInodes map[string]string
	// allowsReaders is set if each replacement has the content of the file that it displaces.
	allowsReaders bool
}

// finishTransaction undoes the changes unless cause is nil, and returns cause.
func (x *transaction) finishTransaction(cause error) error {
	if cause != nil {
		for _, undo := range slices.Backward(x.undoSteps) {
			if err := undo(); err != nil {
				if x.backups.directory != "" {
					err = fmt.Errorf("%w; the previous files are in %s", err, x.backups.directory)
				}
				return fmt.Errorf("%w: %w, and the undo has failed: %w", ErrPartlyInstalled, cause, err)
			}
		}
	}
	_ = os.RemoveAll(x.backups.directory) // What stays takes only space.
	return cause
}

// recordUndo returns err, the result of the change that undo reverts.
func (x *transaction) recordUndo(err error, undo func() error) error {
	if err == nil {
		x.undoSteps = append(x.undoSteps, undo)
	}
	return err
}

func (x *transaction) createDirectory(change *stagedChange) error {
	directory := change.Path
	err := os.Mkdir(directory, change.getMode()|0o700)
	if err == nil && change.stagingPath != "" {
		// The reserved directory replaces this one, unless another process has filled that.
		if err = syscall.Rename(change.stagingPath, directory); err == nil {
			change.stagingPath = ""
		} else {
			_ = os.Remove(directory) // It stays only if it is not empty.
		}
	}
	return x.recordUndo(err, func() error {
		// ErrExist stands for a directory in which another process has created a file.
		if err := os.Remove(directory); !errors.Is(err, fs.ErrExist) {
			return err
		}
		return nil
	})
}

func (x *transaction) removeDirectory(directory string, mode fs.FileMode) error {
	return x.recordUndo(os.Remove(directory), func() error { return cmp.Or(os.Mkdir(directory, mode), os.Chmod(directory, mode)) })
}

// setDirectoryPermissions keeps the setgid and sticky bits, which a node does not show.
func (x *transaction) setDirectoryPermissions(directory string, permissions fs.FileMode) error {
	info, err := os.Lstat(directory)
	if err != nil || info.Mode().Perm() == permissions {
		return err
	}
	return x.recordUndo(os.Chmod(directory, info.Mode()&^fs.ModePerm|permissions), func() error { return os.Chmod(directory, info.Mode()) })
}

func (x *transaction) createEntry(change *stagedChange) error {
	err := change.moveStagedEntry(renameExclusively)
	if errors.Is(err, fs.ErrExist) {
		return newChangedError(change.Path)
	}
	return x.recordUndo(err, func() error { return os.Remove(change.Path) })
}

// displaceEntry calls displace, which replaces or removes the file or link at filePath. It fails unless that still has info.
func (x *transaction) displaceEntry(filePath string, info fs.FileInfo, displace func() error) error {
	backupPath, err := x.backups.newPath(filePath)
	if err != nil {
		return err
	}
	// The file may be on another file system, or on one without hard links.
	if os.Link(filePath, backupPath) != nil {
		if err := copyEntry(filePath, backupPath); err != nil {
			return err
		}
	}
	if err := checkUnmodified(filePath, filePath, info); err != nil {
		return err
	}
	if err := x.recordUndo(displace(), func() error { return moveEntry(backupPath, filePath, os.Rename) }); err != nil {
		return err
	}
	// No process can open the old inode by its path from here on.
	if backup, err := os.Lstat(backupPath); err != nil || !os.SameFile(backup, info) {
		return err
	}
	if x.isInUse(backupPath, info) {
		return newChangedError(filePath)
	}
	// A write to the backup would also change a file with another link.
	if filestamp.CountLinks(info) == 1 {
		if x.displacedInodes == nil {
			x.displacedInodes = map[string]string{}
		}
		x.displacedInodes[filePath] = backupPath
	}
	return checkUnmodified(filePath, backupPath, info)
}

// isInUse reports whether a process would be affected by the displacement of the file at filePath, which has info.
func (x *transaction) isInUse(filePath string, info fs.FileInfo) bool {
	if x.allowsReaders {
		return info.Mode().IsRegular() && isOpenForWriting(filePath)
	}
	return checkExclusiveUse(filePath, info) != nil
}

// checkUnmodified fails unless currentPath is the file that had info at filePath. It ignores the change time, which a hard link advances.
func checkUnmodified(filePath, currentPath string, info fs.FileInfo) error {
	if current, err := os.Lstat(currentPath); err != nil || !os.SameFile(current, info) || current.Size() != info.Size() || !current.ModTime().Equal(info.ModTime()) {
		return newChangedError(filePath)
	}
	return nil
}

func (c *stagedChange) createLink(linkPath string) error {
	return cmp.Or(os.Symlink(c.Text, linkPath), filestamp.SetModificationTime(linkPath, c.ModifiedNs))
}

func (c *stagedChange) getMode() fs.FileMode {
	if c.presentMode != nil {
		return *c.presentMode
	}
	return fs.FileMode(c.Permissions).Perm()
}

// installEntry moves a file or link to its path.
func (c *stagedChange) installEntry() error { return c.moveStagedEntry(os.Rename) }

// renameIfAbsent is renameExclusively for a file system that cannot do that in one step.
func renameIfAbsent(source, target string) error {
	if isPresent(target) {
		return fs.ErrExist
	}
	return os.Rename(source, target)
}

func (c *stagedChange) moveStagedEntry(rename func(source, target string) error) error {
	if modified := time.Unix(0, c.ModifiedNs); c.Kind == pb.FileKind_FILE_KIND_REGULAR {
		if err := cmp.Or(os.Chmod(c.stagingPath, c.getMode()), os.Chtimes(c.stagingPath, modified, modified)); err != nil {
			return err
		}
	}
	var err error
	if c.OriginalPath != "" {
		// After the move, the status could include a change by another process.
		if c.installed, err = os.Lstat(c.stagingPath); err != nil {
			return err
		}
	}
	if err = moveEntry(c.stagingPath, c.Path, rename); err == nil {
		c.stagingPath = ""
	}
	return err
}

// moveEntry puts the file or link source at target with one call of rename, also on another file system.
func moveEntry(source, target string, rename func(source, target string) error) error {
	if err := rename(source, target); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	temporaryPath := path.Join(path.Dir(target), ".allstop-"+rand.Text())
	defer os.Remove(temporaryPath)
	if err := copyEntry(source, temporaryPath); err != nil {
		return err
	}
	if err := rename(temporaryPath, target); err != nil {
		return err
	}
	_ = os.Remove(source) // The removal of its directory follows.
	return nil
}

// copyEntry copies a file or link with its mode and modification time.
func copyEntry(source, target string) error {
	info, err := os.Lstat(source)
	if err != nil {
		return err
	}
	if info.Mode().IsRegular() {
		err = cmp.Or(sparse.CopyFile(source, target), os.Chmod(target, info.Mode()))
	} else {
		linkTarget, readErr := os.Readlink(source)
		err = cmp.Or(readErr, os.Symlink(linkTarget, target))
	}
	return cmp.Or(err, filestamp.SetModificationTime(target, info.ModTime().UnixNano()))
}
