package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"allstop/internal/durablefile"
)

const (
	storageFileName      = "raft.db"
	storageFormatVersion = "1"
	// lockTimeout lets the previous process on the directory finish exiting.
	lockTimeout = 2 * time.Second
)

var (
	// entryBucket maps big-endian indexes to the entries after the snapshot.
	entryBucket = []byte("entries")
	// snapshotBucket has only snapshotKey: bbolt rewrites a value whenever its neighbour changes.
	snapshotBucket = []byte("snapshots")
	snapshotKey    = []byte("snapshot")
	// stateBucket has the following keys.
	stateBucket  = []byte("state")
	versionKey   = []byte("format_version")
	hardStateKey = []byte("hard_state")
)

var syncDuration = promauto.NewHistogram(prometheus.HistogramOpts{
	Name:    "allstop_raft_sync_seconds",
	Help:    "Duration of the synced writes of the Raft log.",
	Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
})

// storage keeps the Raft state in memory, which serves all reads, and in one bbolt file. Each change
// is one synced transaction.
type storage struct {
	*raft.MemoryStorage
	database *bbolt.DB
}

func openStorage(directory string) (*storage, error) {
	if err := durablefile.CreateDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, storageFileName)
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockTimeout, NoFreelistSync: true})
	if errors.Is(err, bbolterrors.ErrTimeout) {
		return nil, fmt.Errorf("another controller uses the data directory %s", directory)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	s := &storage{MemoryStorage: raft.NewMemoryStorage(), database: database}
	if err := errors.Join(database.View(s.loadState), durablefile.SyncDirectory(directory)); err != nil {
		s.close()
		return nil, fmt.Errorf("load %s: %w", path, err)
	}
	return s, nil
}

func (s *storage) close() {
	s.database.Close()
}

func (s *storage) loadState(transaction *bbolt.Tx) error {
	state := transaction.Bucket(stateBucket)
	if state == nil {
		return nil
	}
	if version := string(state.Get(versionKey)); version != storageFormatVersion {
		return fmt.Errorf("format version is %q, but this program reads version %s", version, storageFormatVersion)
	}
	snapshot, hardState := &raftpb.Snapshot{}, &raftpb.HardState{}
	var entries []*raftpb.Entry
	if err := errors.Join(
		proto.Unmarshal(transaction.Bucket(snapshotBucket).Get(snapshotKey), snapshot),
		proto.Unmarshal(state.Get(hardStateKey), hardState),
		transaction.Bucket(entryBucket).ForEach(func(_, value []byte) error {
			entries = append(entries, &raftpb.Entry{})
			return proto.Unmarshal(value, entries[len(entries)-1])
		}),
	); err != nil {
		return err
	}
	// A change of only the commit index is not written.
	hardState.Commit = new(max(hardState.GetCommit(), snapshot.GetMetadata().GetIndex()))
	return s.updateMemory(snapshot, hardState, entries)
}

// saveState replaces the whole log with snapshot, unless that is empty, and its tail with entries.
func (s *storage) saveState(snapshot *raftpb.Snapshot, hardState *raftpb.HardState, entries []*raftpb.Entry, mustSync bool) error {
	if err := s.updateMemory(snapshot, hardState, entries); err != nil || !mustSync && raft.IsEmptySnap(snapshot) {
		return err
	}
	return s.updateFile(func(snapshots, log *bbolt.Bucket) error {
		if !raft.IsEmptySnap(snapshot) {
			if err := errors.Join(putMessage(snapshots, snapshotKey, snapshot), deleteEntries(log, 0, math.MaxUint64)); err != nil {
				return err
			}
		}
		if len(entries) > 0 {
			if err := deleteEntries(log, entries[0].GetIndex(), math.MaxUint64); err != nil {
				return err
			}
		}
		for _, entry := range entries {
			if err := putMessage(log, encodeIndex(entry.GetIndex()), entry); err != nil {
				return err
			}
		}
		return nil
	})
}

// compactLog stores the snapshot at index, and keeps in memory only the entries after previousIndex.
func (s *storage) compactLog(index uint64, confState *raftpb.ConfState, data []byte, previousIndex uint64) error {
	snapshot, err := s.CreateSnapshot(index, confState, data)
	if err != nil {
		return err
	}
	if err := s.Compact(previousIndex); err != nil && !errors.Is(err, raft.ErrCompacted) {
		return err
	}
	return s.updateFile(func(snapshots, log *bbolt.Bucket) error {
		return errors.Join(putMessage(snapshots, snapshotKey, snapshot), deleteEntries(log, 0, index))
	})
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

// updateFile runs update and writes the present hard state, in one synced transaction.
func (s *storage) updateFile(update func(snapshots, log *bbolt.Bucket) error) error {
	defer prometheus.NewTimer(syncDuration).ObserveDuration()
	hardState, _, err := s.InitialState()
	if err != nil {
		return err
	}
	err = s.database.Update(func(transaction *bbolt.Tx) error {
		state, stateErr := transaction.CreateBucketIfNotExists(stateBucket)
		log, logErr := transaction.CreateBucketIfNotExists(entryBucket)
		snapshots, snapshotErr := transaction.CreateBucketIfNotExists(snapshotBucket)
		if err := errors.Join(stateErr, logErr, snapshotErr); err != nil {
			return err
		}
		return errors.Join(state.Put(versionKey, []byte(storageFormatVersion)), putMessage(state, hardStateKey, hardState), update(snapshots, log))
	})
	if err != nil {
		return fmt.Errorf("write %s: %w", s.database.Path(), err)
	}
	return nil
}

func putMessage(bucket *bbolt.Bucket, key []byte, message proto.Message) error {
	data, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return bucket.Put(key, data)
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
