package view

import (
	"allstop/internal/intercept"
	"allstop/internal/pb"
)

// contentUse says how the content that a command leaves at a path relates to the previous one.
type contentUse uint8

const (
	contentUnused contentUse = iota
	contentAppended
	// The next two are final. contentRead includes an attempt to read an absent file.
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

// ListUpdates returns those of changes that would undo the write of a concurrent command to the same path.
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
