package health

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func newTestMonitor(t *testing.T) *Monitor {
	m := &Monitor{directory: t.TempDir(), reasons: map[pb.ImpairmentKind]string{}}
	for _, name := range requiredDirectories {
		require.NoError(t, os.MkdirAll(filepath.Join(m.directory, name), 0o700))
	}
	return m
}

func TestHungDiskImpairsTheNodeWhileACheckBlocks(t *testing.T) {
	t.Parallel()
	m := newTestMonitor(t)
	m.disk.mutex.Lock() // as by a CheckDisk whose statfs blocks
	defer m.disk.mutex.Unlock()
	path := filepath.Join(m.directory, probeFileName)
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	m.ProbeDisk(t.Context())
	require.Contains(t, m.GetImpairment().GetReason(), "does not return")
	require.True(t, m.CheckDisk())
	_, err := os.ReadFile(path)
	require.NoError(t, err)
}

func TestFailedOrHungWriteIsReportedUntilOneSucceeds(t *testing.T) {
	m := newTestMonitor(t)
	path := filepath.Join(m.directory, probeFileName)
	require.NoError(t, os.Mkdir(path, 0o700))
	m.ProbeDisk(t.Context())
	require.Contains(t, m.probe.getFailure(), "is a directory")
	require.NoError(t, os.Remove(path))

	// The opening of a FIFO blocks until it has a reader.
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	m.ProbeDisk(t.Context())
	require.Contains(t, m.probe.getFailure(), "does not return")
	reader, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer reader.Close()
	m.ProbeDisk(t.Context())
	require.Empty(t, m.probe.getFailure())
}
