package poolsession

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/client/exclusion"
)

func TestOutputIsWithheldAfterAnIgnoreFileAppears(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	directory := t.TempDir()
	ignorePath := filepath.Join(directory, "vendor", ".allstopignore")
	require.NoError(t, os.Mkdir(filepath.Dir(ignorePath), 0o755))
	policy := outputPolicy{directory, exclusion.NewTracker(directory, "build.ninja")}
	defer policy.exclusions.Close()
	policy.exclusions.AddRoots([]string{directory})
	require.True(t, policy.canSendOutput(nil, []byte("text")))
	require.NoError(t, os.WriteFile(ignorePath, []byte("key.h\n"), 0o644))
	require.False(t, policy.canSendOutput(nil, []byte("text")))
	require.NoError(t, os.Remove(ignorePath))
	require.False(t, policy.canSendOutput(nil, []byte("text")))
}
