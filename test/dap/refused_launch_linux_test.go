package dap_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestInitializedFollowsASlowRefusal(t *testing.T) {
	t.Parallel()
	configPath, program := filepath.Join(t.TempDir(), "client.json"), writeProgram(t, twoStopProgram)
	require.NoError(t, syscall.Mkfifo(configPath, 0o600))
	e := startEditor(t, "dape")
	// The launch is still reading its configuration when the initialized event is first due.
	time.AfterFunc(time.Second, func() { assert.NoError(t, os.WriteFile(configPath, nil, 0o600)) })
	e.expectRefusal("launch", object{"program": program.path, "config": configPath}, "client.json")
	e.waitForEvent("initialized")
}
