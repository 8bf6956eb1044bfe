package command

import (
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/wakeup"
	"allstop/test/harness"
)

const transferSeed = "1"

// compileTransfers returns the program of testdata/transfers.c, and its output without an agent.
func compileTransfers(t *testing.T, flag string) (path, expected string) {
	harness.SkipWithoutPrograms(t, "cc")
	path = filepath.Join(t.TempDir(), "transfers")
	output, err := exec.Command("cc", "-w", flag, "testdata/transfers.c", "-o", path).CombinedOutput()
	if err != nil && flag == "-m32" {
		t.Skipf("cannot compile for i386: %s", output)
	}
	require.NoError(t, err, "%s", output)
	output, err = exec.Command(path, transferSeed).Output()
	require.NoError(t, err)
	return path, string(output)
}

// interruptUntilDone freezes command at seeded intervals. With urgent, every other freeze is a yield to that group.
func interruptUntilDone(t *testing.T, command *Command, urgent *Group) {
	random := rand.New(rand.NewPCG(1, 1))
	for deadline := time.Now().Add(testTimeout); !wakeup.IsClosed(command.Done()); time.Sleep(time.Duration(random.IntN(3000)) * time.Microsecond) {
		require.True(t, time.Now().Before(deadline), "the command has not ended")
		if urgent == nil || random.IntN(2) == 0 {
			waitForClose(t, command.group.FreezeCommands(), "the freeze")
			command.group.ThawCommands()
			continue
		}
		other, err := urgent.NewCommand()
		require.NoError(t, err)
		require.NoError(t, other.AcquireSlots(t.Context(), 1, 0))
		waitUntil(t, "the freeze of the yield", func() bool {
			_, err := command.getStableState()
			return err == nil
		})
		other.Close()
	}
}

func TestStopsAndYieldsShortenNoTransfer(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"-m64", "-m32", "-fsanitize=address"} {
		t.Run(flag, func(t *testing.T) {
			if flag != "-m64" {
				harness.SkipUnlessLong(t)
			}
			t.Parallel()
			program, expected := compileTransfers(t, flag)
			argv := []string{program, transferSeed}
			check := func(t *testing.T, command *Command, urgent *Group) {
				interruptUntilDone(t, command, urgent)
				require.Equal(t, expected, waitForSuccess(t, command))
			}
			t.Run("node", func(t *testing.T) {
				runForFreezers(t, func(t *testing.T, runner *Runner) {
					// With a clock that stands still, no turn begins.
					runner.slots.getTime = func() time.Time { return time.Unix(1, 0) }
					low := runner.NewGroup("low")
					low.SetUser("ci", true)
					// A command with HandleRefusal and without a volume stops at each system call.
					for _, handleRefusal := range []func(error){nil, func(cause error) { t.Error(cause) }} {
						command := newTestCommand(t, low)
						require.NoError(t, command.AcquireSlots(t.Context(), 8, 0))
						require.NoError(t, command.StartProcess(t.Context(), Process{Argv: argv, HandleRefusal: handleRefusal}))
						check(t, command, runner.NewGroup("normal"))
						require.False(t, command.GetExit().MayHaveShortTransfer)
					}
				})
			})
			t.Run("client", func(t *testing.T) {
				runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
					for _, recordsCrashes := range []bool{false, true} {
						command, err := startInPlace(group, Process{Argv: argv, RecordsCrashes: recordsCrashes})
						require.NoError(t, err)
						check(t, command, nil)
					}
				})
			})
		})
	}
}

// The child has the tracer of the command, so the agent cannot complete its call.
const tracedWriterProgram = `#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/ptrace.h>
#include <unistd.h>
char buffer[1 << 20];
int main(void) {
    int ends[2], size = 0;
    if (pipe(ends)) return 1;
    if (!fork()) return ptrace(PTRACE_TRACEME, 0, 0, 0) || write(ends[1], buffer, sizeof buffer) < 0;
    while (!ioctl(ends[0], FIONREAD, &size) && size == 0) usleep(1000);
    dprintf(1, "ready"), pause();
}
`

func TestTransferThatCannotBeCompletedIsReported(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, tracedWriterProgram)
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		for _, isFrozen := range []bool{false, true} {
			command := startWatchedScript(t, runner, `exec "$0"`, program)
			waitUntil(t, "the write", func() bool { return readStdout(command.Command) == "ready" })
			if isFrozen {
				waitForClose(t, command.group.FreezeCommands(), "the freeze")
				command.group.ThawCommands()
				waitForClose(t, command.group.FreezeCommands(), "a freeze after the end of the thaw")
			}
			command.Close()
			require.Equal(t, isFrozen, command.GetExit().MayHaveShortTransfer)
		}
	})
}
