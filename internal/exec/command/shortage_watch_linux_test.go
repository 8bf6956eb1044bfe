package command

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// watchedCommand has a volume, and is killed at its first refusal.
type watchedCommand struct {
	*Command
	refusals chan error
}

func startWatchedScript(t *testing.T, runner *Runner, script string, arguments ...string) watchedCommand {
	command, err := runner.NewGroup("build").NewCommand()
	require.NoError(t, err)
	t.Cleanup(command.Close)
	isCreated, err := command.CreateVolume(VolumeLimits{FileSize: 1 << 30, TotalSize: 1 << 30})
	require.NoError(t, err)
	if !isCreated {
		t.Skip("this host has no volumes")
	}
	c := watchedCommand{command, make(chan error, 1)}
	require.NoError(t, c.StartProcess(t.Context(), Process{Argv: append([]string{"sh", "-c", script}, arguments...), HandleRefusal: func(cause error) {
		c.refusals <- cause
		go c.KillProcesses()
	}}))
	return c
}

// waitForRefusal returns nil if the command has ended without one.
func (c watchedCommand) waitForRefusal(t *testing.T) error {
	waitForClose(t, c.Done(), "the end of the command")
	if len(c.refusals) == 0 {
		return nil
	}
	return <-c.refusals
}

func (c watchedCommand) isTraced() (isTraced bool) {
	c.tree.(*supervisedTree).shortages.tracedTIDs.Range(func(any, any) bool {
		isTraced = true
		return false
	})
	return isTraced
}

func TestKillCountsAsAShortageOnlyIfTheKernelHasCountedIt(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		killCount int
		victim    string
		expected  error
	}{{8, `sh -c 'kill -9 $$'`, unix.ENOMEM}, {7, `sh -c 'kill -9 $$'`, nil}, {8, "true", nil}} {
		runner, counterPath := newTestRunner(t, Config{Slots: 1}), filepath.Join(t.TempDir(), "memory.events")
		require.NoError(t, os.WriteFile(counterPath, []byte("oom 1\noom_kill 7\n"), 0o644))
		runner.platform.(*linuxPlatform).counters.killPath = counterPath
		command := startWatchedScript(t, runner, `until [ -e start ]; do sleep 0.01; done; `+test.victim+`; true`)
		require.NoError(t, os.WriteFile(counterPath, fmt.Appendf(nil, "oom 1\noom_kill %d\n", test.killCount), 0o644))
		require.NoError(t, os.WriteFile(filepath.Join(command.GetDirectory(), "start"), nil, 0o644))
		require.ErrorIs(t, command.waitForRefusal(t), test.expected, "%+v", test)
	}
}

func TestRunIsDiscardedIfTheHostMayHaveReachedItsThreadLimit(t *testing.T) {
	t.Parallel()
	runner := newTestRunner(t, Config{Slots: 1})
	counters := runner.platform.(*linuxPlatform).counters
	counters.hasFileLimit = false
	command := startWatchedScript(t, runner, `until [ -e start ]; do sleep 0.01; done`)
	counters.mutex.Lock()
	counters.hostThreadLimit = 1
	counters.mutex.Unlock()
	require.NoError(t, os.WriteFile(filepath.Join(command.GetDirectory(), "start"), nil, 0o644))
	require.ErrorIs(t, command.waitForRefusal(t), unix.EAGAIN)
	// The next run is traced, which shows that no fork is refused.
	require.NoError(t, startWatchedScript(t, runner, `true | true`).waitForRefusal(t))
}

func TestOnlyAWriteToTheHostBeginsTracing(t *testing.T) {
	t.Parallel()
	runner, hostPath := newTestRunner(t, Config{Slots: 1}), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(hostPath, nil, 0o666))
	runner.platform.(*linuxPlatform).counters.hasFileLimit = false
	for script, expected := range map[string]bool{
		`mkdir -p /allstop/work/a/b /tmp/c; touch a/b/d /dev/shm/e; mv a f; ln -s f/b/d g; echo | tee g /dev/null >/dev/stderr; cat "$0"; rm -r f`: false,
		`echo >> "$0"`:                true,
		`ln -s "$0" a; echo > a`:      true,
		`ln -s "$0.new" a; echo > a`:  true,
		`cd "${0%/*}"; mkdir new.dir`: true,
	} {
		command := startWatchedScript(t, runner, "set -e; "+script+"; echo ready; exec sleep 600", hostPath)
		waitUntil(t, "the end of "+script, func() bool { return readStdout(command.Command) != "" })
		require.Equal(t, expected, command.isTraced(), script)
		command.Close()
	}
}

func TestWatchedCommandHasNoAsynchronousWrites(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("perl"); err != nil {
		t.Skip(err)
	}
	for _, number := range []int{unix.SYS_IO_SETUP, unix.SYS_IO_URING_SETUP} {
		command := startWatchedScript(t, newTestRunner(t, Config{Slots: 1}), `exec perl -e "syscall($0, 1, 0); exit \$!"`, fmt.Sprint(number))
		require.NoError(t, command.waitForRefusal(t))
		require.EqualValues(t, unix.ENOSYS, command.GetExit().Code)
	}
}

func TestCommandThatTracesItselfHasUncheckedWritesOnlyBesideADisk(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("perl"); err != nil {
		t.Skip(err)
	}
	hostPath := filepath.Join(t.TempDir(), "file")
	for _, path := range []string{"file", hostPath} {
		script := fmt.Sprintf(`: > "$0"; perl -e 'exit syscall(%d, 0, 0, 0, 0)'; exit $?`, unix.SYS_PTRACE)
		command := startWatchedScript(t, newTestRunner(t, Config{Slots: 1}), script, path)
		require.NoError(t, command.waitForRefusal(t))
		require.Equal(t, Exit{HasUncheckedWrites: path == hostPath}, command.GetExit())
	}
}

func TestHostWithListenerWatchesUnobservedCommands(t *testing.T) {
	t.Parallel()
	if runtime.GOARCH != "amd64" {
		t.Skip("commands without a filter are traced only on amd64")
	}
	runTestsBelowFilter(t, "listener", "^Test(FullHostPathIsAShortage|WatchedCommandHasNoAsynchronousWrites|LimitOn(Keys|Terminals|PendingSignals)IsAShortage|KillCountsAsAShortage.*)$")
}

func TestFullHostPathIsAShortage(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can mount a file system")
	}
	directory := t.TempDir()
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=64k"); err != nil {
		t.Skip(err)
	}
	defer unix.Unmount(directory, unix.MNT_DETACH) //nolint:errcheck // The removal of the directory fails too.
	for size, expected := range map[string]error{"1k": nil, "1M": unix.ENOSPC} {
		command := startWatchedScript(t, newTestRunner(t, Config{Slots: 1}), `head -c $1 /dev/zero >"$0"; true`, directory+"/file", size)
		require.ErrorIs(t, command.waitForRefusal(t), expected, size)
	}
}
