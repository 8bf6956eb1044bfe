package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlotIsLentOnlyOnceItsCommandHasFrozen(t *testing.T) {
	t.Parallel()
	runner := newTestRunner(t, Config{Freezer: FreezerSignal, Slots: 3})
	group := runner.NewGroup("build")
	// Two commands are admitted, but have no goroutine that would confirm a freeze. The third has not started.
	var commands []*Command
	for index := range 3 {
		command := newTestCommand(t, group)
		require.NoError(t, command.AcquireSlots(t.Context(), 1, 0))
		if commands = append(commands, command); index < 2 {
			require.NoError(t, group.admitCommand(t.Context(), command))
		}
	}
	group.FreezeCommands()
	require.Equal(t, 1, runner.GetFreeSlots())

	request, err := newTestCommand(t, runner.NewGroup("other")).requestSlots(2, 0)
	require.NoError(t, err)
	require.Equal(t, 1, runner.GetFreeSlots())
	runner.mutex.Lock()
	group.confirmFreezeLocked(commands[0])
	runner.mutex.Unlock()
	waitForClose(t, request.granted, "the grant of the lent slots")

	group.ThawCommands()
	group.Close()
	require.Equal(t, 1, runner.GetFreeSlots())
}
