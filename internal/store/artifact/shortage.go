package artifact

import (
	"errors"
	"os"
	"syscall"

	"allstop/internal/base/pb"
)

// maxShortageCount bounds the repetitions of one write, for a disk that refuses it although it reports free space.
const maxShortageCount = 16

// pinSpaceSize is the space that a repair leaves for pins, without which its copies would be no replicas.
const pinSpaceSize = 256 << 10

var errNoSpace = errors.New("the disk has no space for the replica")

// SetSpaceCheck must precede all other calls. hasSpace reports whether size more bytes fit on the disk,
// with keepsReserve also whether the node would still take work.
func (s *Service) SetSpaceCheck(hasSpace func(size int64, keepsReserve bool) bool) {
	s.hasSpace = hasSpace
}

// admitCopy calls createCopy, unless the disk has too little space for a new copy of id with that purpose.
func (s *Service) admitCopy(id contentID, purpose pb.PersistPurpose, createCopy func() error) error {
	if s.hasSpace == nil || purpose == pb.PersistPurpose_PERSIST_PURPOSE_UNSPECIFIED || s.store.findCopy(id) != nil {
		return createCopy()
	}
	defer s.admittedSize.Add(-id.size)
	if !s.hasSpace(s.admittedSize.Add(id.size)+pinSpaceSize, purpose == pb.PersistPurpose_PERSIST_PURPOSE_OPTIONAL_REPAIR) {
		return errNoSpace
	}
	return createCopy()
}

// SetDiskCheck must precede all other calls. A write that finds no space calls isDiskFull, which may
// free some, and is repeated if that returns false.
func (s *Service) SetDiskCheck(isDiskFull func() bool) {
	d := s.store.disk
	d.isDiskFull = isDiskFull
	d.writeAt = func(file *os.File, content []byte, offset int64) (int, error) {
		return repeatAfterShortage(d, func() (int, error) { return file.WriteAt(content, offset) })
	}
}

func repeatAfterShortage[Result any](d *disk, write func() (Result, error)) (Result, error) {
	for count := 0; ; count++ {
		result, err := write()
		if !errors.Is(err, syscall.ENOSPC) || count == maxShortageCount || d.isDiskFull == nil || d.isDiskFull() {
			return result, err
		}
	}
}

// createFile opens path for writing, and keeps its content.
func (d *disk) createFile(path string) (*os.File, error) {
	return repeatAfterShortage(d, func() (*os.File, error) { return os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600) })
}
