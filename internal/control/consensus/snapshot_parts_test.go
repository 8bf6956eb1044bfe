package consensus

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"
)

func TestSnapshotIsStoredInParts(t *testing.T) {
	t.Parallel()
	const partSize = 4096
	directory := t.TempDir()
	for _, size := range []int{20 * partSize, 3 * partSize, 10} {
		s, err := openStorage(directory, false)
		require.NoError(t, err)
		expected := &raftpb.Snapshot{Data: bytes.Repeat([]byte{byte(size % 251)}, size), Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))}}
		for _, snapshot := range []*raftpb.Snapshot{{Data: make([]byte, 30*partSize)}, expected} {
			require.NoError(t, s.updateFile(&raftpb.HardState{}, func(snapshots, _ *bbolt.Bucket) error { return putSnapshot(snapshots, snapshot, partSize) }))
		}
		s.close()

		s, err = openStorage(directory, false)
		require.NoError(t, err)
		actual, err := s.Snapshot()
		require.NoError(t, err)
		require.Equal(t, expected.Data, actual.Data)
		s.close()
	}
}
