package actioncache

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordOfAnotherKeyIsAMiss(t *testing.T) {
	cache := openTestCache(t, t.TempDir(), 1<<20)
	addRun(t, cache, 1, "state")
	addRun(t, cache, 2, "other")
	first, second := Key{1}, Key{2}
	content, err := os.ReadFile(cache.disk.useFile(getRecordName(first[:])))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cache.disk.useFile(getRecordName(second[:])), content, 0o600))
	require.Contains(t, findRun(t, cache, 2, "state"), "is damaged")
}
