package durablefile

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyReplaceFileOverwrites(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "state")
	requireFile := func(expectedContent string, expectedMode fs.FileMode) {
		t.Helper()
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expectedContent, string(content))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, expectedMode, info.Mode())
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, 1, "a temporary file remains")
	}

	require.NoError(t, CreateFile(path, []byte("first"), 0o600))
	require.ErrorIs(t, CreateFile(path, []byte("second"), 0o644), fs.ErrExist)
	requireFile("first", 0o600)
	require.NoError(t, ReplaceFile(path, []byte("third"), 0o644))
	requireFile("third", 0o644)
}

func TestCreateDirectorySyncsParentOfEachNewDirectory(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "a", "b")
	var syncedPaths []string
	for range 2 {
		require.NoError(t, createDirectory(path+"/", 0o700, func(parent string) error {
			syncedPaths = append(syncedPaths, parent)
			return SyncDirectory(parent)
		}))
		require.DirExists(t, path)
		require.Equal(t, []string{root, filepath.Dir(path)}, syncedPaths)
	}
}

func TestCreateDirectoryReportsFailures(t *testing.T) {
	root := t.TempDir()
	require.ErrorIs(t, createDirectory(filepath.Join(root, "new"), 0o700, func(string) error { return syscall.EIO }), syscall.EIO)
	filePath := filepath.Join(root, "file")
	require.NoError(t, os.WriteFile(filePath, nil, 0o600))
	require.ErrorIs(t, CreateDirectory(filePath, 0o700), syscall.ENOTDIR)
}
