package fileview

import (
	"allstop/internal/base/pb"
	"allstop/internal/exec/intercept"
)

// The modification time of a user's directory costs a round trip to the client for each command. A lookup that only
// passes through a directory cannot observe that time, and so does without it. journal/large-builds.md has the measurements.

// copyUpEffects are those for which the kernel may copy the ancestors of a path to the upper layer, with the times that they have then.
const copyUpEffects = intercept.Writes | intercept.Relinks | intercept.Creates | intercept.AddsHardLink

// refreshDirectoryTimes gives the client's present time to each directory whose time a system call with effect on e can observe or copy.
func (s *Session) refreshDirectoryTimes(e *entry, effect intercept.Effect) error {
	// No known compiler or linker uses the time of a directory. The source of a copy outlives the client.
	if _, isUserSource := s.source.(*UserFiles); !isUserSource || s.userFiles.Hints.IsRelocatable {
		return nil
	}
	for ; e != s.top; e = e.parent {
		if err := s.refreshDirectoryTime(e); err != nil {
			return &InputError{Path: e.path, cause: err}
		}
		if effect&copyUpEffects == 0 {
			break
		}
	}
	return nil
}

func (s *Session) refreshDirectoryTime(e *entry) error {
	if e.hasPresentTime || e.layerNode == nil || e.fact.GetKind() != pb.FileKind_FILE_KIND_DIRECTORY {
		return nil
	}
	defer s.userFiles.waits.beginWait()()
	fact, err := s.userFiles.RefreshDirectoryTime(s.ctx, e.fact)
	if err != nil {
		return err
	}
	e.fact, e.hasPresentTime = fact, true
	_, err = s.updateNode(e.parent.layerNode, e.getName(), fact)
	return err
}
