//go:build linux

package ninjapool_test

import (
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// signalConsoleBuild sends signal to a build, and with isRepeated once more. It reports whether the console command has run to its end,
// which follows the first signal by more than the grace period of 5 s.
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
	require.True(t, signalConsoleBuild(t, syscall.SIGTERM, false))
}

func TestRepeatedInterruptEndsTheClientAfterTheConsoleCommand(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), `build console: run
  script = touch started; until test -e signalled; do sleep 0.1; done; exit 1
  pool = console
build other: run
  script = trap 'touch signalled' INT; until test -e started; do sleep 0.1; done; for i in $$(seq 600); do test $$i != 1 || : >ready; sleep 0.1; done; touch finished
  generator = 1
`, nil)
	// If this process ignores SIGINT, as a background job does, the client would inherit that. A handler makes it start with the default action.
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	running := p.startNinja()
	signal.Stop(interrupts)
	harness.WaitUntil(t, "both commands run", func() bool { _, err := os.Stat(p.getPath("out/ready")); return err == nil })
	go func() {
		// Signal fails once Wait has returned.
		for running.command.Process.Signal(os.Interrupt) == nil {
			time.Sleep(200 * time.Millisecond)
		}
	}()
	require.Error(t, running.command.Wait())
	require.NoFileExists(t, p.getPath("out/finished"))
}
