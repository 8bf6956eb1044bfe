package outputdownload

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"sync"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/base/sparse"
)

// A later test may compare the inode number of an output with one that was recorded earlier. The outputs of a test therefore get the
// inodes that they would have after a run on this machine: that of the file which the test has changed or renamed, or the reserved one
// whose number it has seen.

// reservations maps the inode numbers of empty files and directories in a staging area to their paths. It is safe for concurrent use.
type reservations struct{ paths sync.Map }

// ReserveInodes creates up to count empty entries of kind, unless directory is on another file system, and returns their numbers.
func (s *StagingArea) ReserveInodes(directory string, kind pb.FileKind, count int) (inodes []uint64) {
	if filestamp.ReadStamp(directory).Device != filestamp.ReadStamp(s.getDirectory()).Device {
		return nil
	}
	for range count {
		name := s.newPath()
		// After an error, a test that leaves such a file runs on this machine.
		if kind == pb.FileKind_FILE_KIND_DIRECTORY {
			_ = os.Mkdir(name, 0o700)
		} else {
			_ = os.WriteFile(name, nil, 0o600)
		}
		if stamp := filestamp.ReadStamp(name); stamp.Exists() {
			s.reservations.paths.Store(stamp.Inode, name)
			inodes = append(inodes, stamp.Inode)
		}
	}
	return inodes
}

func newInodeError(filePath string) error {
	return fmt.Errorf("%s would not keep its inode number on this machine", filePath)
}

// prepareInode moves the content of c to its reserved inode, or fails unless the installation can keep its original one.
func (c *stagedChange) prepareInode(area *StagingArea) error {
	if c.OriginalPath != "" {
		original := filestamp.ReadStamp(c.OriginalPath)
		if original.Exists() && (original.Device != filestamp.ReadStamp(area.getDirectory()).Device || c.Kind == pb.FileKind_FILE_KIND_DIRECTORY ||
			c.Kind == pb.FileKind_FILE_KIND_REGULAR && (c.getMode()&0o400 == 0 || !isOwnFile(c.OriginalPath))) {
			return newInodeError(c.Path)
		}
		return nil
	}
	present := filestamp.ReadStamp(c.Path)
	if c.Inode == 0 || c.Kind == pb.FileKind_FILE_KIND_DIRECTORY && present.IsDirectory() && present.Inode == c.Inode {
		return nil
	}
	reserved, isReserved := area.reservations.paths.LoadAndDelete(c.Inode)
	switch {
	case !isReserved || findParentStamp(c.Path).Device != filestamp.ReadStamp(reserved.(string)).Device:
		return newInodeError(c.Path)
	case c.Kind == pb.FileKind_FILE_KIND_DIRECTORY:
		// Only mkdir passes on the setgid bit.
		if c.stagingPath = reserved.(string); present.IsDirectory() || (findParentStamp(c.Path).Mode|filestamp.ReadStamp(c.stagingPath).Mode)&0o2000 != 0 {
			return newInodeError(c.Path)
		}
		return nil
	}
	downloadPath := c.stagingPath
	c.stagingPath = reserved.(string)
	return cmp.Or(sparse.OverwriteFile(downloadPath, c.stagingPath), os.Remove(downloadPath))
}

// findParentStamp returns the stamp of the nearest directory above filePath.
func findParentStamp(filePath string) filestamp.Stamp {
	stamp := filestamp.ReadStamp(path.Dir(filePath))
	if !stamp.IsDirectory() && path.Dir(filePath) != filePath {
		return findParentStamp(path.Dir(filePath))
	}
	return stamp
}

// restoreInodes follows the last step of x. It replaces each installed file by its original inode, which x has kept, with the same content.
// A kill at any moment leaves whole files, unlike a write in place.
func (p *installationPlan) restoreInodes(x *transaction, staged StagedChanges) error {
	for index := range staged {
		change := &staged[index]
		backupPath := x.displacedInodes[change.OriginalPath]
		// A change that another process has superseded is not installed.
		if backupPath == "" || change.installed == nil {
			continue
		}
		if err := p.restoreInode(change, backupPath, x.backups.area); err != nil && !change.isChangedByOthers() {
			return fmt.Errorf("%w: %w", ErrPartlyInstalled, err)
		}
	}
	return nil
}

func (p *installationPlan) restoreInode(change *stagedChange, backupPath string, area *StagingArea) error {
	if original := p.used.GetFact(change.OriginalPath); original.GetKind() != change.Kind || original.Text != change.Text {
		return nil
	} else if change.Kind == pb.FileKind_FILE_KIND_REGULAR && string(original.Proof) != string(change.Proof) {
		if err := cmp.Or(os.Chmod(backupPath, 0o600), sparse.OverwriteFile(change.Path, backupPath)); err != nil {
			return err
		}
	}
	// The content matters more than the inode number.
	if change.Kind == pb.FileKind_FILE_KIND_REGULAR && isOpenForWriting(change.Path) || change.isChangedByOthers() {
		return nil
	}
	restored := *change
	restored.stagingPath = backupPath
	return change.replaceInstalledEntry(area, restored.installEntry)
}

// replaceInstalledEntry calls replace, which moves another inode to c.Path. It undoes that if a process has opened the output for writing meanwhile.
func (c *stagedChange) replaceInstalledEntry(area *StagingArea, replace func() error) error {
	x := &transaction{backups: preservedFiles{area: area}, allowsReaders: true}
	err := x.finishTransaction(x.displaceEntry(c.Path, c.installed, replace))
	if errors.Is(err, errChanged) && !errors.Is(err, ErrPartlyInstalled) {
		return nil
	}
	return err
}

// isChangedByOthers reports whether another process has written, replaced or removed the output since its installation.
func (c *stagedChange) isChangedByOthers() bool {
	return checkUnmodified(c.Path, c.Path, c.installed) != nil
}
