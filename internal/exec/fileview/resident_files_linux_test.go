package fileview

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/base/filestamp"
	"allstop/test/harness"
)

func TestResidentFileIsReadAgainAfterAWriteOrAnEviction(t *testing.T) {
	// The size ends within a page, and needs two reads of the page table.
	const size = 17<<20 + 1
	path, files := filepath.Join(t.TempDir(), "file"), &residentFiles{}
	defer files.unmapFiles()
	require.NoError(t, os.WriteFile(path, make([]byte, size), 0o600))
	checksum, err := computeChecksum(path)
	require.NoError(t, err)
	stamp := filestamp.ReadStamp(path)
	waitUntilResident := func() {
		harness.WaitUntil(t, "the file is resident", func() bool {
			require.True(t, files.matchesChecksum(path, size, checksum))
			return files.isResident(stamp, checksum)
		})
	}
	// isResident uses readPageEntries only on older kernels.
	table, err := os.Open("/proc/self/pagemap")
	require.NoError(t, err)
	defer table.Close()
	getMapping := func() []byte { return files.byInode[inodeKey{stamp.Device, stamp.Inode}].mapping }
	harness.WaitUntil(t, "the page table has all pages", func() bool {
		return files.matchesChecksum(path, size, checksum) && getMapping() != nil && readPageEntries(int(table.Fd()), getMapping())
	})
	for _, offset := range []int{0, 16 << 20, size - 1} {
		waitUntilResident()
		require.False(t, files.matchesChecksum(path, size, checksum+1))
		// Like an eviction, this removes a page from the page table. A read of the file must not put it back.
		require.NoError(t, unix.Madvise(getMapping()[offset:offset+1], unix.MADV_DONTNEED))
		_, err := os.ReadFile(path)
		require.NoError(t, err)
		require.False(t, files.isResident(stamp, checksum), offset)
		require.False(t, readPageEntries(int(table.Fd()), getMapping()), offset)
	}
	waitUntilResident()
	require.NoError(t, unix.Madvise(getMapping(), unix.MADV_DONTNEED))
	require.False(t, files.isResident(stamp, checksum))
	waitUntilResident()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{1}, size/2)
	require.NoError(t, err)
	require.NoError(t, filestamp.SetModificationTime(path, stamp.ModifiedNs))
	require.False(t, files.matchesChecksum(path, size, checksum))
}
