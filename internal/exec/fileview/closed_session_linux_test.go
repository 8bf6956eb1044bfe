package fileview

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command"
)

// The end of a build closes its commands while their jobs may still collect outputs.
func TestClosedSessionHasNoResultToCache(t *testing.T) {
	f := newFixture(t, command.Config{})
	r := f.startScript(f.newTree(files{"input": "text"}), "cp input output")
	r.waitForSuccess()
	r.command.Close()
	// The removal of the upper layer passes through this state.
	require.NoError(t, os.MkdirAll(r.getUpperLayer(), 0o755))
	_, err := r.ListChanges(f.storeFile)
	require.ErrorContains(t, err, "closed")
	_, uncacheableReason := r.ListDependencies()
	require.Contains(t, uncacheableReason, "closed")
}
