package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuspendedCommandStaysFrozenAcrossTheThawOfItsGroup(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		suspended, other := startScript(t, group, "while :; do printf x; sleep 0.001; done"), startScript(t, group, "while :; do printf x; sleep 0.001; done")
		waitUntil(t, "the suspension", func() bool { return suspended.SetSuspended(true) })
		frozenOutput := readStdout(suspended)
		requireNoProgress(t, group, other, 5)
		require.Equal(t, frozenOutput, readStdout(suspended))
		suspended.SetSuspended(false)
		waitUntil(t, "new output", func() bool { return readStdout(suspended) != frozenOutput })
		require.True(t, suspended.HasYielded(), "a timer of the command may have expired")
	})
}
