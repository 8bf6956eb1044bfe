package artifact

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
)

func TestFullDiskFailsWriteAndAllowsRewrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	n := c.nodes[0]
	content := generateContent(1, 3*chunkSize)
	ref := c.nodes[1].putContent(content)
	// The disk fills within the content, and then within the pin record.
	for _, freeSize := range []int64{chunkSize + 5, ref.GetSize() + 5} {
		n.freeSize.Store(freeSize)
		_, err := n.PutContent(testBuild, bytes.NewReader(content), false)
		require.ErrorIs(t, err, syscall.ENOSPC)
		n.freeSize.Store(freeSize)
		require.ErrorIs(t, n.FetchArtifact(c.ctx, testBuild, ref), syscall.ENOSPC)
		for _, directory := range []string{n.store.disk.objectDirectory, n.store.disk.temporaryDirectory} {
			entries, err := os.ReadDir(directory)
			require.NoError(t, err)
			require.Empty(t, entries)
		}
	}
	n.freeSize.Store(1 << 30)
	n.putContent(content)
	n = n.restartNode(n.directory)
	n.store.collectGarbage(func(ids.Build) bool { return false }, true)
	require.True(t, n.hasIntactFile(ref))
}

func TestStoreRecoversFromPowerLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	n := c.nodes[0]
	truncated, intact := n.putContent([]byte("truncated")), n.putContent([]byte("intact"))
	orphan := n.putContent([]byte("orphan"))
	require.NoError(t, os.Truncate(n.getPath(truncated), 0))
	require.NoError(t, os.Remove(newPinLog(n.store.disk, testBuild).path))
	require.NoError(t, os.WriteFile(filepath.Join(n.store.disk.temporaryDirectory, "partial"), nil, 0o600))

	n = n.restartNode(n.directory)
	require.NoFileExists(t, filepath.Join(n.store.disk.temporaryDirectory, "partial"))
	n.store.collectGarbage(func(ids.Build) bool { return true }, false)
	n.requireContent(intact, []byte("intact"))
	require.ErrorIs(t, n.FetchArtifact(c.ctx, testBuild, truncated), ErrLost)
	n.requireContent(n.putContent([]byte("truncated")), []byte("truncated"))
	n.store.collectGarbage(func(ids.Build) bool { return false }, true)
	require.NoFileExists(t, n.getPath(orphan))
	require.True(t, n.hasIntactFile(intact))
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "format_version"), []byte("1\n"), 0o600))
	_, err := openStore(directory)
	require.EqualError(t, err, `format version is "1", expected 2`)
}

func FuzzDamagedPinRecordHidesNoOther(f *testing.F) {
	f.Add(uint(50), byte(1), []byte("torn"))
	f.Fuzz(func(t *testing.T, offset uint, mask byte, tail []byte) {
		var records []pinRecord
		for index := range 3 {
			records = append(records, pinRecord{computeID(make([]byte, index)), replicaGroup(index), pinKind(index + 1)})
		}
		encoded := encodePinRecords(records)
		offset %= uint(len(encoded))
		encoded[offset] ^= mask | 1
		damagedIndex := int(offset) / pinRecordSize
		decoded := decodePinRecords(append(encoded, tail...))
		require.LessOrEqual(t, len(decoded), 2+len(tail)/pinRecordSize)
		require.Equal(t, slices.Delete(records, damagedIndex, damagedIndex+1), decoded[:2])
	})
}
