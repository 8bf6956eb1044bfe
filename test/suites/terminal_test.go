//go:build linux

package suites_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// attachTerminal makes command the foreground process group of a new controlling terminal.
func attachTerminal(t *testing.T, command *exec.Cmd) (master *os.File) {
	master, terminal, err := pty.Open()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = terminal.Close(), master.Close() })
	command.Stdin, command.SysProcAttr = terminal, &syscall.SysProcAttr{Setsid: true, Setctty: true}
	return master
}

func runWithTerminal(t *testing.T, command *exec.Cmd) harness.Result {
	attachTerminal(t, command)
	return harness.RunCommand(t, command)
}

// runWithoutTerminal hides the terminal from which the tests may have been started.
func runWithoutTerminal(t *testing.T, command *exec.Cmd) harness.Result {
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return harness.RunCommand(t, command)
}

func TestMesonTestHasNoControllingTerminal(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson")
	runWithAndWithoutPool(t, func(t *testing.T, c *comparison, newCommand func(string) *exec.Cmd) {
		// A test that names a variable of the user runs on the client.
		c.variables = append(c.variables, "DEVICE_PATH=/dev/tty")
		directory := c.createProject(map[string]string{"meson.build": `project('p')
test('terminal', find_program('sh'), args: ['-c', '! true <$DEVICE_PATH'])
test('session', find_program('sh'), args: ['-c', 'echo $DEVICE_PATH; set -- $(cat /proc/$$/stat); test $6 = $$'])
`}, "meson setup build")
		runWithTerminal(t, c.newCommand(directory, "meson", "test", "-C", "build")).RequireSuccess(t)
		runWithTerminal(t, newCommand(directory)).RequireSuccess(t)
	})
}

func TestCTestTestCanConfigureTheTerminal(t *testing.T) {
	const script = "env --default-signal=TTOU stty -echo"
	runWithAndWithoutPool(t, func(t *testing.T, c *comparison, newCommand func(string) *exec.Cmd) {
		directory := c.createCMakeProject("", "", scriptTest{name: "device", script: script + " </dev/tty"}, scriptTest{name: "stdin", script: script},
			scriptTest{name: "foreground", script: "set -- $(cat /proc/$$/stat); test $5 = $8"},
			scriptTest{name: "timeout", script: "sleep 1000 & sleep 1000", properties: "TIMEOUT 1"})
		expected := map[string]string{"device": "passed", "stdin": "passed", "foreground": "passed", "timeout": "failed"}
		require.Equal(t, expected, parseCTestStatuses(runWithTerminal(t, c.newCommand(directory, "ctest", "--test-dir", "build")).Stdout))
		// The group of a session's leader is orphaned, unlike that of a shell's job.
		job := newCommand(directory)
		job.Path, job.Args = "/bin/sh", append([]string{"sh", "-mc", `"$@"; exit`, "sh"}, job.Args...)
		for _, command := range []*exec.Cmd{newCommand(directory), job} {
			result := runWithTerminal(t, command)
			require.Equal(t, expected, harness.DecodeJSON[summary](t, result.Stdout).getStatuses(), result.Stderr)
		}
	})
}

// Bash opens /dev/tty and examines stdin at each start, so those calls cannot move a test. ctest gives either verdict to a test that fails only with a terminal.
func TestTestThatPassesWithoutATerminalStaysOnItsNode(t *testing.T) {
	harness.SkipWithoutPrograms(t, "bash")
	c := newComparison(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "shell", script: "bash -c true"}, scriptTest{name: "detached", script: "! (true </dev/tty)"},
		scriptTest{name: "stdin", script: "! test -t 0"})
	require.Equal(t, map[string]string{"shell": "passed", "detached": "failed", "stdin": "failed"},
		parseCTestStatuses(runWithTerminal(t, c.newCommand(directory, "ctest", "--test-dir", "build")).Stdout))
	expected := map[string]string{"shell": "passed", "detached": "passed", "stdin": "passed"}
	require.Equal(t, expected, parseCTestStatuses(runWithoutTerminal(t, c.newCommand(directory, "ctest", "--test-dir", "build")).Stdout))
	result := runWithTerminal(t, c.newTestCommand(directory))
	require.Equal(t, expected, harness.DecodeJSON[summary](t, result.Stdout).getStatuses(), result.Stderr)
	require.Contains(t, result.Stderr, "\n3 ran on nodes")
}

func TestCTestTestHasNoTerminalUnderTheDebugger(t *testing.T) {
	c := newComparison(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: "(true </dev/tty) || touch detached", properties: "FIXTURES_SETUP f"})
	command := c.newCommand(directory, harness.GetBinary(), "debug", "build", "--config", c.configPath)
	attachTerminal(t, command)
	command.ExtraFiles, command.SysProcAttr.Ctty, command.Stdin = []*os.File{command.Stdin.(*os.File)}, 3, strings.NewReader("run\n")
	result := harness.RunCommand(t, command)
	require.FileExists(t, directory+"/data/detached", result.Stdout+result.Stderr)
}

// The test's cleanup lasts until it is released, and counts the signals that arrive meanwhile.
func TestCTestTestWithATerminalGetsEachInterruptOnce(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	const setupScript = `cc -xc -o ../program - <<'END'
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>
static void record_signal(int number) { write(open("signals", O_WRONLY | O_CREAT | O_APPEND, 0644), "x", 1); }
int main(void) {
  signal(SIGINT, record_signal);
  creat("ready", 0644);
  while (access("released", F_OK) && !access("../program", F_OK)) usleep(10000);
}
END`
	for name, isForGroup := range map[string]bool{"group": true, "process": false} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutPool(t, func(t *testing.T, c *comparison, newCommand func(string) *exec.Cmd) {
				// The second process leaves the group, so its signal shows that Allstop has handled its own.
				directory := c.createCMakeProject("", setupScript, scriptTest{
					name: "unit", properties: "FIXTURES_SETUP f",
					script: "mkdir leader; env --default-signal=INT ../program & cd leader; cp ../../program ..; exec setsid ../program",
				})
				command := newCommand(directory)
				attachTerminal(t, command)
				require.NoError(t, command.Start())
				waitForPath(t, directory+"/data/ready")
				waitForPath(t, directory+"/data/leader/ready")
				harness.WaitUntil(t, "the idle member has started", func() bool { return hasIdleMember(command.Process.Pid) })
				require.NoError(t, syscall.Kill(map[bool]int{true: -1, false: 1}[isForGroup]*command.Process.Pid, syscall.SIGINT))
				waitForPath(t, directory+"/data/leader/signals")
				waitForPath(t, directory+"/data/signals")
				for _, path := range []string{"released", "leader/released"} {
					require.NoError(t, os.WriteFile(directory+"/data/"+path, nil, 0o644))
				}
				require.ErrorContains(t, command.Wait(), "exit status 130")
				require.Equal(t, "x", harness.ReadFile(t, directory+"/data/signals"))
			})
		})
	}
}

// hasIdleMember reports whether the process pid has a child that is a processgroup.IdleMember.
func hasIdleMember(pid int) bool {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	return slices.ContainsFunc(lists, func(list string) bool {
		children, _ := os.ReadFile(list) // A thread or a child may have exited.
		return slices.ContainsFunc(strings.Fields(string(children)), func(child string) bool {
			commandLine, _ := os.ReadFile("/proc/" + child + "/cmdline")
			return strings.Contains(string(commandLine), "read line")
		})
	})
}

func TestCutAfterACtrlCHasTheStackOfALocalTest(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("local commands are traced only on amd64")
	}
	c := newComparison(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: "sleep 1000 & trap 'kill $!; touch cleaned' INT; : >ready; wait", properties: "FIXTURES_SETUP f"})
	command := c.newTestCommand(directory)
	var stdout bytes.Buffer
	command.Stdout = &stdout
	master := attachTerminal(t, command)
	require.NoError(t, command.Start())
	waitForPath(t, directory+"/data/ready")
	_, err := master.WriteString("\x03")
	require.NoError(t, err)
	require.ErrorContains(t, command.Wait(), "exit status 130")
	require.FileExists(t, directory+"/data/cleaned")
	build := harness.DecodeJSON[struct{ Build string }](t, stdout.String()).Build
	report := harness.RunCommand(t, c.newCommand(directory, harness.GetBinary(), "inspect", build, "native", "--config", c.configPath)).RequireSuccess(t)
	require.Contains(t, report, "native thread of sh: 2 (unit)")
}
