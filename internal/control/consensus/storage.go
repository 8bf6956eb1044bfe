package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/metrics"
)

const (
	storageFileName      = "raft.db"
	lockFileName         = "raft.lock"
	unidentifiedSuffix   = ".unidentified"
	damagedSuffix        = ".damaged"
	storageFormatVersion = "1"
	// lockTimeout lets the previous process on the directory finish exiting.
	lockTimeout    = 2 * time.Second
	lockRetryDelay = 20 * time.Millisecond
)

var (
	// entryBucket maps big-endian indexes to the entries after the snapshot. Its sequence number is the
	// last index of the log, or 0 in the file of an earlier release.
	entryBucket = []byte("entries")
	// snapshotBucket has only the parts of the snapshot, from snapshotKey on: bbolt rewrites a value whenever its neighbour changes.
	snapshotBucket = []byte("snapshots")
	snapshotKey    = []byte("snapshot")
	// stateBucket has the following keys.
	stateBucket  = []byte("state")
	versionKey   = []byte("format_version")
	hardStateKey = []byte("hard_state")
)

var syncDuration = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
	Name:    "allstop_raft_sync_seconds",
	Help:    "Duration of the synced writes of the Raft log.",
	Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
})

// storage keeps the Raft state in memory, which serves all reads, and in one bbolt file. A method that changes
// the memory returns the matching fileUpdate, which the caller passes to updateFile in the same order.
type storage struct {
	*raft.MemoryStorage
	path     string
	lock     *flock.Flock
	database *bbolt.DB
}

// fileUpdate is a change of the file's snapshot and log.
type fileUpdate func(snapshots, log *bbolt.Bucket) error

// errDamaged means that the file does not hold what was written to it.
var errDamaged = errors.New("the file is damaged")

// openStorage sets a damaged file aside and starts empty, if hasPeers says that others can replace its content.
func openStorage(directory string, hasPeers bool) (*storage, error) {
	if err := durablefile.CreateDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	s := &storage{MemoryStorage: raft.NewMemoryStorage(), path: filepath.Join(directory, storageFileName), lock: flock.New(filepath.Join(directory, lockFileName))}
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	if _, err := s.lock.TryLockContext(ctx, lockRetryDelay); errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("another controller uses the data directory %s", directory)
	} else if err != nil {
		return nil, err
	}
	err := s.readFile()
	if errors.Is(err, errDamaged) && hasPeers {
		slog.Warn("starting with an empty disk", "error", err, "damaged_file", s.path+damagedSuffix)
		s.MemoryStorage, err = raft.NewMemoryStorage(), os.Rename(s.path, s.path+damagedSuffix)
	}
	if err == nil {
		err = s.replaceFile()
	}
	if err != nil {
		s.close()
		return nil, fmt.Errorf("load %s: %w", s.path, err)
	}
	return s, nil
}

// readFile loads the file, if there is one. bbolt reacts to a damaged page with a panic or a memory fault.
func (s *storage) readFile() (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	if info, err := os.Stat(s.path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	database, err := bbolt.Open(s.path, 0, &bbolt.Options{ReadOnly: true})
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	defer database.Close()
	return database.View(s.loadState)
}

// replaceFile writes the state in memory to a new file. The checksums do not cover the old file's page
// structure, so writing to that one could crash.
func (s *storage) replaceFile() error {
	newPath := s.path + ".new"
	err := os.RemoveAll(newPath)
	if err != nil {
		return err
	}
	if s.database, err = bbolt.Open(newPath, 0o600, &bbolt.Options{NoFreelistSync: true}); err != nil {
		return err
	}
	snapshot, entries, err := s.getLog()
	if err != nil {
		return err
	}
	if err := s.updateFile(s.getHardState(), newLogUpdate(snapshot, entries)); err != nil {
		return err
	}
	if err := os.Rename(newPath, s.path); err != nil {
		return err
	}
	return durablefile.SyncDirectory(filepath.Dir(s.path))
}

func (s *storage) close() {
	if s.database != nil {
		s.database.Close()
	}
	s.lock.Close()
}

func (s *storage) loadState(transaction *bbolt.Tx) error {
	state := transaction.Bucket(stateBucket)
	if state == nil {
		return fmt.Errorf("%w: it has no bucket %s", errDamaged, stateBucket)
	}
	version := string(state.Get(versionKey))
	if _, err := strconv.Atoi(version); err != nil {
		return fmt.Errorf("%w: format version is %q", errDamaged, version)
	}
	if version != storageFormatVersion {
		return fmt.Errorf("format version is %q, but this program reads version %s", version, storageFormatVersion)
	}
	snapshot, hardState := &raftpb.Snapshot{}, &raftpb.HardState{}
	var entries []*raftpb.Entry
	if err := errors.Join(
		loadSnapshot(transaction.Bucket(snapshotBucket), snapshot),
		decodeMessage(state.Get(hardStateKey), hardState),
		transaction.Bucket(entryBucket).ForEach(func(_, value []byte) error {
			entries = append(entries, &raftpb.Entry{})
			return decodeMessage(value, entries[len(entries)-1])
		}),
	); err != nil {
		return err
	}
	lastIndex := snapshot.GetMetadata().GetIndex()
	for _, entry := range entries {
		if lastIndex++; entry.GetIndex() != lastIndex {
			return fmt.Errorf("%w: entry %d is missing", errDamaged, lastIndex)
		}
	}
	if hardState.GetCommit() > lastIndex {
		return fmt.Errorf("%w: committed entry %d is missing", errDamaged, hardState.GetCommit())
	}
	if expectedIndex := transaction.Bucket(entryBucket).Sequence(); lastIndex < expectedIndex {
		return fmt.Errorf("%w: entry %d is missing", errDamaged, expectedIndex)
	} else if expectedIndex == 0 && lastIndex > 0 {
		// Earlier releases did not call mirrorMetaPage.
		if err := checkMetaPages(transaction.DB()); err != nil {
			return err
		}
	}
	// A change of only the commit index is not written.
	hardState.Commit = new(max(hardState.GetCommit(), snapshot.GetMetadata().GetIndex()))
	return s.updateMemory(snapshot, hardState, entries)
}

// saveState replaces the whole log with snapshot, unless that is empty, and its tail with entries. The update
// is nil if the file need not change.
func (s *storage) saveState(snapshot *raftpb.Snapshot, hardState *raftpb.HardState, entries []*raftpb.Entry, mustSync bool) (fileUpdate, error) {
	if err := s.updateMemory(snapshot, hardState, entries); err != nil || !mustSync && raft.IsEmptySnap(snapshot) {
		return nil, err
	}
	return newLogUpdate(snapshot, entries), nil
}

func newLogUpdate(snapshot *raftpb.Snapshot, entries []*raftpb.Entry) fileUpdate {
	return func(snapshots, log *bbolt.Bucket) error {
		if !raft.IsEmptySnap(snapshot) {
			if err := errors.Join(putSnapshot(snapshots, snapshot, snapshotPartSize), deleteEntries(log, 0, math.MaxUint64),
				log.SetSequence(snapshot.GetMetadata().GetIndex())); err != nil {
				return err
			}
		}
		if len(entries) > 0 {
			if err := errors.Join(deleteEntries(log, entries[0].GetIndex(), math.MaxUint64), log.SetSequence(entries[len(entries)-1].GetIndex())); err != nil {
				return err
			}
		}
		for _, entry := range entries {
			if err := putMessage(log, encodeIndex(entry.GetIndex()), entry); err != nil {
				return err
			}
		}
		return nil
	}
}

// compactLog stores the snapshot at index, and keeps in memory only the entries after previousIndex.
func (s *storage) compactLog(index uint64, confState *raftpb.ConfState, data []byte, previousIndex uint64) (fileUpdate, error) {
	snapshot, err := s.CreateSnapshot(index, confState, data)
	if err != nil {
		return nil, err
	}
	if err := s.Compact(previousIndex); err != nil && !errors.Is(err, raft.ErrCompacted) {
		return nil, err
	}
	return func(snapshots, log *bbolt.Bucket) error {
		return errors.Join(putSnapshot(snapshots, snapshot, snapshotPartSize), deleteEntries(log, 0, index))
	}, nil
}

// getLog returns the snapshot and all entries after it.
func (s *storage) getLog() (*raftpb.Snapshot, []*raftpb.Entry, error) {
	snapshot, err := s.Snapshot()
	previousIndex, lastIndex := snapshot.GetMetadata().GetIndex(), s.getLastPosition().index
	if err != nil || lastIndex <= previousIndex {
		return snapshot, nil, err
	}
	entries, err := s.Entries(previousIndex+1, lastIndex+1, math.MaxUint64)
	return snapshot, entries, err
}

func (s *storage) getHardState() *raftpb.HardState {
	hardState, _, _ := s.InitialState() // It cannot fail for a MemoryStorage.
	return hardState
}

// getState describes the memory, which may be ahead of the file.
func (s *storage) getState() storageState {
	return storageState{term: s.getHardState().GetTerm(), last: s.getLastPosition()}
}

func (s *storage) getLastPosition() logPosition {
	// Neither call can fail for the last entry of a MemoryStorage.
	index, _ := s.LastIndex()
	term, _ := s.Term(index)
	return logPosition{term: term, index: index}
}

func (s *storage) updateMemory(snapshot *raftpb.Snapshot, hardState *raftpb.HardState, entries []*raftpb.Entry) error {
	if !raft.IsEmptySnap(snapshot) {
		if err := s.ApplySnapshot(snapshot); err != nil {
			return err
		}
	}
	if !raft.IsEmptyHardState(hardState) {
		if err := s.SetHardState(hardState); err != nil {
			return err
		}
	}
	return s.Append(entries)
}

// updateFile runs updates, if there are any, and writes hardState, in one synced transaction. It does not use the memory.
func (s *storage) updateFile(hardState *raftpb.HardState, updates ...fileUpdate) error {
	if len(updates) == 0 {
		return nil
	}
	defer prometheus.NewTimer(syncDuration).ObserveDuration()
	err := s.database.Update(func(transaction *bbolt.Tx) error {
		state, stateErr := transaction.CreateBucketIfNotExists(stateBucket)
		log, logErr := transaction.CreateBucketIfNotExists(entryBucket)
		snapshots, snapshotErr := transaction.CreateBucketIfNotExists(snapshotBucket)
		if err := errors.Join(stateErr, logErr, snapshotErr); err != nil {
			return err
		}
		for _, update := range updates {
			if err := update(snapshots, log); err != nil {
				return err
			}
		}
		return errors.Join(state.Put(versionKey, []byte(storageFormatVersion)), putMessage(state, hardStateKey, hardState))
	})
	if err == nil {
		err = mirrorMetaPage(s.database)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", s.path, err)
	}
	return nil
}

func putMessage(bucket *bbolt.Bucket, key []byte, message proto.Message) error {
	value, err := encodeMessage(message)
	if err != nil {
		return err
	}
	return bucket.Put(key, value)
}

func encodeMessage(message proto.Message) ([]byte, error) {
	data, err := proto.Marshal(message)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), err
}

// decodeMessage verifies the checksum that encodeMessage appends; bbolt has none for values.
func decodeMessage(value []byte, message proto.Message) error {
	size := len(value) - crc32.Size
	if size < 0 || crc32.ChecksumIEEE(value[:size]) != binary.BigEndian.Uint32(value[size:]) {
		return fmt.Errorf("%w: a value of %d bytes has a wrong checksum", errDamaged, len(value))
	}
	return proto.Unmarshal(value[:size], message)
}

// deleteEntries deletes the entries from firstIndex to lastIndex, inclusive.
func deleteEntries(log *bbolt.Bucket, firstIndex, lastIndex uint64) error {
	var indexes []uint64
	cursor := log.Cursor()
	for key, _ := cursor.Seek(encodeIndex(firstIndex)); key != nil && binary.BigEndian.Uint64(key) <= lastIndex; key, _ = cursor.Next() {
		indexes = append(indexes, binary.BigEndian.Uint64(key))
	}
	for _, index := range indexes {
		if err := log.Delete(encodeIndex(index)); err != nil {
			return err
		}
	}
	return nil
}

func encodeIndex(index uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, index)
}
