package command

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/kernel"
)

// freezeUntilDone freezes and thaws group until command has ended.
func freezeUntilDone(t *testing.T, group *Group, command *Command) {
	for deadline := time.Now().Add(testTimeout); !wakeup.IsClosed(command.Done()); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the command has not ended")
		waitForClose(t, group.FreezeCommands(), "the freeze")
		group.ThawCommands()
	}
}

func TestFreezesChangeNoResult(t *testing.T) {
	for name, test := range map[string]struct{ program, script, expected string }{
		"terminal session": {"script", `script -qec 'sleep 0.5; echo finished' /dev/null`, "finished\r\n"},
		"signal handlers":  {"bash", `bash -c 'trap "echo continued" CONT; sleep 0.5; echo finished'`, "finished\n"},
		"nice value":       {"nice", `nice -n 19 sh -c 'i=0; while [ $i -lt 100 ]; do i=$((i+1)); nice; done' | uniq`, "19\n"},
		"pending signals": {"sh", `n=0; trap 'n=$((n+1))' USR1; i=0; while [ $i -lt 50000 ]; do i=$((i+1)); kill -USR1 $$; done; echo $n`,
			"50000\n"},
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := exec.LookPath(test.program); err != nil {
				t.Skip(err)
			}
			runForFreezers(t, func(t *testing.T, runner *Runner) {
				group := runner.NewGroup("build")
				command := startScript(t, group, test.script)
				freezeUntilDone(t, group, command)
				require.Equal(t, test.expected, waitForSuccess(t, command))
			})
		})
	}
}

// runExecutor replaces itself again and again, from a thread other than the first.
func runExecutor() {
	os.Stdout.WriteString("x")
	thread := kernel.StartDisposableThread()
	panic(<-thread.SubmitOperation(func() error {
		return syscall.Exec(os.Args[0], os.Args, os.Environ())
	}))
}

// An execve waits for the tracer to reap the other threads, while a tracer may wait for the execve.
func TestFreezeMeetsExecOfThreadedProcess(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		requireNoProgress(t, group, startScript(t, group, roleVariable+`=executor exec "$SELF"`, "SELF="+getExecutable(t)), 60)
	})
}

func TestFreezeStopsProcessThatHasATracer(t *testing.T) {
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip(err)
	}
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		// The loop makes few system calls, so that it is seldom stopped by its own tracer.
		const loop = `while :; do printf x; i=0; while [ $i -lt 2000 ]; do i=$((i+1)); done; done`
		requireNoProgress(t, group, startScript(t, group, `strace -o /dev/null sh -c "$LOOP"`, "LOOP="+loop), 20)
	})
}
