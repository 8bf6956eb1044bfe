package actioncache

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The releases with version 3 stored results that a run no longer gives.
func TestEntriesOfVersion3NeverHit(t *testing.T) { requireNoHitInVersion(t, "v3") }

// A release with version 4 stored the results of commands that had seen empty or stale inputs.
func TestEntriesOfVersion4NeverHit(t *testing.T) { requireNoHitInVersion(t, "v4") }

func requireNoHitInVersion(t *testing.T, version string) {
	directory := t.TempDir()
	cache := openTestCache(t, directory, 1<<20)
	addRun(t, cache, 1, "state")
	if oldPath := filepath.Join(directory, version); cache.disk.directory != oldPath {
		require.NoError(t, os.Rename(cache.disk.directory, oldPath))
	}
	require.Contains(t, findRun(t, openTestCache(t, directory, 1<<20), 1, "state"), "has no run")
	require.NoDirExists(t, filepath.Join(directory, version))
}
