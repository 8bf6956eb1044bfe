package health

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedOrHungWriteIsReportedUntilOneSucceeds(t *testing.T) {
	m := &Monitor{directory: t.TempDir()}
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
