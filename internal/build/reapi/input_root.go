package reapi

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"allstop/internal/base/removal"
)

// inputTime is the modification time of all input files, so that nodes keep one copy of equal ones.
var inputTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// rootDirectory holds a locked directory for each action in progress. Processes of the user share it.
type rootDirectory string

// inputRoot is the directory of one execution.
type inputRoot struct {
	// lock is that of the parent of path.
	lock *flock.Flock
	path string
	// files are the absolute paths of the input files.
	files []string
}

// lockDirectory returns nil if another execution holds directory, or has removed it.
func lockDirectory(directory string) (*flock.Flock, error) {
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	if isLocked, err := lock.TryLock(); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if !isLocked {
		return nil, err
	}
	if !isLockInPlace(lock) {
		return nil, lock.Close()
	}
	return lock, nil
}

// isLockInPlace reports whether the locked directory still has its path.
func isLockInPlace(lock *flock.Flock) bool {
	locked, lockedErr := lock.Stat()
	present, err := os.Stat(lock.Path())
	return err == nil && lockedErr == nil && os.SameFile(locked, present)
}

func (r *inputRoot) isRemoved() bool { return !isLockInPlace(r.lock) }

// reserveRoot returns a root whose path depends only on d, unless that action is in progress. The path is part of the pool's cache key,
// which thereby covers all of the action: its timeout, salt and platform, and the inputs that its command does not read.
func (r rootDirectory) reserveRoot(d digest) (*inputRoot, error) {
	for index := 0; ; index++ {
		directory := filepath.Join(string(r), fmt.Sprintf("%s-%d", d.hash[:32], index))
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
		if lock, err := lockDirectory(directory); lock != nil || err != nil {
			return &inputRoot{lock: lock, path: filepath.Join(directory, "root")}, err
		}
	}
}

// removeAbandonedRoots removes those of processes that have been killed.
func (r rootDirectory) removeAbandonedRoots() {
	entries, _ := os.ReadDir(string(r)) // The next execution reports the error.
	for _, entry := range entries {
		if lock, _ := lockDirectory(filepath.Join(string(r), entry.Name())); lock != nil {
			(&inputRoot{lock: lock}).removeRoot()
		}
	}
}

func (r *inputRoot) removeRoot() {
	// After a removal, the path may belong to another execution.
	if !r.isRemoved() {
		_ = removal.RemoveTree(r.lock.Path()) // What stays takes only space.
	}
	_ = r.lock.Close()
}

// writeInputs replaces the content of r with the inputs of a, and the parents of its outputs.
func (r *inputRoot) writeInputs(blobs blobDirectory, a *action) error {
	r.files = nil
	if err := removal.RemoveTree(r.path); err != nil {
		return err
	}
	var missing missingError
	if err := r.writeDirectory(blobs, r.path, a.root, &missing); err != nil {
		return err
	} else if len(missing) > 0 {
		return missing
	}
	root, err := os.OpenRoot(r.path)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, output := range a.outputs {
		if err := root.MkdirAll(path.Dir(a.locateOutput(output)), 0o755); err != nil {
			return newInvalidArgument("cannot create the parent of the output %q within the input root: %v", output, err)
		}
		for parent := path.Dir(a.locateOutput(output)); parent != "."; parent = path.Dir(parent) {
			if err := root.Chmod(parent, 0o755); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeDirectory ignores the user's umask. It adds each damaged blob to missing, so that one upload repairs all.
func (r *inputRoot) writeDirectory(blobs blobDirectory, directoryPath string, directory *inputDirectory, missing *missingError) error {
	if err := cmp.Or(os.Mkdir(directoryPath, 0o755), os.Chmod(directoryPath, 0o755)); err != nil {
		return err
	}
	for _, node := range directory.Files {
		filePath, mode := filepath.Join(directoryPath, node.Name), fs.FileMode(0o644)
		if node.IsExecutable {
			mode = 0o755
		}
		// A hard link would let a command on this machine change the blob, and would change the status of the other links.
		file, err := os.OpenFile(filePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
		if err != nil {
			return err
		}
		if err := cmp.Or(missing.recordError(blobs.copyBlob(file, digest{node.Digest.Hash, node.Digest.SizeBytes})), file.Chmod(mode), file.Close(), os.Chtimes(filePath, inputTime, inputTime)); err != nil {
			return err
		}
		r.files = append(r.files, filePath)
	}
	for _, link := range directory.Symlinks {
		if err := os.Symlink(link.Target, filepath.Join(directoryPath, link.Name)); err != nil {
			return err
		}
	}
	for index, child := range directory.children {
		if err := r.writeDirectory(blobs, filepath.Join(directoryPath, directory.Directories[index].Name), child, missing); err != nil {
			return err
		}
	}
	return nil
}
