package outputdownload

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"allstop/internal/base/durablefile"
)

// stagingSubdirectoryCount limits the contention of downloads for the kernel's lock of a directory.
const stagingSubdirectoryCount = 8

// StagingArea is the directory that holds the downloads of this process until their installation. It is safe for concurrent use.
type StagingArea struct {
	parent string
	// lock is that of the directory, whose name is random. A process id is not unique among containers.
	lock             *flock.Flock
	pathCount        atomic.Uint64
	reservations     reservations
	restorationMutex sync.Mutex
}

// NewStagingArea returns an area below the directory parent, which must be on the file system of the build directory.
func NewStagingArea(parent string) *StagingArea {
	return &StagingArea{parent: parent, lock: newDirectoryLock(path.Join(parent, rand.Text()))}
}

func newDirectoryLock(directory string) *flock.Flock {
	return flock.New(directory, flock.SetFlag(os.O_RDONLY))
}

// CreateDirectory creates the directory of this process, and removes those of clients that have been killed.
// Tests may run beside a build, so each client has its own.
func (s *StagingArea) CreateDirectory() (err error) {
	entries, _ := os.ReadDir(s.parent) // It may not exist.
	for _, entry := range entries {
		lock := newDirectoryLock(path.Join(s.parent, entry.Name()))
		if isAbandoned, _ := lock.TryRLock(); isAbandoned {
			_ = errors.Join(os.RemoveAll(lock.Path()), lock.Close()) // What stays takes only space.
		}
	}
	directory := s.getDirectory()
	if err := cmp.Or(s.RemoveDirectory(), os.MkdirAll(directory, 0o777), s.lock.Lock()); err != nil {
		return err
	}
	durablefile.SpreadSubdirectories(directory)
	for index := range stagingSubdirectoryCount {
		err = cmp.Or(err, os.Mkdir(path.Join(directory, strconv.Itoa(index)), 0o700))
	}
	return err
}

// RestoreDirectory repeats CreateDirectory if another process has removed the directory.
func (s *StagingArea) RestoreDirectory() error {
	s.restorationMutex.Lock()
	defer s.restorationMutex.Unlock()
	for index := range stagingSubdirectoryCount {
		if !isPresent(path.Join(s.getDirectory(), strconv.Itoa(index))) {
			return s.CreateDirectory()
		}
	}
	return nil
}

func (s *StagingArea) getDirectory() string { return s.lock.Path() }

// RemoveDirectory removes the directory of this process with all downloads that were not installed.
func (s *StagingArea) RemoveDirectory() error {
	err := errors.Join(os.RemoveAll(s.getDirectory()), s.lock.Close())
	_ = os.Remove(s.parent) // Another client may be using it.
	return err
}

func (s *StagingArea) newPath() string {
	number := s.pathCount.Add(1)
	return fmt.Sprintf("%s/%d/%d", s.getDirectory(), number%stagingSubdirectoryCount, number)
}

// ReadFileClock returns the modification time that a file in the build directory would get now.
func (s *StagingArea) ReadFileClock() time.Time {
	filePath := s.newPath()
	defer os.Remove(filePath)
	if err := os.WriteFile(filePath, nil, 0o600); err == nil {
		if info, err := os.Stat(filePath); err == nil {
			return info.ModTime()
		}
	}
	// The installation will report the error.
	return time.Now()
}

func isPresent(filePath string) bool {
	_, err := os.Lstat(filePath)
	return err == nil
}
