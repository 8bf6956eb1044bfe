package artifact

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
)

// After a failed fsync of a directory the kernel may have dropped its new entries, and lets the next fsync succeed.
// An entry from before the failure therefore counts only once it has been written again. Only the rename of another
// file does that without a moment in which the name is absent.

// directorySyncs tracks the fsync calls of one directory.
type directorySyncs struct {
	// mutex is held for reading during each call.
	mutex        sync.RWMutex
	failureCount atomic.Uint64
}

// syncFailureSuffix names an empty file beside a directory. Its modification time is that of the directory's last failed fsync.
const syncFailureSuffix = ".sync_failure"

// recordSyncFailure informs the next process, which may still see the dropped entries of directory in the
// kernel's cache. The record needs no fsync, because it matters only while that cache lasts.
func recordSyncFailure(directory string) error {
	return os.WriteFile(directory+syncFailureSuffix, nil, 0o600)
}

// loadSyncFailures counts the failures that earlier processes have recorded. It must follow the loading of the copies and pins.
func (s *store) loadSyncFailures() {
	if _, err := os.Stat(s.disk.pinDirectory + syncFailureSuffix); !errors.Is(err, fs.ErrNotExist) {
		s.disk.pinSyncs.failureCount.Add(1)
	}
	info, err := os.Stat(s.disk.objectDirectory + syncFailureSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	failureCount := s.disk.objectSyncs.failureCount.Add(1)
	s.visitObjects(func(_ digest, o *object) {
		if err == nil && o.copy != nil && o.copy.modifiedTime.After(info.ModTime()) {
			o.copy.syncFailureCount = failureCount
		}
	})
}

// syncDirectory runs fsync for the entries that were created after failureCount failures. It fails if there have been more.
func (d *disk) syncDirectory(path string, syncs *directorySyncs, failureCount uint64) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	syncs.mutex.RLock()
	if err = d.syncFile(directory); err != nil {
		syncs.failureCount.Add(1)
		err = errors.Join(err, recordSyncFailure(path))
	}
	syncs.mutex.RUnlock()
	// A concurrent call may have consumed the error, and not have counted it yet.
	syncs.mutex.Lock()
	defer syncs.mutex.Unlock()
	if err == nil && syncs.failureCount.Load() != failureCount {
		err = fmt.Errorf("a concurrent fsync of %s has failed", path)
	}
	return err
}

// renewDirectoryEntry replaces the file of id with a copy, if it is not durable and got its name before failureCount failures.
func (s *store) renewDirectoryEntry(id contentID, failureCount uint64) error {
	var stale *storedCopy
	s.visitObject(id.digest, func(o *object) {
		if o.copy != nil && !o.copy.isDurable && o.copy.syncFailureCount < failureCount {
			stale = o.copy
		}
	})
	if stale == nil {
		return nil
	}
	temporary, err := s.createTemporary(io.Discard)
	if err != nil {
		return err
	}
	defer temporary.close()
	if err := errors.Join(s.readCopy(id, temporary), temporary.flushChunks(), s.disk.syncFile(temporary.file)); err != nil {
		return err
	}
	info, err := temporary.file.Stat()
	s.changeObject(id.digest, func(o *object) {
		if err == nil && o.copy == stale {
			if err = s.renameCopyLocked(temporary, id, info, stale.source); err == nil {
				o.copy = temporary.stored
			}
		}
	})
	return err
}

// renewDirectoryEntry replaces the file of the log with a copy, if its entry is not durable and an fsync has failed since.
func (l *pinLog) renewDirectoryEntry() error {
	failureCount := l.disk.pinSyncs.failureCount.Load()
	if failureCount == 0 || l.isEntryDurable.Load() {
		return nil
	}
	l.renewalMutex.Lock()
	defer l.renewalMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.syncFailureCount >= failureCount {
		return nil
	}
	content, err := os.ReadFile(l.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := os.CreateTemp(l.disk.temporaryDirectory, "")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, l.disk.syncFile(file), file.Close()); err == nil {
		err = os.Rename(file.Name(), l.path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	_ = l.file.Close() // It may be nil.
	l.file, l.syncFailureCount = nil, failureCount
	return nil
}
