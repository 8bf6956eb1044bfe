package actioncache

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

func openTestCache(t *testing.T, directory string, capacity int64) *Cache {
	cache, err := Open(Config{Directory: directory, Capacity: capacity, NodeName: "self", ListNodes: func() []*pb.NodeStatus { return nil }})
	require.NoError(t, err)
	return cache
}

// addRun stores a run whose only dependency has state, which is also its stdout.
func addRun(t *testing.T, cache *Cache, key byte, state string) {
	require.NoError(t, cache.AddResult(t.Context(), Key{key}, []*pb.Dependency{{State: []byte(state)}}, &pb.CommandResult{Stdout: []byte(state)}))
}

// findRun returns the stdout of a hit, or the reason of a miss.
func findRun(t *testing.T, cache *Cache, key byte, state string) string {
	result, reason := cache.FindResult(t.Context(), Key{key}, 1, func(dependencies []*pb.Dependency) string {
		if stored := string(dependencies[0].State); stored != state {
			return "not " + stored
		}
		return ""
	})
	return string(result.GetStdout()) + reason
}

func TestRecordKeepsTheNewestDifferentRuns(t *testing.T) {
	cache := openTestCache(t, t.TempDir(), 1<<20)
	for index := range limits.CachedRunCount + 1 {
		addRun(t, cache, 0, fmt.Sprint(index))
		addRun(t, cache, 0, fmt.Sprint(index))
	}
	require.Equal(t, fmt.Sprint("not ", limits.CachedRunCount), findRun(t, cache, 0, "0"))
	require.Equal(t, "1", findRun(t, cache, 0, "1"))
}

func TestLeastRecentlyUsedRecordIsEvicted(t *testing.T) {
	directory := t.TempDir()
	cache := openTestCache(t, directory, 3*blockSize)
	addRun(t, cache, 1, "first")
	addRun(t, cache, 2, "second")
	require.Equal(t, "first", findRun(t, cache, 1, "first"))
	addRun(t, cache, 3, "third")

	require.NoError(t, os.Mkdir(filepath.Join(directory, "v0"), 0o700))
	cache = openTestCache(t, directory, 1<<20)
	require.NoDirExists(t, filepath.Join(directory, "v0"))
	require.Equal(t, "first", findRun(t, cache, 1, "first"))
	require.Contains(t, findRun(t, cache, 2, "second"), "has no run")
	require.Equal(t, "third", findRun(t, cache, 3, "third"))
	cache.ReclaimSpace()
	require.Contains(t, findRun(t, cache, 1, "first"), "has no run")
}

func TestDamagedRecordNeverGivesAnotherResult(t *testing.T) {
	cache := openTestCache(t, t.TempDir(), 1<<20)
	addRun(t, cache, 0, "state")
	path := cache.disk.useFile(getRecordName(make([]byte, len(Key{}))))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for bit := range 8 * len(content) {
		content[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.Regexp(t, "^state$|is damaged|has no run", findRun(t, cache, 0, "state"))
		content[bit/8] ^= 1 << (bit % 8)
	}
}
