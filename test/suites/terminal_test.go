//go:build linux

package suites_test

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// runWithTerminal runs command in the foreground process group of a new controlling terminal.
func runWithTerminal(t *testing.T, command *exec.Cmd) harness.Result {
	master, terminal, err := pty.Open()
	require.NoError(t, err)
	defer master.Close()
	defer terminal.Close()
	command.Stdin, command.SysProcAttr = terminal, &syscall.SysProcAttr{Setsid: true, Setctty: true}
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
	runWithAndWithoutPool(t, func(t *testing.T, c *comparison, newCommand func(string) *exec.Cmd) {
		directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: "env --default-signal=TTOU stty -echo </dev/tty"})
		runWithTerminal(t, c.newCommand(directory, "ctest", "--test-dir", "build")).RequireSuccess(t)
		command := newCommand(directory)
		command.Args = append(command.Args, "--timeout", "3s")
		result := runWithTerminal(t, command)
		status := harness.DecodeJSON[summary](t, result.Stdout).getStatuses()["unit"]
		require.Contains(t, []string{"passed", "failed"}, status, result.Stderr)
		knownbug.ExpectFailure(t, "clients-56", "passed", status)
	})
}
