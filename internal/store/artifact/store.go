package artifact

import (
	"cmp"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"allstop/internal/base/ids"
)

// storedCopy describes one file. A replacement has another storedCopy, so that a result obtained
// from the old file never applies to the new one. The object's lock guards the fields.
type storedCopy struct {
	isDurable    bool      // this process has run fsync on the file and its directory
	modifiedTime time.Time // of the file when it was last verified
	verifiedTime time.Time
	source       *member // the node that had a copy when this one was fetched, or nil
	// syncFailureCount is that of the object directory before the file got its name.
	syncFailureCount uint64
}

// store is the local half of a Service: files and pins, without any network access.
type store struct {
	disk       *disk
	partitions [256]partition
	chunks     chunkCache
	copySyncs  singleflight.Group // by the address of the storedCopy
	// refusedSize is the size that a file would have had after the last write for which the disk had no space, until backupMover takes it.
	refusedSize atomic.Int64
	// freeSpace gives up a copy for a write that the disk has refused, and reports whether the write may fit now. It may be nil.
	freeSpace func() bool
	// loadedBackups has the backupMarker records that were read at the start, until takeLoadedBackups.
	loadedBackups []syncKey

	loadMutex    sync.Mutex  // taken before a partition's
	loadedBuilds []ids.Build // whose logs were read at the start, until fsync has covered them

	mutex   sync.Mutex // taken after a partition's
	pinLogs map[ids.Build]*pinLog
	changed map[digest]struct{} // objects that repair has yet to examine
}

func openStore(directory string) (*store, error) {
	d, err := openDisk(directory)
	if err != nil {
		return nil, err
	}
	s := &store{disk: d, pinLogs: map[ids.Build]*pinLog{}, changed: map[digest]struct{}{}}
	for index := range s.partitions {
		s.partitions[index].objects = map[digest]*object{}
	}
	if err := s.loadPins(); err != nil {
		return nil, err
	}
	if err := s.loadCopies(); err != nil {
		return nil, err
	}
	s.loadSyncFailures()
	return s, nil
}

func (s *store) loadPins() error {
	entries, err := os.ReadDir(s.disk.pinDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		number, err := strconv.ParseUint(entry.Name(), 10, 64)
		if err != nil {
			continue
		}
		build := ids.Build(number)
		records, err := s.getPinLog(build).loadRecords()
		// The lost records are like damaged ones. An operator can correct a permission, and then nothing is lost.
		if errors.Is(err, fs.ErrPermission) || isResourceShortage(err) {
			return err
		} else if err != nil {
			slog.Warn("cannot read all pins of a build", "build", build, "error", err)
		}
		addBuild := memoizeSets(newBuildSet(build).addBuilds)
		for _, record := range records {
			if record.kind == backupMarker {
				s.loadedBackups = append(s.loadedBackups, syncKey{pinKey{build, record.group}, record.id})
				continue
			}
			pins := s.ensureObjectLocked(record.id).ensurePins(record.group)
			pins.raisePins(record.kind, addBuild)
			pins.durable = pins.getBuilds(pinSynced)
		}
		s.loadedBuilds = append(s.loadedBuilds, build)
	}
	return nil
}

// takeLoadedBackups omits those without a copy, which backupMover may have deleted.
func (s *store) takeLoadedBackups() []syncKey {
	keys := slices.DeleteFunc(s.loadedBackups, func(key syncKey) bool { return s.findCopy(key.id) == nil })
	s.loadedBackups = nil
	return keys
}

func (s *store) loadCopies() error {
	entries, err := os.ReadDir(s.disk.objectDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		s.loadCopy(entry)
	}
	return nil
}

// loadCopy skips a file with a damaged inode, whose pins make repair restore it. A substitute must follow its original.
func (s *store) loadCopy(entry fs.DirEntry) {
	text, isSubstitute := strings.CutSuffix(entry.Name(), substituteSuffix)
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(digest{}) {
		return
	}
	name := digest(raw)
	info, err := entry.Info()
	if err != nil {
		slog.Warn("skipping damaged artifact", "digest", name, "error", err)
		corruptCopies.Inc()
		if !isSubstitute {
			s.disk.substituted.Store(name, true)
		}
		return
	}
	defer s.partitions[name[0]].lockForChange()()
	o := s.ensureObjectLocked(contentID{name, info.Size()})
	if isSubstitute {
		if o.copy != nil {
			s.deleteCopyLocked(name, o) // A check of the file system has restored the original.
		}
		s.disk.substituted.Store(name, true)
	}
	o.attachCopy(&storedCopy{modifiedTime: info.ModTime()})
}

func (s *store) ensureObjectLocked(id contentID) *object {
	objects := s.partitions[id.digest[0]].objects
	if objects[id.digest] == nil {
		objects[id.digest] = &object{size: id.size}
	}
	return objects[id.digest]
}

// ensureVerifiedObjectLocked is ensureObjectLocked for an id whose size is known to be right.
func (s *store) ensureVerifiedObjectLocked(id contentID) *object {
	o := s.ensureObjectLocked(id)
	if o.size != id.size {
		// The size came from a truncated file that had no pin record.
		if o.copy != nil {
			s.deleteCopyLocked(id.digest, o)
		}
		o.size = id.size
	}
	return o
}

func (o *object) attachCopy(stored *storedCopy) {
	o.copy = stored
	storedFiles.Inc()
	storedBytes.Add(float64(o.size))
}

func (s *store) deleteCopyLocked(name digest, o *object) {
	o.detachCopy()
	s.runFileOperationLocked(name, func() {
		if err := removeFile(s.disk.getObjectPath(name)); err != nil {
			slog.Error("cannot delete artifact", "error", err)
		}
		s.substituteDamagedName(name)
	})
}

// detachCopyLocked removes the copy from the index, and makes room for another if its file is still in the way.
func (s *store) detachCopyLocked(name digest, o *object) {
	o.detachCopy()
	s.runFileOperationLocked(name, func() { s.substituteDamagedName(name) })
}

func (s *store) substituteDamagedName(name digest) {
	if _, err := os.Lstat(s.disk.getObjectPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.disk.substituted.Store(name, true)
	}
}

func (o *object) detachCopy() {
	o.copy = nil
	storedFiles.Dec()
	storedBytes.Sub(float64(o.size))
}

func (s *store) getPinLog(build ids.Build) *pinLog {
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

// pinCopy pins an existing copy, without fsync. It returns errAbsent if there is none.
func (s *store) pinCopy(id contentID, key pinKey, kind pinKind) error {
	err := errAbsent
	s.changeObject(id.digest, func(o *object) {
		if o.size == id.size && o.copy != nil {
			err = s.addPinLocked(id, o, key, kind)
		}
	})
	return err
}

// pinObject records that build may read id, whether or not the node has a copy.
func (s *store) pinObject(id contentID, build ids.Build) error {
	defer s.partitions[id.digest[0]].lockForChange()()
	return s.addPinLocked(id, s.ensureVerifiedObjectLocked(id), pinKey{build: build}, pinFetched)
}

func (s *store) describeCopy(id contentID, build ids.Build) (isPinned, hasCopy bool) {
	s.visitObject(id.digest, func(o *object) {
		if o.size == id.size {
			isPinned, hasCopy = o.isPinnedBy(build), o.copy != nil
		}
	})
	return isPinned, hasCopy
}

func (s *store) addPinLocked(id contentID, o *object, key pinKey, kind pinKind) error {
	if pins := o.findPins(key.group); pins != nil && pins.getBuilds(kind).containsBuild(key.build) || kind == pinFetched && o.isPinnedBy(key.build) {
		return nil
	}
	var err error
	s.runFileOperationLocked(id.digest, func() { err = s.getPinLog(key.build).appendRecords(pinRecord{id, key.group, kind}) })
	if err != nil {
		return err
	}
	o.ensurePins(key.group).raisePins(kind, newBuildSet(key.build).addBuilds)
	if kind >= pinProduced {
		s.markChanged(id.digest)
	}
	return nil
}

// findOwnGroup returns a group of the node with nameHash in which id is pinned, or groupByDigest.
func (s *store) findOwnGroup(id contentID, nameHash uint64) (group replicaGroup) {
	s.visitObject(id.digest, func(o *object) {
		for index := range o.pins {
			if o.pins[index].group.belongsTo(nameHash) {
				group = o.pins[index].group
			}
		}
	})
	return group
}

// writeCopy stores and pins content. accept returns the key of the pin, or refuses the content.
func (s *store) writeCopy(content io.Reader, kind pinKind, accept func(contentID) (pinKey, error)) (contentID, error) {
	temporary, err := s.createTemporary(io.Discard)
	if err != nil {
		return contentID{}, err
	}
	defer temporary.close()
	if err := temporary.copyContent(content); err != nil {
		return contentID{}, err
	}
	id, err := temporary.finishContent()
	if err != nil {
		return contentID{}, err
	}
	key, err := accept(id)
	if err != nil {
		return contentID{}, err
	}
	return id, s.commitCopy(temporary, id, nil, key, kind)
}

// receiveCopy is writeCopy for content that must match expected.
func (s *store) receiveCopy(content io.Reader, expected contentID, build ids.Build, kind pinKind) error {
	_, err := s.writeCopy(content, kind, func(id contentID) (pinKey, error) { return pinKey{build: build}, expected.checkMatch(id) })
	return err
}

// commitFetched is commitCopy for a fetch, whose content must match id.
func (s *store) commitFetched(temporary *temporaryFile, id contentID, source *member, build ids.Build) error {
	actual, err := temporary.finishContent()
	if err := cmp.Or(err, id.checkMatch(actual)); err != nil {
		return err
	}
	return s.commitCopy(temporary, id, source, pinKey{build: build}, pinFetched)
}

// commitCopy names a complete temporary file by its digest and pins it. An intact existing copy
// stays: it may be durable, which the new file is not. source is as in storedCopy.
func (s *store) commitCopy(temporary *temporaryFile, id contentID, source *member, key pinKey, kind pinKind) error {
	if err := s.readCopy(id, io.Discard); err != nil && !errors.Is(err, errAbsent) {
		return err
	}
	info, err := temporary.file.Stat()
	if err != nil {
		return err
	}
	defer s.partitions[id.digest[0]].lockForChange()()
	o := s.ensureVerifiedObjectLocked(id)
	if err := s.addPinLocked(id, o, key, kind); err != nil || o.copy != nil {
		return err
	}
	if err := s.renameCopyLocked(temporary, id, info, source); err != nil {
		return err
	}
	o.attachCopy(temporary.stored)
	return nil
}

// renameCopyLocked gives temporary, whose metadata is info, the name of id, and completes temporary.stored.
func (s *store) renameCopyLocked(temporary *temporaryFile, id contentID, info fs.FileInfo, source *member) error {
	failureCount := s.disk.objectSyncs.failureCount.Load()
	var err error
	s.runFileOperationLocked(id.digest, func() { err = temporary.renameFile(s.disk.getObjectPath(id.digest)) })
	if err != nil {
		return err
	}
	*temporary.stored = storedCopy{modifiedTime: info.ModTime(), verifiedTime: time.Now(), source: source, syncFailureCount: failureCount}
	return nil
}
