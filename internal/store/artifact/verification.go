package artifact

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"syscall"
	"time"
)

// openedCopy is a readable copy of the right size, whose content is not verified.
type openedCopy struct {
	*os.File
	store        *store
	id           contentID
	stored       *storedCopy
	modifiedTime time.Time
}

// openCopy returns errAbsent if there is no copy, or if it was damaged and is now discarded.
func (s *store) openCopy(id contentID) (*openedCopy, error) {
	stored := s.findCopy(id)
	if stored == nil {
		return nil, errAbsent
	}
	file, err := os.Open(s.disk.getObjectPath(id.digest))
	if err != nil {
		return nil, s.discardIfDamaged(id, stored, err)
	}
	info, err := file.Stat()
	if err == nil && info.Size() != id.size {
		err = fmt.Errorf("%w: file has %d bytes, expected %d", ErrCorrupt, info.Size(), id.size)
	}
	if err != nil {
		_ = file.Close()
		return nil, s.discardIfDamaged(id, stored, err)
	}
	return &openedCopy{file, s, id, stored, info.ModTime()}, nil
}

// verifyContent copies the content to destination. After an error, the content of destination is undefined.
// The error is errAbsent if the copy was damaged and is now discarded.
func (c *openedCopy) verifyContent(destination io.Writer) error {
	hashed := newHashingWriter(destination)
	err := hashed.copyContent(io.NewSectionReader(c, 0, c.id.size))
	actual, writeError := hashed.finishContent()
	if writeError != nil {
		return writeError
	}
	if err == nil {
		err = c.id.checkMatch(actual)
	}
	if err != nil {
		return c.store.discardIfDamaged(c.id, c.stored, err)
	}
	c.store.visitObject(c.id.digest, func(*object) {
		c.stored.modifiedTime, c.stored.verifiedTime = c.modifiedTime, time.Now()
	})
	return nil
}

// readCopy combines openCopy and verifyContent.
func (s *store) readCopy(id contentID, destination io.Writer) error {
	opened, err := s.openCopy(id)
	if err != nil {
		return err
	}
	defer opened.Close()
	return opened.verifyContent(destination)
}

// isResourceShortage reports whether err is a condition of the process or the machine, and says nothing about a file.
func isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// discardIfDamaged stops using stored and returns errAbsent if cause is a fault of the file. It returns any other
// cause unchanged. A file that may be intact, as with a wrong owner, stays on the disk until a verified copy replaces it.
func (s *store) discardIfDamaged(id contentID, stored *storedCopy, cause error) error {
	switch _, isFileError := errors.AsType[*fs.PathError](cause); {
	case errors.Is(cause, ErrCorrupt), errors.Is(cause, fs.ErrNotExist), errors.Is(cause, syscall.EIO):
		s.discardCopy(id, stored, cause)
	case isFileError && !isResourceShortage(cause):
		s.dropCopy(id, stored, cause, s.detachCopyLocked)
	default:
		return cause
	}
	return errAbsent
}

// discardCopy deletes stored but keeps the pins, so that repair restores a replica.
func (s *store) discardCopy(id contentID, stored *storedCopy, cause error) {
	s.dropCopy(id, stored, cause, s.deleteCopyLocked)
}

// dropCopy calls removeLocked unless stored has been replaced.
func (s *store) dropCopy(id contentID, stored *storedCopy, cause error, removeLocked func(digest, *object)) {
	s.changeObject(id.digest, func(o *object) {
		if o.copy == stored {
			slog.Warn("discarding damaged artifact", "digest", id.digest, "error", cause)
			corruptCopies.Inc()
			removeLocked(id.digest, o)
			s.markChanged(id.digest)
		}
	})
}
