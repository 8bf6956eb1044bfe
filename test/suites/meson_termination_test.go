//go:build linux

package suites_test

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// createMesonScriptProject returns a project whose only test, "unit", runs script in bash. If script names USER_SETTING, it runs on the client.
func (c *comparison) createMesonScriptProject(script string, timeoutSeconds int) string {
	c.variables = append(c.variables, "USER_SETTING=1")
	return c.createProject(map[string]string{
		"meson.build": "project('p')\ntest('unit', find_program('bash'), args: files('unit.sh'), timeout: " + strconv.Itoa(timeoutSeconds) + ")\n",
		"unit.sh":     script,
		"settings":    "original",
	}, "meson setup build")
}

func TestInterruptedMesonTestGetsSIGTERM(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson")
	runWithAndWithoutPool(t, func(t *testing.T, c *comparison, newCommand func(string) *exec.Cmd) {
		directory := c.createMesonScriptProject(`echo $USER_SETTING; trap 'exit 1' INT; trap ': >cleaned' TERM; : >ready; while :; do sleep 0.1; done`, 600)
		command := newCommand(directory)
		require.NoError(t, command.Start())
		harness.WaitUntil(t, "the test runs", func() bool { _, err := os.Stat(directory + "/build/ready"); return err == nil })
		require.NoError(t, command.Process.Signal(os.Interrupt))
		// The script survives SIGTERM, so only SIGKILL ends it.
		require.ErrorContains(t, command.Wait(), "exit status 130")
		require.FileExists(t, directory+"/build/cleaned")
	})
}

func TestTimedOutLocalMesonTestLeavesNoProcess(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson")
	c := newComparison(t)
	// timeout(1) leaves the process group. The subshell stays in it, and cleans up after the first process has exited.
	directory := c.createMesonScriptProject(`echo $USER_SETTING
timeout 600 sleep 600 >/dev/null 2>&1 &
echo $! >server.pid
(trap 'sleep 0.2; : >cleaned; exit' TERM; while :; do sleep 0.1; done) >/dev/null 2>&1 &
wait`, 10)
	result := harness.RunCommand(t, c.newTestCommand(directory))
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	pidText, err := os.ReadFile(directory + "/build/server.pid")
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(pidText)))
	require.NoError(t, err)
	if arguments, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/cmdline"); strings.HasPrefix(string(arguments), "timeout\x00600\x00") {
		_ = syscall.Kill(pid, syscall.SIGTERM)
		t.Errorf("process %d has outlived the suite", pid)
	}
	require.FileExists(t, directory+"/build/cleaned")
}

func TestMesonTimeoutOnANodeInstallsNoUnfinishedChanges(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson")
	c := newComparison(t)
	directory := c.createMesonScriptProject(`trap 'mv ../saved ../settings; exit 1' TERM
mv ../settings ../saved; echo temporary >../settings
while :; do sleep 0.1; done`, 10)
	result := harness.RunCommand(t, c.newTestCommand(directory))
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	content, err := os.ReadFile(directory + "/settings")
	require.NoError(t, err)
	require.Equal(t, "original", string(content), result.Stderr)
	require.Contains(t, result.Stderr, "it timed out on node-")
}
