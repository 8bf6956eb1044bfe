package fileview

import (
	"errors"
	"fmt"

	"allstop/internal/base/pb"
	"allstop/internal/exec/intercept"
)

// A test's failure on a node is its outcome. A test that is about to do what differs there from its client is therefore ended, before
// that has any effect, and starts again on the client.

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
