package eventlog

import (
	"fmt"
	"slices"

	"allstop/internal/base/pb"
)

// ReadCopy returns the copy that this node, as the incarnation backup, has of a log. It does not seal the log.
// The copies of a read quorum together have every committed entry. One copy may lack some, or end with uncommitted ones.
func (s *Service) ReadCopy(id ID, backup *pb.Peer) (image []byte, entries [][]byte, err error) {
	c, err := s.cloneCopy(id, backup)
	for c != nil && err == nil {
		content, readErr := c.readContent(0, c.image.GetSize()+c.entries.end-c.image.GetBaseOffset())
		if readErr == nil {
			return splitContent(c.image, content)
		}
		// A new image releases the blocks of the previous one.
		readImage := c.image
		if c, err = s.cloneCopy(id, backup); c != nil && c.image == readImage {
			return nil, nil, readErr
		}
	}
	return nil, nil, err
}

// cloneCopy returns the present extent of a copy, or nil if the log is unknown. Its content may be
// on the disk, so the caller reads it without the lock that the writes of all logs need.
func (s *Service) cloneCopy(id ID, backup *pb.Peer) (*logCopy, error) {
	s.backupMutex.Lock()
	defer s.backupMutex.Unlock()
	c, found := s.backups.copies[id]
	switch {
	case backup.GetIncarnation() != s.self.Incarnation || found && c == nil:
		return nil, fmt.Errorf("%w: this node no longer has %s", ErrIncomplete, id)
	case !found:
		return nil, nil
	}
	clone := &logCopy{image: c.image, imageContent: c.imageContent, entries: c.entries}
	clone.entries.blocks = slices.Clone(c.entries.blocks)
	return clone, nil
}
