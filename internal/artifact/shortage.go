package artifact

import (
	"errors"
	"os"
	"syscall"
)

// maxShortageCount bounds the repetitions of one write, for a disk that refuses it although it reports free space.
const maxShortageCount = 16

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
