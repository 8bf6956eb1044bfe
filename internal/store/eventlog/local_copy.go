package eventlog

import (
	"fmt"

	"allstop/internal/base/pb"
)

// ReadCopy returns the copy that this node, as the incarnation backup, has of a log. It does not seal the log.
// The copies of a read quorum together have every committed entry. One copy may lack some, or end with uncommitted ones.
func (s *Service) ReadCopy(id ID, backup *pb.Peer) (image []byte, entries [][]byte, err error) {
	s.backupMutex.Lock()
	defer s.backupMutex.Unlock()
	c, found := s.backups.copies[id]
	switch {
	case backup.GetIncarnation() != s.self.Incarnation || found && c == nil:
		return nil, nil, fmt.Errorf("%w: this node no longer has %s", ErrIncomplete, id)
	case !found:
		return nil, nil, nil
	}
	imageSize := c.image.GetSize()
	content, err := c.readContent(0, imageSize+c.entries.end-c.image.GetBaseOffset())
	if err != nil {
		return nil, nil, err
	}
	return content[:imageSize:imageSize], splitEntries(content[imageSize:]), nil
}
