package artifact

import (
	"encoding/hex"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// pin is one build's claim on an object.
type pin struct {
	build        uint64
	kind         pinKind
	isDurable    bool // this process has run fsync on a pinSynced record
	isReplicated bool // the nodes of object.placement have confirmed the pin
}

// storedCopy describes one file. A replacement has another storedCopy, so that a result obtained
// from the old file never applies to the new one. The object's lock guards the fields.
type storedCopy struct {
	isDurable    bool      // this process has run fsync on the file and its directory
	modifiedTime time.Time // of the file when it was last verified
	verifiedTime time.Time
	source       *member // the node that had a copy when this one was fetched, or nil
}

// object is what the node knows about one digest.
type object struct {
	size      int64
	copy      *storedCopy // nil while the file is missing
	pins      []pin       // oldest first
	placement uint64      // the fingerprint of the nodes that repair last confirmed
}

func (o *object) findPin(build uint64) *pin {
	for index := range slices.Backward(o.pins) {
		if o.pins[index].build == build {
			return &o.pins[index]
		}
	}
	return nil
}

func (o *object) raisePin(build uint64, kind pinKind) *pin {
	found := o.findPin(build)
	if found == nil {
		o.pins = append(o.pins, pin{build: build})
		found = &o.pins[len(o.pins)-1]
	}
	found.kind = max(found.kind, kind)
	return found
}

// partition holds the objects with one first digest byte. Its lock also covers renaming and
// deleting their files, so that the index and the directory agree.
type partition struct {
	mutex   sync.Mutex
	objects map[digest]*object
}

// store is the local half of a Service: files and pins, without any network access.
type store struct {
	disk       *disk
	partitions [256]partition
	copySyncs  singleflight.Group // by the address of the storedCopy

	mutex   sync.Mutex // taken after a partition's
	pinLogs map[uint64]*pinLog
	changed map[digest]struct{} // objects that repair has yet to examine
}

func openStore(directory string) (*store, error) {
	d, err := openDisk(directory)
	if err != nil {
		return nil, err
	}
	s := &store{disk: d, pinLogs: map[uint64]*pinLog{}, changed: map[digest]struct{}{}}
	for index := range s.partitions {
		s.partitions[index].objects = map[digest]*object{}
	}
	if err := s.loadPins(); err != nil {
		return nil, err
	}
	return s, s.loadCopies()
}

func (s *store) loadPins() error {
	entries, err := os.ReadDir(s.disk.pinDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		build, err := strconv.ParseUint(entry.Name(), 10, 64)
		if err != nil {
			continue
		}
		records, err := s.getPinLog(build).loadRecords()
		if err != nil {
			return err
		}
		for _, record := range records {
			s.ensureObjectLocked(record.id).raisePin(build, record.kind)
		}
	}
	return nil
}

func (s *store) loadCopies() error {
	entries, err := os.ReadDir(s.disk.objectDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name, err := hex.DecodeString(entry.Name())
		if err != nil || len(name) != len(digest{}) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		s.ensureObjectLocked(contentID{digest(name), info.Size()}).attachCopy(&storedCopy{modifiedTime: info.ModTime()})
	}
	return nil
}

func (s *store) ensureObjectLocked(id contentID) *object {
	objects := s.partitions[id.digest[0]].objects
	if objects[id.digest] == nil {
		objects[id.digest] = &object{size: id.size}
	}
	return objects[id.digest]
}

func (o *object) attachCopy(stored *storedCopy) {
	o.copy = stored
	storedFiles.Inc()
	storedBytes.Add(float64(o.size))
}

func (s *store) deleteCopyLocked(name digest, o *object) {
	if err := removeFile(s.disk.getObjectPath(name)); err != nil {
		slog.Error("cannot delete artifact", "error", err)
	}
	o.copy = nil
	storedFiles.Dec()
	storedBytes.Sub(float64(o.size))
}

// visitObject calls visit with the object locked, if it exists.
func (s *store) visitObject(name digest, visit func(*object)) {
	p := &s.partitions[name[0]]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if o := p.objects[name]; o != nil {
		visit(o)
	}
}

// visitObjects calls visit for every object, with that object locked.
func (s *store) visitObjects(visit func(digest, *object)) {
	for index := range s.partitions {
		p := &s.partitions[index]
		p.mutex.Lock()
		for name, o := range p.objects {
			visit(name, o)
		}
		p.mutex.Unlock()
	}
}

func (s *store) getPinLog(build uint64) *pinLog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pinLogs[build] == nil {
		s.pinLogs[build] = newPinLog(s.disk, build)
	}
	return s.pinLogs[build]
}

func (s *store) markChanged(name digest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changed[name] = struct{}{}
}

func (s *store) takeChanged() map[digest]struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changed := s.changed
	s.changed = map[digest]struct{}{}
	return changed
}

// findCopy returns nil if the node has no file for id.
func (s *store) findCopy(id contentID) (stored *storedCopy) {
	s.visitObject(id.digest, func(o *object) {
		if o.size == id.size {
			stored = o.copy
		}
	})
	return stored
}

// pinCopy pins an existing copy for build, without fsync. It returns errAbsent if there is none.
func (s *store) pinCopy(id contentID, build uint64, kind pinKind) error {
	err := errAbsent
	s.visitObject(id.digest, func(o *object) {
		if o.size == id.size && o.copy != nil {
			err = s.addPinLocked(id, o, build, kind)
		}
	})
	return err
}

func (s *store) addPinLocked(id contentID, o *object, build uint64, kind pinKind) error {
	if existing := o.findPin(build); existing != nil && existing.kind >= kind {
		return nil
	}
	if err := s.getPinLog(build).appendRecords(pinRecord{id, kind}); err != nil {
		return err
	}
	o.raisePin(build, kind)
	if kind >= pinProduced {
		s.markChanged(id.digest)
	}
	return nil
}

// writeCopy stores and pins content. If expected is not nil, other content is refused.
func (s *store) writeCopy(content io.Reader, expected *contentID, build uint64, kind pinKind) (contentID, error) {
	temporary, err := s.disk.createTemporary(io.Discard)
	if err != nil {
		return contentID{}, err
	}
	defer temporary.close()
	if err := copyChunks(temporary, content); err != nil {
		return contentID{}, err
	}
	id := temporary.getID()
	if expected != nil {
		if err := expected.checkMatch(id); err != nil {
			return contentID{}, err
		}
	}
	return id, s.commitCopy(temporary, nil, build, kind)
}

// commitCopy names a complete temporary file by its digest and pins it. An intact existing copy
// stays: it may be durable, which the new file is not. source is as in storedCopy.
func (s *store) commitCopy(temporary *temporaryFile, source *member, build uint64, kind pinKind) error {
	id := temporary.getID()
	if err := s.readCopy(id, io.Discard); err != nil && !errors.Is(err, errAbsent) {
		return err
	}
	info, err := temporary.file.Stat()
	if err != nil {
		return err
	}
	p := &s.partitions[id.digest[0]]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	o := s.ensureObjectLocked(id)
	if o.size != id.size {
		// The size came from a truncated file that had no pin record.
		if o.copy != nil {
			s.deleteCopyLocked(id.digest, o)
		}
		o.size = id.size
	}
	if err := s.addPinLocked(id, o, build, kind); err != nil || o.copy != nil {
		return err
	}
	if err := temporary.renameFile(s.disk.getObjectPath(id.digest)); err != nil {
		return err
	}
	o.attachCopy(&storedCopy{modifiedTime: info.ModTime(), verifiedTime: time.Now(), source: source})
	return nil
}
