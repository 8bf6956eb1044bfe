//go:build linux

package ninjapool_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// signalConsoleBuild sends signal to a build, and with isRepeated once more. It reports whether the console command has run to its end,
// which follows the first signal by more than processgroup.CleanupTimeout.
func signalConsoleBuild(t *testing.T, signal syscall.Signal, isRepeated bool) (hasFinished bool) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), `build console: run
  script = touch started; until test -e signalled; do sleep 0.1; done; sleep 7; until test -e released; do sleep 0.1; done; touch finished
  pool = console
build other: run
  script = trap 'touch signalled; exit 1' INT TERM; touch ready; while :; do sleep 0.1; done
  generator = 1
`, nil)
	waitForFile := func(name string) {
		harness.WaitUntil(t, name+" exists", func() bool { _, err := os.Stat(p.getPath(name)); return err == nil })
	}
	running := p.startNinja()
	waitForFile("out/started")
	waitForFile("out/ready")
	require.NoError(t, running.command.Process.Signal(signal))
	if waitForFile("out/signalled"); isRepeated {
		require.NoError(t, running.command.Process.Signal(signal))
	}
	p.writeFile("out/released", "")
	running.requireExit(130)
	_, err := os.Stat(p.getPath("out/finished"))
	return err == nil
}

func TestConsoleCommandSurvivesInterrupts(t *testing.T) {
	require.True(t, signalConsoleBuild(t, syscall.SIGINT, true))
}

func TestConsoleCommandSurvivesTerminationOfTheBuild(t *testing.T) {
	knownbug.AllowFailure(t, "clients-57", true, signalConsoleBuild(t, syscall.SIGTERM, false))
}
