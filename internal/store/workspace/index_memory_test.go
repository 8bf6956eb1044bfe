package workspace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexHasASizeOnceItHasLoadedItsFiles(t *testing.T) {
	const fileCount = 100
	directory := t.TempDir()
	writeFiles(t, directory, generateFiles(fileCount, 1))
	fileSet, err := ScanDirectory(directory)
	require.NoError(t, err)
	index := NewIndex(func() ([]byte, error) { return fileSet.encodedManifest, nil })
	require.Zero(t, index.EstimateMemory())
	_, err = index.ListFiles()
	require.NoError(t, err)
	require.Greater(t, index.EstimateMemory(), 200*fileCount)
}
