package fileview

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
)

// An action of the Remote Execution API is an arbitrary program, so it gets the file system's behaviour of a test. Unlike a test it
// may be cached, and its outputs have no times, owners, attributes or hard links.

// temporaryDirectories are those in which an action may leave new entries. Those end with it.
var temporaryDirectories = []string{"/tmp", "/var/tmp"}

// getActionOptions returns nil unless the command is an action.
func (s *Session) getActionOptions() *pb.ActionOptions {
	if s.userFiles == nil {
		return nil
	}
	return s.userFiles.Hints.ActionOptions
}

// getDirectoryMode returns the mode of the directory at diskPath in the layer. Every command sees the sticky bit of /tmp, which programs distrust without it.
func (s *Session) getDirectoryMode(diskPath string, fact *pb.FileFact) fs.FileMode {
	if s.userFiles.HasRemoteProgram() {
		return getPermissions(fact) | convertModeBits(fact.DirectoryModeBits)
	}
	if s.tree == nil && fact.Permissions == 0o777 && slices.Contains(temporaryDirectories, strings.TrimPrefix(diskPath, s.layer.top.diskPath)) {
		return fs.ModePerm | fs.ModeSticky
	}
	return getPermissions(fact)
}

// isActionPath reports whether the command is an action, and e belongs to its input root.
func (s *Session) isActionPath(e *entry) bool { return e.isInRoot && s.getActionOptions() != nil }

// movesForDifferences reports whether the command is a test or an action that runs on its client if a node's file system would differ.
func (s *Session) movesForDifferences() bool {
	return s.getTestOptions() != nil || s.getActionOptions() != nil && !s.getActionOptions().HasNoFallback
}

// HasSearchMarker reports whether the commands of u get SearchMarker in PATH, and the node's TMPDIR. A test or an action may use those values in any way.
func (u *UserFiles) HasSearchMarker() bool { return !u.Hints.IsTest && u.Hints.ActionOptions == nil }

// CheckActionOutputs returns an error if an action, which must have ended, has left a FIFO or a socket among its declared outputs.
// It makes all its files readable, as Bazel does, since an agent that is not root could not send them otherwise.
func (s *Session) CheckActionOutputs() error {
	if s.getActionOptions() == nil {
		return nil
	}
	upper, err := os.OpenRoot(s.getUpperLayer())
	if err != nil {
		return err
	}
	defer upper.Close()
	outputs := s.getActionOptions().Outputs
	// ScanChanges reports the errors of the walk, and the files that stay unreadable.
	return filepath.WalkDir(s.getUpperLayer(), func(layerPath string, child fs.DirEntry, _ error) error {
		name := strings.TrimPrefix(layerPath, s.getUpperLayer())
		if child != nil && child.Type()&(fs.ModeNamedPipe|fs.ModeSocket) != 0 && slices.ContainsFunc(outputs, func(output string) bool { return filetree.IsWithin(name, output) }) {
			return fmt.Errorf("its output %q is a FIFO or a socket", name)
		}
		// A lookup in upper takes a call for each component.
		if stamp := filestamp.ReadStamp(layerPath); stamp.Mode&0o400 == 0 || stamp.IsDirectory() && stamp.Mode&0o100 == 0 {
			_ = filestamp.AllowReading(upper, "."+name)
		}
		return nil
	})
}
