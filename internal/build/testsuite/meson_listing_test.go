package testsuite

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDurationsComeFromTheLogOfMesonTest(t *testing.T) {
	directory := t.TempDir()
	require.Empty(t, readMesonDurations(directory))
	const log = `{"name": "p:unit / a", "command": ["/b/a", "1"], "duration": 2.5, "stdout": "ok"}
{"name": "p / b", "command": ["/b/a", "1"], "duration": 1}
{"name": "p / c", "command": ["/b/c"], "duration": 0.25}
{"name": "p / interrupted", "comm`
	require.NoError(t, os.Mkdir(filepath.Join(directory, "meson-logs"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "meson-logs/testlog.json"), []byte(log), 0o644))
	expected := map[string]time.Duration{joinArguments([]string{"/b/a", "1"}): 2500 * time.Millisecond, "/b/c": 250 * time.Millisecond}
	require.Equal(t, expected, readMesonDurations(directory))
}
