package command

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThreadLimitGrowsWithSlots(t *testing.T) {
	t.Parallel()
	runner := newTestRunner(t, Config{Slots: 2})
	runner.platform.(*linuxPlatform).threadCapacity = 450
	for slotCount, expectedCode := range map[int]int{1: KilledExitCode, 2: 0} {
		command := newTestCommand(t, runner.NewGroup("build"))
		require.NoError(t, command.AcquireSlots(t.Context(), slotCount, 0))
		script := fmt.Sprintf(`for i in $(seq 200); do sleep 600 & done; [ %d = 0 ] || wait`, expectedCode)
		require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"sh", "-c", script}}))
		waitForClose(t, command.Done(), "the end of the command")
		require.Equal(t, expectedCode, command.GetExit().Code)
	}
}
