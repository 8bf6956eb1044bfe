package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"
)

// snapshotPartSize keeps a value, and the few that share a bbolt page, below bbolt's limit of 2 GiB.
const snapshotPartSize = 256 << 20

// putSnapshot replaces the content of bucket with the encoding of snapshot, in values of up to partSize bytes.
func putSnapshot(bucket *bbolt.Bucket, snapshot *raftpb.Snapshot, partSize int) error {
	encoded, err := encodeMessage(snapshot)
	if err != nil {
		return err
	}
	for key, _ := bucket.Cursor().First(); key != nil; key, _ = bucket.Cursor().First() {
		if err := bucket.Delete(key); err != nil {
			return err
		}
	}
	key, partCount := snapshotKey, 0
	for part := range slices.Chunk(encoded, partSize) {
		if err := bucket.Put(key, part); err != nil {
			return err
		}
		partCount++
		key = fmt.Appendf(nil, "%s-%06d", snapshotKey, partCount)
	}
	return nil
}

// loadSnapshot leaves snapshot empty if bucket is. One checksum covers all parts.
func loadSnapshot(bucket *bbolt.Bucket, snapshot *raftpb.Snapshot) error {
	var parts [][]byte
	if err := bucket.ForEach(func(_, part []byte) error {
		parts = append(parts, part)
		return nil
	}); err != nil || len(parts) == 0 {
		return err
	}
	return decodeMessage(slices.Concat(parts...), snapshot)
}
