package command

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/supervisor"
)

func newTestGroup(t *testing.T) *Group {
	t.Parallel()
	return newTestRunner(t, Config{Slots: 2}).NewGroup("build")
}

func TestExitCodeAndOutput(t *testing.T) {
	group := newTestGroup(t)
	for script, expectedCode := range map[string]int{"exit 0": 0, "exit 7": 7, "kill -TERM 0": 143} {
		command := startScript(t, group, "cat; echo out; echo err >/dev/stderr; "+script)
		waitForClose(t, command.Done(), "the exit")
		stdout, stderr := command.ReadOutput()
		require.Equal(t, "out\n", string(stdout))
		require.Equal(t, "err\n", string(stderr))
		require.Equal(t, expectedCode, command.GetExit().Code)
	}
}

func TestEnvironmentIsFixed(t *testing.T) {
	group := newTestGroup(t)
	command := newTestCommand(t, group)
	longEntry := "LONG=\xff" + strings.Repeat("x", 100_000)
	require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"env"}, Env: []string{longEntry, "TMPDIR=/elsewhere"}}))
	require.ElementsMatch(t,
		[]string{longEntry, "TMPDIR=/elsewhere", "PATH=" + supervisor.DefaultPath, "HOME=/allstop/home"},
		strings.Fields(waitForSuccess(t, command)))

	for range 2 {
		script := `find . "$HOME" "$TMPDIR" -mindepth 1 && touch a "$HOME/a" "$TMPDIR/a"`
		require.Empty(t, waitForSuccess(t, startScript(t, group, script)))
	}
}

func TestCommandsAreKilledFirstWhenMemoryRunsOut(t *testing.T) {
	group := newTestRunner(t, Config{Slots: 1}).NewGroup("build")
	waitForSuccess(t, startScript(t, group, `test "$(cat /proc/self/oom_score_adj)" = 1000`))
}

func TestNoDescriptorIsInherited(t *testing.T) {
	// Unlike those of package os, this descriptor survives exec.
	descriptor, err := syscall.Open(os.DevNull, syscall.O_RDONLY, 0)
	require.NoError(t, err)
	defer syscall.Close(descriptor)
	group := newTestRunner(t, Config{Slots: 1}).NewGroup("build")
	require.Equal(t, "0\n1\n2\n", waitForSuccess(t, startScript(t, group, "ls /proc/$$/fd; :")))
}

func TestProgramResolution(t *testing.T) {
	group := newTestGroup(t)
	for _, test := range []struct{ program, env, expectedError string }{
		{"./tool", "A=1", ""},
		{"tool", "PATH=.", ""},
		{"tool", "A=1", `start "tool": executable not found in PATH /usr/local/sbin`},
		{"./missing", "A=1", "no such file"},
		{"./crlf", "A=1", `the script exists, but not its interpreter "/bin/sh\r"`},
		{"/dev/null", "A=1", "permission denied"},
		{"./tool", "A=\x00", "invalid argument"},
		{"", "A=1", "argv is empty"},
	} {
		command := newTestCommand(t, group)
		require.NoError(t, os.WriteFile(filepath.Join(command.GetDirectory(), "tool"), []byte("#!/bin/sh\necho tool"), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(command.GetDirectory(), "crlf"), []byte("#!/bin/sh\r\necho tool"), 0o755))
		require.NoError(t, command.AcquireSlots(t.Context(), 2, 0))
		err := command.StartProcess(t.Context(), Process{Argv: []string{test.program}, Env: []string{test.env}})
		if test.expectedError == "" {
			require.NoError(t, err)
			require.Equal(t, "tool\n", waitForSuccess(t, command))
		} else {
			require.ErrorContains(t, err, test.expectedError)
			require.True(t, wakeup.IsClosed(command.Done()))
		}
		require.Equal(t, 2, group.runner.GetFreeSlots())
	}
}

func TestStartRetriesBusyExecutable(t *testing.T) {
	group := newTestGroup(t)
	waitForSuccess(t, startScript(t, group, "true"))
	command := newTestCommand(t, group)
	writer, err := os.OpenFile(filepath.Join(command.GetDirectory(), "tool"), os.O_WRONLY|os.O_CREATE, 0o755)
	require.NoError(t, err)
	_, err = writer.WriteString("#!/bin/sh\necho tool")
	require.NoError(t, err)
	time.AfterFunc(50*time.Millisecond, func() { writer.Close() })
	require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"./tool"}}))
	require.Equal(t, "tool\n", waitForSuccess(t, command))
}

func TestOutputIsBounded(t *testing.T) {
	stdout := waitForSuccess(t, startScript(t, newTestGroup(t), "echo first; head -c 10000000 /dev/zero; echo last"))
	require.LessOrEqual(t, len(stdout), limits.CommandOutputSize)
	require.True(t, strings.HasPrefix(stdout, "first\n"))
	require.True(t, strings.HasSuffix(stdout, "last\n"))
	require.True(t, strings.Contains(stdout, "[allstop: 5805835 bytes omitted"))
}

func TestOpenOutput(t *testing.T) {
	group := newTestGroup(t)
	outside := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(outside, "key"), []byte("secret"), 0o600))
	command := startScript(t, group,
		`mkdir d; printf content >d/file; ln -s d/file inside; ln -s "$OUTSIDE" escape; mkfifo fifo; chmod 500 d`, "OUTSIDE="+outside)
	waitForSuccess(t, command)
	for _, path := range []string{"d/file", "inside"} {
		file, err := command.OpenOutput(path)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Equal(t, "content", string(content))
		require.NoError(t, file.Close())
	}
	for path, isMissing := range map[string]bool{
		"missing": true, "d/file/child": true, "d": false, "fifo": false, "escape/key": false, "../home": false,
	} {
		_, err := command.OpenOutput(path)
		require.Error(t, err, path)
		require.Equal(t, isMissing, errors.Is(err, fs.ErrNotExist), "%s: %v", path, err)
	}
	command.Close()
	require.NoDirExists(t, string(command.directory))

	command = startScript(t, group, `cd ..; rmdir work; ln -s "$OUTSIDE" work`, "OUTSIDE="+outside)
	waitForSuccess(t, command)
	_, err := command.OpenOutput("key")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestAcquireSlotsEndsOnCancelAndKill(t *testing.T) {
	group := newTestGroup(t)
	holder := newTestCommand(t, group)
	require.NoError(t, holder.AcquireSlots(t.Context(), 100, 0))
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	require.ErrorIs(t, newTestCommand(t, group).AcquireSlots(ctx, 1, 0), context.DeadlineExceeded)
	killed := newTestCommand(t, group)
	time.AfterFunc(10*time.Millisecond, killed.KillProcesses)
	require.ErrorIs(t, killed.AcquireSlots(t.Context(), 1, 0), ErrKilled)
	require.Equal(t, SlotUse{RunningCount: 2}, group.GetSlotUse())

	group.FreezeCommands()
	require.Zero(t, group.GetSlotUse())
	group.ThawCommands()
	require.Zero(t, group.runner.GetFreeSlots())
	holder.Close()
	require.Equal(t, 2, group.runner.GetFreeSlots())
}

func TestCommandUserCannotReadAgentFiles(t *testing.T) {
	if os.Geteuid() != 0 {
		_, err := NewRunner(Config{Directory: t.TempDir(), Slots: 1, User: "root"})
		require.ErrorContains(t, err, "requires an agent that runs as root")
		return
	}
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		dataDirectory := t.TempDir()
		config := Config{Directory: filepath.Join(dataDirectory, "commands"), Freezer: runner.GetFreezer(), Slots: 1, User: "nobody"}
		require.NoError(t, os.Chmod(filepath.Dir(dataDirectory), 0o711))
		keyPath := filepath.Join(dataDirectory, "key")
		require.NoError(t, os.WriteFile(keyPath, []byte("secret"), 0o600))

		group := newTestRunner(t, config).NewGroup("build")
		command := newTestCommand(t, group)
		require.NoError(t, os.Mkdir(filepath.Join(command.GetDirectory(), "src"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(command.GetDirectory(), "src/input"), []byte("input\n"), 0o400))
		script := `set -e; id -un >/dev/stdout; cat src/input; touch src/output "$HOME/a" "$TMPDIR/a"; cat "$KEY" || echo denied`
		require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"sh", "-c", script}, Env: []string{"KEY=" + keyPath}}))
		require.Equal(t, "nobody\ninput\ndenied\n", waitForSuccess(t, command))
		require.NoError(t, os.Link(keyPath, filepath.Join(command.GetDirectory(), "link")))
		_, err := command.OpenOutput("link")
		require.ErrorContains(t, err, "belongs to uid 0")
		requireNoProgress(t, group, startScript(t, group, "while :; do env printf x; done"), 20)
	})
}

func TestNewRunnerRejectsInvalidConfig(t *testing.T) {
	for expectedError, config := range map[string]Config{
		"slot count is 0":            {Directory: t.TempDir()},
		"command directory is empty": {Slots: 1},
		`freezer is "ptrace"`:        {Directory: t.TempDir(), Slots: 1, Freezer: "ptrace"},
		`user "no-such-user"`:        {Directory: t.TempDir(), Slots: 1, User: "no-such-user"},
	} {
		_, err := NewRunner(config)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestFindOwnCgroup(t *testing.T) {
	const mountInfo = "37 36 0:33 / /sys/fs/cgroup/cpu rw - cgroup cgroup rw,cpu\n" +
		"46 36 0:42 /pod /mnt/with\\040space rw shared:9 - cgroup2 cgroup2 rw\n"
	path, err := findOwnCgroup(mountInfo, "1:cpu:/other\n0::/pod/agent\n")
	require.NoError(t, err)
	require.Equal(t, "/mnt/with space/agent", path)
	_, err = findOwnCgroup(mountInfo, "0::/podium\n")
	require.ErrorContains(t, err, "no cgroup2 mount contains")
	_, err = findOwnCgroup(mountInfo, "10:cpu:/\n")
	require.ErrorContains(t, err, "belongs to no cgroup v2")
}
