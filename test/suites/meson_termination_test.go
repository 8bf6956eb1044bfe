//go:build linux

package suites_test

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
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
	// timeout(1) leaves the process group, and its child ignores SIGTERM. The subshell stays in the group, and cleans up after the first process has exited.
	directory := c.createMesonScriptProject(`echo $USER_SETTING
timeout 600 sh -c 'trap "" TERM; exec sleep 600' >/dev/null 2>&1 &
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
		_ = syscall.Kill(-pid, syscall.SIGKILL)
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

func TestMesonTimeoutOnANodeKeepsFilesOfTheBuildDirectory(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson")
	c := newComparison(t)
	directory := c.createMesonScriptProject(`trap 'mv saved settings; exit 1' TERM
mv settings saved; echo temporary >settings
while :; do sleep 0.1; done`, 10)
	require.NoError(t, os.Rename(directory+"/settings", directory+"/build/settings"))
	result := harness.RunCommand(t, c.newTestCommand(directory))
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	knownbug.AllowFailure(t, "signals-1", "original", harness.ReadFile(t, directory+"/build/settings"))
}

func TestMesonTimeoutOnANodeFailsTheTest(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "meson")
	for name, expectedContent := range map[string]string{"build/unit.log": "started\n", "settings": "original"} {
		t.Run(name, func(t *testing.T) {
			c := newComparison(t)
			directory := c.createMesonScriptProject(`echo started >../`+name+`; while :; do sleep 0.1; done`, 10)
			result := harness.RunCommand(t, c.newTestCommand(directory))
			require.Equal(t, 1, result.ExitCode, result.Stderr)
			require.NotContains(t, result.Stderr, "it runs on this machine")
			require.Equal(t, expectedContent, harness.ReadFile(t, directory+"/"+name))
		})
	}
}

// otherGroupScript runs on the client, and waits for a subshell in another process group, which runs the commands that replace %s.
const otherGroupScript = `echo $USER_SETTING; set -m; (%s) >/dev/null 2>&1 & wait`

func TestInterruptedMesonTestKeepsOtherProcessGroups(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson")
	runWithAndWithoutPool(t, func(t *testing.T, c *comparison, newCommand func(string) *exec.Cmd) {
		directory := c.createMesonScriptProject(fmt.Sprintf(otherGroupScript, `: >ready; while test -e ready; do sleep 0.1; done; : >cleaned`), 600)
		command := newCommand(directory)
		require.NoError(t, command.Start())
		harness.WaitUntil(t, "the test runs", func() bool { _, err := os.Stat(directory + "/build/ready"); return err == nil })
		require.NoError(t, command.Process.Signal(os.Interrupt))
		require.ErrorContains(t, command.Wait(), "exit status 130")
		require.NoError(t, os.Remove(directory+"/build/ready"))
		harness.WaitUntil(t, "the subshell has cleaned up", func() bool { _, err := os.Stat(directory + "/build/cleaned"); return err == nil })
	})
}

func TestTimedOutLocalMesonTestSignalsOtherProcessGroups(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson")
	c := newComparison(t)
	directory := c.createMesonScriptProject(fmt.Sprintf(otherGroupScript, `trap ': >cleaned; exit' TERM; while test -e ../unit.sh; do sleep 0.1; done`), 10)
	result := harness.RunCommand(t, c.newTestCommand(directory))
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	require.FileExists(t, directory+"/build/cleaned")
}

func TestMesonTimeoutOnANodeKeepsTheModeOfASourceDirectory(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson")
	c := newComparison(t)
	directory := c.createMesonScriptProject(`trap 'chmod 755 ../data; exit 1' TERM; chmod 777 ../data; while :; do sleep 0.1; done`, 10)
	require.NoError(t, os.Mkdir(directory+"/data", 0o755))
	require.NoError(t, os.Chmod(directory+"/data", 0o755))
	var projectStat syscall.Stat_t
	require.NoError(t, syscall.Stat(directory+"/build", &projectStat))
	require.NoError(t, os.Chown(directory+"/data", int(projectStat.Uid), int(projectStat.Gid)))
	result := harness.RunCommand(t, c.newTestCommand(directory))
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	info, err := os.Stat(directory + "/data")
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o755), info.Mode().Perm(), result.Stderr)
	require.Contains(t, result.Stderr, "it timed out on node-")
}

// countServerSignals lets a local test time out, and returns how often its server, in another process group, got SIGTERM.
// The test's SIGTERM handler exchanges a request with the server, runs cleanupCommand, and waits for the server's exit.
func countServerSignals(t *testing.T, cleanupCommand string) int {
	harness.SkipWithoutPrograms(t, "meson")
	c := newComparison(t)
	directory := c.createMesonScriptProject(`echo $USER_SETTING; : >signals
wait_for_file() { while test -e ../unit.sh && ! test -e $1; do sleep 0.1; done; }
set -m
(trap 'echo >>signals' TERM; wait_for_file request; : >reply; wait_for_file shutdown) >/dev/null 2>&1 &
server_pid=$!; set +m
trap ': >request; wait_for_file reply; `+cleanupCommand+`; : >shutdown; wait $server_pid; exit 1' TERM
wait_for_file shutdown`, 10)
	result := harness.RunCommand(t, c.newTestCommand(directory))
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	return strings.Count(harness.ReadFile(t, directory+"/build/signals"), "\n")
}

func TestTimedOutLocalMesonTestKeepsItsServerDuringCleanup(t *testing.T) {
	knownbug.AllowFailure(t, "signals-12", 0, countServerSignals(t, "true"))
}

func TestServerOfATimedOutLocalMesonTestGetsNoSecondSIGTERM(t *testing.T) {
	knownbug.AllowFailure(t, "signals-13", false, countServerSignals(t, "kill $server_pid") > 1)
}
