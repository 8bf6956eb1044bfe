package command

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestYieldedCommandStaysFrozenThroughStops(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		// With a clock that stands still, no turn begins.
		runner.slots.getTime = func() time.Time { return time.Unix(1, 0) }
		low, normal := runner.NewGroup("low"), runner.NewGroup("normal")
		low.SetUser("ci", true)
		printer := newTestCommand(t, low)
		require.NoError(t, printer.AcquireSlots(t.Context(), 8, 0))
		require.NoError(t, printer.StartProcess(t.Context(), Process{Argv: []string{"sh", "-c", "while :; do printf x; sleep 0.001; done"}}))
		frozenOutput := ""
		for cycle := range 20 {
			waitUntil(t, "new output", func() bool { return readStdout(printer) != frozenOutput })
			urgent := newTestCommand(t, normal)
			if cycle%2 == 0 {
				// The slots are lent, so the command yields only at the thaw.
				waitForClose(t, low.FreezeCommands(), "the freeze")
			}
			require.NoError(t, urgent.AcquireSlots(t.Context(), 1, 0))
			waitForClose(t, low.FreezeCommands(), "the freeze")
			frozenOutput = readStdout(printer)
			state, err := printer.getStableState()
			require.NoError(t, err)

			low.ThawCommands()
			require.Equal(t, SlotUse{User: "ci", IsLowPriority: true, YieldedCount: 8}, low.GetSlotUse())
			time.Sleep(5 * time.Millisecond)
			select {
			case <-low.FreezeCommands():
			default:
				t.Fatal("the freeze of a yielded command was not confirmed at once")
			}
			urgent.Close()
			time.Sleep(5 * time.Millisecond)
			require.NoError(t, state.checkStable(nil))
			require.Equal(t, frozenOutput, readStdout(printer))
			low.ThawCommands()
		}

		require.NoError(t, newTestCommand(t, normal).AcquireSlots(t.Context(), 1, 0))
		runner.SetFreeMemoryShare(minFreeMemoryShare / 2)
		waitForClose(t, printer.Done(), "the end of the yielded command")
		require.Equal(t, KilledExitCode, printer.GetExit().Code)
		require.True(t, printer.HasYielded())
	})
}
