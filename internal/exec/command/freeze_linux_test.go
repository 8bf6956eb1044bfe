package command

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/kernel"
)

// requireNoProgress freezes group repeatedly, and checks that command prints only between the freezes.
func requireNoProgress(t *testing.T, group *Group, command *Command, cycleCount int) {
	random := rand.New(rand.NewPCG(1, 2))
	frozenOutput := ""
	for range cycleCount {
		waitUntil(t, "new output", func() bool { return readStdout(command) != frozenOutput })
		time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
		waitForClose(t, group.FreezeCommands(), "the freeze")
		frozenOutput = readStdout(command)
		time.Sleep(5 * time.Millisecond)
		require.Equal(t, frozenOutput, readStdout(command))
		group.ThawCommands()
	}
}

func TestFreezeStopsEveryKindOfDescendant(t *testing.T) {
	const loop = `sh -c 'while :; do printf x; sleep 0.001; done'`
	for name, script := range map[string]string{
		"child":             loop + "; :",
		"setsid":            "setsid " + loop + " & wait",
		"double fork":       "(setsid " + loop + " &); sleep 600",
		"forking chain":     `export STEP='printf x; sh -c "$STEP" &'; sh -c "$STEP"; sleep 600`,
		"threads and vfork": roleVariable + `=spawner exec "$SELF"`,
	} {
		t.Run(name, func(t *testing.T) {
			runForFreezers(t, func(t *testing.T, runner *Runner) {
				group := runner.NewGroup("build")
				requireNoProgress(t, group, startScript(t, group, script, "SELF="+getExecutable(t)), 40)
			})
		})
	}
}

func TestFreezeAffectsOnlyItsGroup(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		frozen := runner.NewGroup("frozen")
		startScript(t, frozen, "sleep 600")
		confirmed := frozen.FreezeCommands()
		waitForClose(t, confirmed, "the freeze")
		require.Equal(t, confirmed, frozen.FreezeCommands())
		require.Equal(t, "done\n", waitForSuccess(t, startScript(t, runner.NewGroup("other"), "echo done")))
	})
}

func TestStartWaitsForThaw(t *testing.T) {
	group := newTestRunner(t, Config{Slots: 1}).NewGroup("build")
	require.True(t, wakeup.IsClosed(group.FreezeCommands()), "a group without processes confirms at once")
	startInBackground := func(ctx context.Context) (*Command, <-chan error) {
		command, result := newTestCommand(t, group), make(chan error, 1)
		go func() { result <- command.StartProcess(ctx, Process{Argv: []string{"touch", "started"}}) }()
		return command, result
	}
	ctx, cancel := context.WithCancel(t.Context())
	_, cancelledResult := startInBackground(ctx)
	killed, killedResult := startInBackground(t.Context())
	waiting, waitingResult := startInBackground(t.Context())
	time.Sleep(100 * time.Millisecond)
	cancel()
	require.ErrorIs(t, <-cancelledResult, context.Canceled)
	killed.KillProcesses()
	require.ErrorIs(t, <-killedResult, ErrKilled)
	require.Empty(t, waitingResult)
	require.NoFileExists(t, filepath.Join(waiting.GetDirectory(), "started"))

	group.ThawCommands()
	require.NoError(t, <-waitingResult)
	waitForSuccess(t, waiting)
}

// Freezes meet starts, exits and thaws before the confirmation here.
func TestCommandsProgressUnderFreezeCycles(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		const workerCount, commandCount = 3, 20
		group := runner.NewGroup("build")
		logPath := filepath.Join(t.TempDir(), "log")
		readLog := func() string {
			content, _ := os.ReadFile(logPath)
			return string(content)
		}
		var workers sync.WaitGroup
		for range workerCount {
			workers.Go(func() {
				for range commandCount {
					assert.NoError(t, runScript(group, "for i in 1 2 3; do env printf x >>"+logPath+"; done"))
				}
			})
		}
		finished := make(chan struct{})
		go func() { workers.Wait(); close(finished) }()

		random := rand.New(rand.NewPCG(3, 4))
		deadline := time.Now().Add(testTimeout)
		for cycle := 0; cycle < 2000 || !wakeup.IsClosed(finished); cycle++ {
			require.True(t, time.Now().Before(deadline), "the commands have not finished")
			confirmed := group.FreezeCommands()
			if random.IntN(2) == 0 {
				waitForClose(t, confirmed, "the freeze")
				frozenLog := readLog()
				time.Sleep(time.Duration(random.IntN(200)) * time.Microsecond)
				require.Equal(t, frozenLog, readLog())
			}
			group.ThawCommands()
			time.Sleep(time.Duration(random.IntN(200)) * time.Microsecond)
		}
		require.Len(t, readLog(), 3*workerCount*commandCount)
	})
}

func TestThawKeepsSelfStoppedProcessStopped(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		command := startScript(t, group, `
			sh -c 'kill -STOP $$; echo continued' &
			until grep -q ') T' /proc/$!/stat; do sleep 0.01; done
			while :; do printf x; sleep 0.001; done`)
		requireNoProgress(t, group, command, 5)
		require.NotContains(t, readStdout(command), "continued")
	})
}

// A shell with job control waits with WUNTRACED, and abandons a job that it finds stopped.
func TestParentDoesNotSeeFrozenChild(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		command := startScript(t, group, `bash -c 'set -m; while :; do sh -c "while :; do :; done"; echo "job returned $?"; done'`)
		for range 300 {
			time.Sleep(time.Millisecond)
			waitForClose(t, group.FreezeCommands(), "the freeze")
			group.ThawCommands()
			require.Empty(t, readStdout(command))
		}
	})
}

func TestPriorityStaysLowAfterFreezes(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		command := startScript(t, group, "while :; do nice; done")
		requireNoProgress(t, group, command, 50)
		require.GreaterOrEqual(t, kernel.GetCommandNice(), 10)
		command.KillProcesses()
		waitForClose(t, command.Done(), "the kill")
		for line := range strings.Lines(readStdout(command)) {
			require.Equal(t, fmt.Sprintln(kernel.GetCommandNice()), line)
		}
	})
}
