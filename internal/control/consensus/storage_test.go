package consensus

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestDamagedFileYieldsNoWrongEntry(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, storageFileName)
	s, err := openStorage(directory, false)
	require.NoError(t, err)
	var entries []*raftpb.Entry
	for index := range uint64(40) {
		entries = append(entries, &raftpb.Entry{Index: new(index + 1), Term: new(uint64(1)), Data: bytes.Repeat([]byte{byte(index + 1)}, 300)})
	}
	require.NoError(t, s.updateFile(&raftpb.HardState{Term: new(uint64(1))}, newLogUpdate(&raftpb.Snapshot{}, entries)))
	s.close()
	intact, err := os.ReadFile(path)
	require.NoError(t, err)

	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 200 {
		damaged := slices.Clone(intact)
		offset := random.IntN(len(bytes.TrimRight(intact, "\x00")))
		switch trial % 4 {
		case 0:
			damaged = damaged[:offset]
		case 1:
			damaged[offset-offset%os.Getpagesize()+random.IntN(64)] ^= 0xff
		default:
			damaged[offset] ^= 0xff
		}
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, storageFileName), damaged, 0o600))
		s, err := openStorage(directory, true)
		require.NoError(t, err, "trial %d", trial)
		if lastIndex := s.getLastPosition().index; lastIndex > 0 {
			loaded, err := s.Entries(1, lastIndex+1, 1<<30)
			require.NoError(t, err)
			for index, entry := range loaded {
				require.Equal(t, entries[index].GetData(), entry.GetData(), "trial %d", trial)
			}
		}
		s.close()
	}

	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(intact, entries[5].GetData(), entries[6].GetData()), 0o600))
	_, err = openStorage(directory, false)
	require.ErrorIs(t, err, errDamaged)
	require.FileExists(t, path)
}
