package intercept

import (
	"bytes"
	"crypto/sha256"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLibraryMatchesItsSource(t *testing.T) {
	source, err := os.ReadFile("lookups.c")
	require.NoError(t, err)
	digest := sha256.Sum256(source)
	require.True(t, bytes.Contains(preloadLibrary, digest[:]), "the build id of the library is outdated; run go generate ./internal/intercept")
}
