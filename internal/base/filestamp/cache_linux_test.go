package filestamp

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// writeStableFile returns the stamp of the file once that is no longer racy.
func writeStableFile(t *testing.T, path, content string) Stamp {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	stamp := ReadStamp(path)
	for stamp.IsRacy() {
		time.Sleep(FineResolution)
	}
	return stamp
}

func readText(file *os.File) (string, error) {
	content, err := io.ReadAll(file)
	return string(content), err
}

func TestValueIsComputedOnceForEachStamp(t *testing.T) {
	var cache Cache[string]
	path, readCount := filepath.Join(t.TempDir(), "file"), 0
	for _, expected := range []string{"old", "new"} {
		stamp := writeStableFile(t, path, expected)
		for range 2 {
			value, err := cache.ComputeValue(path, stamp, func(file *os.File) (string, error) {
				readCount++
				return readText(file)
			})
			require.NoError(t, err)
			require.Equal(t, expected, value)
		}
	}
	require.Equal(t, 2, readCount)
	require.Equal(t, []string{"new"}, cache.ListValues())
}

func TestValueOfRacyFileIsNotKept(t *testing.T) {
	for path := filepath.Join(t.TempDir(), "file"); ; {
		var cache Cache[string]
		require.NoError(t, os.WriteFile(path, []byte("text"), 0o644))
		stamp := ReadStamp(path)
		value, err := cache.ComputeValue(path, stamp, readText)
		require.NoError(t, err)
		require.Equal(t, "text", value)
		if stamp.IsRacy() {
			require.Empty(t, cache.ListValues())
			return
		}
	}
}

func TestChangeOfFileIsAnError(t *testing.T) {
	var cache Cache[string]
	path := filepath.Join(t.TempDir(), "file")
	stamp := writeStableFile(t, path, "old")
	_, err := cache.ComputeValue(path, stamp, func(file *os.File) (string, error) {
		require.NoError(t, os.WriteFile(path, []byte("new"), 0o644))
		return readText(file)
	})
	require.ErrorIs(t, err, ErrChanged)
	require.NoError(t, os.Remove(path))
	_, err = cache.ComputeValue(path, stamp, readText)
	require.ErrorIs(t, err, ErrChanged)
	require.Empty(t, cache.ListValues())
}

func TestFullCacheIsDiscarded(t *testing.T) {
	cache := Cache[string]{MaxCount: 2}
	for _, path := range []string{"a", "b", "c"} {
		cache.AddValue(path, Stamp{}, path)
	}
	require.Equal(t, []string{"c"}, cache.ListValues())
}
