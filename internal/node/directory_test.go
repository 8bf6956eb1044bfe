package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDataDirectoryWithForeignFilesIsRefused(t *testing.T) {
	createDirectory := func(names ...string) string {
		directory := t.TempDir()
		for _, name := range names {
			require.NoError(t, os.MkdirAll(filepath.Join(directory, filepath.Dir(name)), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
		}
		return directory
	}
	for _, name := range []string{"artifacts/notes", "cache/notes", "commands/notes", "logs/notes", "views/notes", "views", "pool.json", "cache/lost+found"} {
		directory := createDirectory(name)
		// A refused start must not mark the directory for the next one.
		for range 2 {
			_, err := lockDataDirectory(directory)
			require.ErrorContains(t, err, name)
		}
	}
	for _, names := range [][]string{nil, {"lost+found/1", "node.pem"}, {"lock", "cache/v3/record"}, {"artifacts/format_version", "logs/1"}} {
		unlock, err := lockDataDirectory(createDirectory(names...))
		require.NoError(t, err, names)
		unlock()
	}
	directory := createDirectory("cache/lost+found/1")
	require.ErrorContains(t, checkForeignFiles(directory), "cache/lost+found")
	require.NoError(t, os.Remove(filepath.Join(directory, "cache/lost+found/1")))
	require.NoError(t, checkForeignFiles(directory))
}
