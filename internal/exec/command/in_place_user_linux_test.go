package command

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command/kernel"
	"allstop/test/harness"
)

func TestInPlaceConsoleCommandOwnsTerminal(t *testing.T) {
	harness.SkipWithoutPrograms(t, "bash")
	const script = `trap 'echo "handled $line"; exit 7' INT; test -t 0 -a -t 1 -a -t 2; echo "pid $$"; read line; echo "read $line"; read rest; read rest`
	runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
		// A shell with job control reports the stop of the client, and continues it after a line of input.
		const launch = `exec bash -c 'set -m; "$@"; echo "suspended $?"; read; fg >/dev/null; echo "exited $?"' bash "$@"`
		client := newClient(t, launch, group.runner.GetFreezer(), "console", script)
		client.Stderr = nil
		terminal, err := pty.Start(client)
		require.NoError(t, err)
		defer terminal.Close()
		log, err := os.Create(filepath.Join(client.Dir, "log"))
		require.NoError(t, err)
		defer log.Close()
		defer func() {
			if content, _ := os.ReadFile(log.Name()); t.Failed() {
				t.Logf("the terminal shows %q", content)
			}
		}()
		go func() { _, _ = io.Copy(log, terminal) }() // It fails once the terminal has closed.
		typeAndExpect := func(input, expected string) (rest string) {
			_, err := terminal.WriteString(input)
			require.NoError(t, err)
			waitUntil(t, expected, func() (found bool) {
				content, _ := os.ReadFile(log.Name())
				_, rest, found = strings.Cut(string(content), expected)
				return found && strings.Contains(rest, "\n")
			})
			return rest
		}
		pid, err := strconv.Atoi(strings.TrimSpace(typeAndExpect("", "pid ")))
		require.NoError(t, err)
		typeAndExpect("\x1a", "suspended 148")
		waitUntil(t, "the stop of the command", func() bool { return strings.Contains(string(kernel.ReadThreadStatus(pid)), "State:\tT") })
		typeAndExpect("\ntext\n", "read text")
		typeAndExpect("\x03", "handled text")
		typeAndExpect("", "exited 7")
		require.NoError(t, client.Wait())
	})
}

func TestInPlaceConsoleCommandDoesNotHangUpOrphanedGroup(t *testing.T) {
	const launch = `sleep 600 >/dev/null 2>&1 & kill -STOP $!
		until grep -q 'T (stopped)' /proc/$!/status; do sleep 0.01; done
		"$@"; grep State /proc/$!/status; kill -KILL $!`
	client := newClient(t, launch, FreezerAuto, "console", "true")
	client.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	output, err := client.Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "T (stopped)")
}

func TestInPlaceCommandsOfOrdinaryUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the other tests run as an ordinary user already")
	}
	const userID = 65534
	directory := t.TempDir()
	require.NoError(t, exec.Command("cp", "-r", getExecutable(t), "testdata", directory).Run())
	require.NoError(t, exec.Command("chmod", "-R", "a+rX", filepath.Dir(directory)).Run())
	for _, freezer := range []string{FreezerSignal, FreezerCgroup} {
		t.Run(freezer, func(t *testing.T) {
			t.Parallel()
			requireFreezer(t, freezer)
			tests := exec.CommandContext(t.Context(), "./"+filepath.Base(getExecutable(t)), "-test.timeout=5m", "-test.v",
				"-test.run", "^TestInPlace", "-test.skip", "Tracers")
			tests.Dir, tests.SysProcAttr = directory, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
			if factory, _ := selectCgroups(Config{Freezer: freezer, Directory: directory}); factory != nil {
				delegated, err := factory.createCgroup()
				require.NoError(t, err)
				defer func() { require.NoError(t, delegated.RemoveTree()) }()
				require.NoError(t, exec.Command("chown", "-R", strconv.Itoa(userID), string(delegated)).Run())
				handle, err := os.Open(string(delegated))
				require.NoError(t, err)
				defer handle.Close()
				tests.SysProcAttr.UseCgroupFD, tests.SysProcAttr.CgroupFD = true, int(handle.Fd())
			}
			output, err := tests.CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Contains(t, string(output), "--- PASS: TestInPlaceCommandsDieWithClient/"+freezer)
		})
	}
}

func TestInPlaceCommandIsInspected(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc", "gdb")
	source, err := filepath.Abs(subjectPath)
	require.NoError(t, err)
	runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
		command := startInPlaceScript(t, group, `cc -g -pthread "$SOURCE" -o subject && echo compiled && ./subject deadlock; exit $?`, "SOURCE="+source)
		waitUntil(t, "the compiler has ended", func() bool { return readStdout(command) != "" })
		report := freezeAtStack(t, command, `lock_again:\d+ lock_twice:`)
		require.Equal(t, []string{"./subject", "deadlock"}, report.Processes[1].Argv)
		require.Contains(t, report.Sources, source)
		require.Contains(t, printInGDB(t, command, "message"), "on the heap")
		requireShell := func() {
			output, err := runSession(t, command, Session{Argv: []string{"sh", "-c", `ls; echo "$SOURCE"`}})
			require.NoError(t, err)
			require.Equal(t, "subject\n"+source+"\n", output)
		}
		requireShell()

		group.ThawCommands()
		command.HoldProcesses()
		<-command.GetHeldChannel()
		require.NoError(t, command.SaveProcesses(t.Context()))
		command.KillProcesses()
		<-command.Done()
		require.Contains(t, formatStacks(describeCommand(t, command)), "lock_twice:")
		require.Contains(t, printInGDB(t, command, "message"), "on the heap")
		requireShell()
	})
}
