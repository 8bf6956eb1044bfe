package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadConfigNamesTheDefect(t *testing.T) {
	for content, expected := range map[string]string{
		`{`: "not valid JSON",
		`{"version": 2, "controllers": ["a:1"], "credentials": "x"}`: "version 2, expected 1",
		`{"version": 1, "credentials": "x"}`:                         "no controllers",
		`{"version": 1, "controllers": ["a:1"]}`:                     "no credentials",
	} {
		path := filepath.Join(t.TempDir(), "client.json")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := LoadConfig(path)
		require.ErrorContains(t, err, expected)
	}
}
