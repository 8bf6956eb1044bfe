package command

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// Ctrl-Z can reach the supervisor of a console command just before it leaves the foreground group, which alone gets the SIGCONT.
func TestInPlaceSupervisorIsNotSuspended(t *testing.T) {
	command := startInPlaceScript(t, newInPlaceGroup(t, FreezerAuto), `echo $PPID $$; exec sleep 600`)
	waitUntil(t, "the process ids", func() bool { return strings.HasSuffix(readStdout(command), "\n") })
	for index, signal := range []unix.Signal{unix.SIGTSTP, unix.SIGKILL} {
		pid, err := strconv.Atoi(strings.Fields(readStdout(command))[index])
		require.NoError(t, err)
		require.NoError(t, unix.Kill(pid, signal))
	}
	waitForClose(t, command.Done(), "the end of the command")
}

func TestInPlaceCommandInheritsAnIgnoredSuspension(t *testing.T) {
	output, err := newClient(t, `trap '' TSTP; exec "$@"`, FreezerAuto, "", "cat /proc/self/status").Output()
	require.NoError(t, err)
	require.True(t, kernel.HasSignal(output, "SigIgn:", unix.SIGTSTP), "%s", output)
}
