package harness

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// RemoveArtifacts deletes the artifacts whose content begins with contentPrefix from the store in dataDirectory.
func RemoveArtifacts(t *testing.T, dataDirectory, contentPrefix string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "artifacts", "objects", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		if strings.HasPrefix(ReadFile(t, path), contentPrefix) {
			require.NoError(t, os.Remove(path))
		}
	}
}
