package fileview

import (
	"fmt"
	"slices"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/intercept"
)

// contentUse says how the content that a command leaves at a path relates to the previous one.
type contentUse uint8

const (
	contentUnused contentUse = iota
	contentAppended
	// contentRead and contentReplaced never change to another value. contentRead includes an attempt to read an absent file.
	contentRead
	contentReplaced
)

func (use contentUse) addEffect(effect intercept.Effect) contentUse {
	switch {
	case use >= contentRead:
	case effect&intercept.Appends != 0:
		return contentAppended
	case effect&intercept.Reads != 0:
		return contentRead
	case effect&intercept.Writes != 0:
		return contentReplaced
	}
	return use
}

// checkReplacedOutput fails if a call with effect would read the previous content of e, which the hints have hidden.
func (s *Session) checkReplacedOutput(e *entry, effect intercept.Effect) error {
	if s.tracer != nil && effect&intercept.Reads != 0 && e.fact == nil && !e.isRelinked && !e.isWritten && effect&intercept.Writes == 0 && slices.Contains(s.userFiles.Hints.ReplacedOutputs, e.path) {
		return fmt.Errorf("it looks for its previous output %s, which a node does not show", e.path)
	}
	return nil
}

// ListUpdates returns the changes that derive from the previous content of their
// path, and so would undo a concurrent command's write to it.
func (s *Session) ListUpdates(changes []*pb.TreeEntry) (updates []*pb.FileUpdate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, change := range changes {
		e := s.findEntry(change.Path)
		if e == nil || change.GetDirectory() || e.contentUse != contentAppended && e.contentUse != contentRead {
			continue
		}
		update := &pb.FileUpdate{Path: change.Path}
		if file := change.GetFile(); file != nil && !file.Executable && file.Permissions == 0 && e.contentUse == contentAppended && !e.isRelinked {
			update.AppendOffset = new(int64)
			if e.isFile() {
				*update.AppendOffset = e.fact.Size
			}
		}
		updates = append(updates, update)
	}
	return updates
}

// annotateChanges sets the fields of changes that a client needs to merge them with the changes of other commands,
// and replaces ModifiedNs with TimeRank. It fails if the command has set a modification time explicitly, because
// that time may derive from an input's and cannot be cached. The file of a test keeps such a time instead, and that of an action has none. s.mutex must be held.
func (s *Session) annotateChanges(changes []*pb.FileFact) (err error) {
	var times []int64
	keepsTime := map[*pb.FileFact]bool{}
	for _, change := range changes {
		e := s.findEntry(change.Path)
		change.IsUpdate = e != nil && (e.contentUse == contentAppended || e.contentUse == contentRead)
		isActionOutput := s.getActionOptions() != nil && slices.ContainsFunc(s.GetRoots(), func(root string) bool { return filetree.IsWithin(change.Path, root) })
		if !isActionOutput && filestamp.HasOwnAttributes(s.getUpperLayer()+change.Path) {
			err = fmt.Errorf("it has given %q an extended attribute", change.Path)
		}
		modified, isFile := time.Unix(0, change.ModifiedNs), change.Kind == pb.FileKind_FILE_KIND_REGULAR
		if !isFile && change.ModifiedNs == 0 {
			continue
		}
		if isFile {
			times = append(times, change.ModifiedNs)
		} else {
			change.ModifiedNs = 0
		}
		switch {
		case isActionOutput, !modified.Before(s.startTime.Add(-filestamp.FineResolution)) && !modified.After(time.Now()):
		case s.getTestOptions() != nil && change.ModifiedNs != 0:
			keepsTime[change] = true
		default:
			err = fmt.Errorf("it has given %q a modification time other than the present", change.Path)
		}
	}
	for _, directory := range s.touchedDirectories {
		times = append(times, directory.ModifiedNs)
	}
	slices.Sort(times)
	times = slices.Compact(times)
	for _, change := range slices.Concat(changes, s.touchedDirectories) {
		if rank, _ := slices.BinarySearch(times, change.ModifiedNs); !keepsTime[change] {
			change.ModifiedNs, change.TimeRank = 0, uint32(rank)
		}
	}
	return err
}
