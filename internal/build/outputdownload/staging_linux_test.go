package outputdownload

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Clients in two containers can have the same process id.
func TestClientsWithOneProcessIDKeepTheirDownloads(t *testing.T) {
	parent := t.TempDir()
	abandonedPath := filepath.Join(parent, "1")
	require.NoError(t, os.Mkdir(abandonedPath, 0o755))
	first, second := NewStagingArea(parent), NewStagingArea(parent)
	require.NoError(t, first.CreateDirectory())
	download := first.newPath()
	require.NoError(t, os.WriteFile(download, nil, 0o600))
	require.NoError(t, second.CreateDirectory())
	require.NotEqual(t, download, second.newPath())
	require.NoError(t, second.RemoveDirectory())
	require.FileExists(t, download)
	require.NoDirExists(t, abandonedPath)
	require.NoError(t, first.RemoveDirectory())
}
