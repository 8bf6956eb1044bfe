package actioncache

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The releases with version 3 stored results that a run no longer gives.
func TestEntriesOfVersion3NeverHit(t *testing.T) {
	directory := t.TempDir()
	cache := openTestCache(t, directory, 1<<20)
	addRun(t, cache, 1, "state")
	if oldPath := filepath.Join(directory, "v3"); cache.disk.directory != oldPath {
		require.NoError(t, os.Rename(cache.disk.directory, oldPath))
	}
	require.Contains(t, findRun(t, openTestCache(t, directory, 1<<20), 1, "state"), "has no run")
	require.NoDirExists(t, filepath.Join(directory, "v3"))
}
