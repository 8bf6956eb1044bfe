package artifact

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These tests model Linux, which reports a writeback error to the descriptors that were open before
// the first fsync saw it, and to no later one.

func openStoreWithCopy(t *testing.T) (*store, []replicaPins) {
	s, err := openStore(filepath.Join(t.TempDir(), "store"))
	require.NoError(t, err)
	id := computeID([]byte("content"))
	require.NoError(t, s.receiveCopy(strings.NewReader("content"), id, testBuild, pinProduced))
	return s, []replicaPins{{id, groupByDigest, newBuildSet(testBuild)}}
}

func TestConcurrentSyncDoesNotConfirmCopyAfterFailedFsync(t *testing.T) {
	s, replicas := openStoreWithCopy(t)
	var isReported atomic.Bool
	secondResult := make(chan error, 1)
	s.disk.syncFile = func(file *os.File) error {
		if file.Name() != s.disk.getObjectPath(replicas[0].id.digest) || isReported.Swap(true) {
			return nil
		}
		go func() { secondResult <- s.makeDurable(replicas) }()
		time.Sleep(100 * time.Millisecond)
		return syscall.EIO
	}
	require.ErrorIs(t, s.makeDurable(replicas), syscall.EIO)
	require.Error(t, <-secondResult)
}

func TestSyncOfDiscardedCopyLeavesErrorOfReplacement(t *testing.T) {
	s, replicas := openStoreWithCopy(t)
	id := replicas[0].id
	discarded := s.findCopy(id)
	s.discardCopy(id, discarded, io.ErrUnexpectedEOF)
	require.NoError(t, s.receiveCopy(strings.NewReader("content"), id, testBuild, pinFetched))
	var isReported atomic.Bool
	s.disk.syncFile = func(file *os.File) error {
		if file.Name() != s.disk.getObjectPath(id.digest) || isReported.Swap(true) {
			return nil
		}
		return syscall.EIO
	}
	require.Error(t, s.syncCopy(id, discarded))
	require.ErrorIs(t, s.makeDurable(replicas), syscall.EIO)
}

func TestPinLogIsOpenedForFsyncBeforeWrite(t *testing.T) {
	s, replicas := openStoreWithCopy(t)
	path := s.getPinLog(testBuild).path
	// After the write, the name of the log leads to another file, which distinguishes a later descriptor.
	var written os.FileInfo
	s.disk.writeAt = func(file *os.File, content []byte, offset int64) (size int, err error) {
		if written, err = file.Stat(); err != nil {
			return 0, err
		}
		if err := os.Rename(path, path+".written"); err != nil {
			return 0, err
		}
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			return 0, err
		}
		return file.WriteAt(content, offset)
	}
	s.disk.syncFile = func(file *os.File) error {
		if info, err := file.Stat(); err == nil && file.Name() == path && os.SameFile(info, written) {
			return syscall.EIO
		}
		return nil
	}
	require.ErrorIs(t, s.makeDurable(replicas), syscall.EIO)
}
