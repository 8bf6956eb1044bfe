package cli

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutputFileKeepsItsOwner(t *testing.T) {
	path := filepath.Join(t.TempDir(), "trace")
	require.NoError(t, os.WriteFile(path, nil, 0o666))
	if err := os.Chown(path, 2208, 2210); err != nil {
		t.Skipf("the test needs CAP_CHOWN: %v", err)
	}
	require.NoError(t, writeOutputFile(path, []byte("text")))
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &status))
	require.Equal(t, []uint32{2208, 2210}, []uint32{status.Uid, status.Gid})
}
