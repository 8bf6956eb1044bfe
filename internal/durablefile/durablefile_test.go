package durablefile

import (
	"io/fs"
	"os"
	"path/filepath"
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
