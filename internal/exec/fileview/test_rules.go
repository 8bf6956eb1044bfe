package fileview

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/intercept"
)

// A test's failure on a node is its outcome. A test that is about to do what differs there from its client is therefore ended, before
// that has any effect, and starts again on the client.

const (
	temporaryPath = command.SandboxPath + "/tmp"
	// maxTemporaryNameCount bounds pb.FileReport.TemporaryNames.
	maxTemporaryNameCount = 10_000
)

// getTestOptions returns nil unless the command is a test.
func (s *Session) getTestOptions() *pb.TestOptions {
	if s.userFiles == nil {
		return nil
	}
	return s.userFiles.Hints.TestOptions
}

// checkNetworkUse returns an error if the command must not open a socket.
func (s *Session) checkNetworkUse() error {
	if s.getTestOptions().GetForbidsNetwork() {
		return errors.New("it opens a network socket")
	}
	return nil
}

// checkRename returns an error if a test's call with effect on e, which may be nil, is a rename that fails with EXDEV only on a node.
func (s *Session) checkRename(e *entry, effect intercept.Effect) error {
	// The destination of a rename directly follows its source.
	source := s.renamedEntry
	if s.renamedEntry = nil; s.getTestOptions() == nil || e == nil || effect&intercept.Relinks == 0 {
		return nil
	}
	switch {
	case source != nil && source.zone != e.zone:
		return fmt.Errorf("it renames %s to %s, which are on two file systems of a node", source.path, e.path)
	case effect&intercept.Reads == 0:
	case e.fact.GetKind() == pb.FileKind_FILE_KIND_DIRECTORY:
		return fmt.Errorf("it renames the directory %s, which a node can only copy", e.path)
	case source == nil:
		s.renamedEntry = e
	}
	return nil
}

// checkTemporaryPath returns an error if e, which may be nil, is in TMPDIR, and a test's call with effect on it may differ on the client.
func (s *Session) checkTemporaryPath(e *entry, effect intercept.Effect) error {
	switch options := s.getTestOptions(); {
	case options == nil || e == nil || !filetree.IsWithin(e.path, temporaryPath):
	case options.ForbidsTemporaryDirectory:
		return errors.New("it uses TMPDIR, in which a fixture or an earlier test may have left files on the client")
	case e.path == temporaryPath && effect&intercept.Lists != 0:
		return errors.New("it lists TMPDIR, which has other files on the client")
	case e.parent.path == temporaryPath && len(e.parent.children) > maxTemporaryNameCount:
		return fmt.Errorf("it uses more than %d entries of TMPDIR", maxTemporaryNameCount)
	case effect&intercept.AddsHardLink != 0:
		return fmt.Errorf("it creates a hard link with %s, which is on another file system of a node", e.path)
	}
	return nil
}

// listTemporaryNames returns pb.FileReport.TemporaryNames.
func (s *Session) listTemporaryNames() (names [][]byte) {
	if directory := s.findEntry(temporaryPath); directory != nil && s.getTestOptions() != nil {
		for name := range directory.children {
			names = append(names, []byte(name))
		}
	}
	return names
}

// getAccountIDs returns the effective uid and gid of the command.
func (s *Session) getAccountIDs() (uid, gid uint32) {
	if sandbox := s.store.Sandbox; sandbox.HasOwnAccount {
		return uint32(sandbox.UID), uint32(sandbox.GID)
	}
	return uint32(os.Geteuid()), uint32(os.Getegid())
}

// checkDirectoryMode returns an error if a test examines e, which may be nil, and that is a directory of its project whose mode a node cannot show.
func (s *Session) checkDirectoryMode(e *entry) error {
	if s.getTestOptions() == nil || e == nil || e.fact.GetKind() != pb.FileKind_FILE_KIND_DIRECTORY || uint32(getPermissions(e.fact)) == e.fact.Permissions ||
		!slices.ContainsFunc(s.GetRoots(), func(root string) bool { return filetree.IsWithin(e.path, root) }) {
		return nil
	}
	return fmt.Errorf("it examines the directory %s, whose mode %#o a node cannot show", e.path, e.fact.Permissions)
}

// CheckTestOutputs returns an error if a test, which must have ended, has left a file that its client cannot install as it is.
func (s *Session) CheckTestOutputs() error {
	if s.getTestOptions() == nil {
		return nil
	}
	// ScanChanges reports the errors of the walk.
	return filepath.Walk(s.getUpperLayer(), func(layerPath string, info fs.FileInfo, _ error) error {
		switch name := strings.TrimPrefix(layerPath, s.getUpperLayer()); {
		case info == nil || name == "":
		// A directory inherits the setgid bit from the node's own.
		case info.Mode()&(fs.ModeNamedPipe|fs.ModeSticky|fs.ModeSetuid) != 0, info.Mode().IsRegular() && info.Mode()&fs.ModeSetgid != 0:
			return fmt.Errorf("it leaves %q with the mode %v, which a node cannot send", name, info.Mode())
		case info.Mode().IsRegular() && filestamp.CountLinks(info) > 1:
			return fmt.Errorf("it leaves the hard link %q, which a node cannot send", name)
		}
		return nil
	})
}

// isTreeWalk reports whether a test opens a directory with effect as tar does, which fails if the directory changes while it reads the entries.
func (s *Session) isTreeWalk(effect intercept.Effect) bool {
	return s.getTestOptions() != nil && effect&(intercept.FollowsLink|intercept.Writes|intercept.Relinks) == 0
}

// separateFile replaces the hard link of a test's file e to the file cache with a copy, because gzip and others refuse a file with two links.
func (s *Session) separateFile(e *entry) error {
	if s.getTestOptions() == nil || !isRegular(e.fact) {
		return nil
	}
	defer s.userFiles.waits.beginWait()()
	s.separatedEntries = append(s.separatedEntries, e)
	copyPath := s.store.newPath("file")
	defer os.Remove(copyPath)
	if err := copyFile(e.diskPath, copyPath); err != nil {
		return err
	}
	if err := errors.Join(os.Chmod(copyPath, getPermissions(e.fact)), filestamp.SetModificationTime(copyPath, e.fact.ModifiedNs), s.store.setOwner(copyPath)); err != nil {
		return err
	}
	return errors.Join(os.Rename(copyPath, e.diskPath), e.parent.layerNode.restoreTime())
}

// removeSeparatedFiles must precede the release of the layer.
func (s *Session) removeSeparatedFiles() {
	for _, e := range s.separatedEntries {
		_ = s.removeNode(e.parent.layerNode, e.getName()) // It marks the layer as damaged.
	}
}
