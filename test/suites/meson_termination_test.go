//go:build linux

package suites_test

import (
	"errors"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// createMesonScriptProject returns a project whose only test, "unit", runs script in bash, in the directory `data`.
// If script names USER_TOKEN, it runs on the client. The loop of wait_for_file ends at the latest when the project is removed.
func (c *comparison) createMesonScriptProject(script string, timeoutSeconds int) string {
	c.variables = append(c.variables, "USER_TOKEN=a1b2c3d4e5")
	return c.createProject(map[string]string{
		"meson.build": "project('p')\ntest('unit', find_program('bash'), args: files('unit.sh'), workdir: meson.current_source_dir() / 'data', timeout: " +
			strconv.Itoa(timeoutSeconds) + ")\n",
		"unit.sh": "wait_for_file() { while test -e ../unit.sh && ! test -e $1; do sleep 0.02; done; }\n" + script,
	}, "meson setup build; mkdir data; printf original >data/settings")
}

func waitForPath(t *testing.T, path string) {
	harness.WaitUntil(t, path+" exists", func() bool { _, err := os.Stat(path); return err == nil })
}

// terminationScripts create `ready` once their handlers are set, and never exit by themselves. Each has a process that meson test does
// not kill, which creates `finished` once `released` exists.
var terminationScripts = map[string]string{
	"the handler uses a server in another group": `set -m
(trap 'echo >>signals' TERM; wait_for_file request; : >reply; wait_for_file released; : >finished) >/dev/null 2>&1 &
set +m; trap ': >request; exit 1' TERM; : >ready; wait_for_file absent`,
	"the handler signals a server in another group": `set -m
(trap 'echo >>signals' TERM; : >started; wait_for_file released; : >finished) >/dev/null 2>&1 &
set +m; trap "kill $!; exit 1" TERM; wait_for_file started; : >ready; wait_for_file absent`,
	"a member of the group outlives the first process": `(trap '' TERM; : >ready; wait_for_file released; : >finished) & wait`,
	"the first process ignores SIGTERM": `set -m
(wait_for_file released; sleep 0.2; : >finished) >/dev/null 2>&1 &
set +m; trap '' TERM; (wait_for_file released; : >survivor) & : >ready; wait`,
}

// awaitRunner writes 1 MiB, which exceeds the pipe and the buffers of asyncio, so it ends only once Meson waits for the test.
// After an earlier SIGTERM, asyncio sends SIGKILL to the first process alone, and Meson hangs while another has the pipe open.
const awaitRunner = `printf '%1023s\n' {1..1024}; `

// endMesonTest waits until the test of the started command times out, or sends signal if that is not 0. It returns the files that the test
// leaves and the result of Wait.
func endMesonTest(t *testing.T, directory string, command *exec.Cmd, signal syscall.Signal) (files map[string]string, exitErr error) {
	if waitForPath(t, directory+"/data/ready"); signal != 0 {
		require.NoError(t, command.Process.Signal(signal))
	}
	exitErr = command.Wait()
	require.NoError(t, os.WriteFile(directory+"/data/released", nil, 0o644))
	waitForPath(t, directory+"/data/finished")
	return describeTree(t, directory+"/data"), exitErr
}

func TestLocalMesonTestGetsSIGTERMAndEndsAsUnderMeson(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "meson")
	for name, script := range terminationScripts {
		for signal, timeoutSeconds := range map[syscall.Signal]int{0: 5, syscall.SIGTERM: 600} {
			t.Run(name+"/"+signal.String(), func(t *testing.T) {
				runWithAndWithoutPool(t, func(t *testing.T, c *comparison, newCommand func(string) *exec.Cmd) {
					script := ": $USER_TOKEN; " + awaitRunner + script
					reference, project := c.createMesonScriptProject(script, timeoutSeconds), c.createMesonScriptProject(script, timeoutSeconds)
					meson, command := c.newCommand(reference, "meson", "test", "-C", "build"), newCommand(project)
					require.NoError(t, errors.Join(meson.Start(), command.Start()))
					// After SIGTERM, Meson itself sometimes exits with 0.
					expected, _ := endMesonTest(t, reference, meson, signal)
					actual, err := endMesonTest(t, project, command, signal)
					require.Error(t, err)
					require.Equal(t, expected, actual)
				})
			})
		}
	}
}

func TestMesonTestGetsSIGTERMAndItsGracePeriodAfterAStallOfTheClient(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson")
	c := newComparison(t)
	// The fork of the first subshell waits for the client, which traces the test. The handler needs 0.1 s more.
	directory := c.createMesonScriptProject(`: $USER_TOKEN; trap 'kill -STOP $(<client); (:); sleep 0.1; : >cleaned; exit 1' TERM
: >ready; wait_for_file absent`, 600)
	command := c.newTestCommand(directory)
	require.NoError(t, command.Start())
	clientPID := strconv.Itoa(command.Process.Pid)
	require.NoError(t, os.WriteFile(directory+"/data/client", []byte(clientPID), 0o644))
	waitForPath(t, directory+"/data/ready")
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	harness.WaitUntil(t, "the client has stopped", func() bool {
		return strings.Contains(harness.ReadFile(t, "/proc/"+clientPID+"/status"), "\nState:\tT")
	})
	time.Sleep(time.Second) // The stall lasts twice as long as the grace period.
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	require.ErrorContains(t, command.Wait(), "exit status 130")
	require.FileExists(t, directory+"/data/cleaned")
}

func TestInterruptedMesonTestGetsSIGTERM(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson")
	runWithAndWithoutPool(t, func(t *testing.T, c *comparison, newCommand func(string) *exec.Cmd) {
		directory := c.createMesonScriptProject(`: $USER_TOKEN; trap 'exit 1' INT; trap ': >cleaned' TERM; : >ready; wait_for_file absent`, 600)
		command := newCommand(directory)
		require.NoError(t, command.Start())
		waitForPath(t, directory+"/data/ready")
		require.NoError(t, command.Process.Signal(os.Interrupt))
		// The script survives SIGTERM, so only SIGKILL ends it.
		require.ErrorContains(t, command.Wait(), "exit status 130")
		require.FileExists(t, directory+"/data/cleaned")
	})
}

func TestMesonTimeoutOnANodeInstallsOnlyFinishedChanges(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "meson")
	for name, test := range map[string]struct {
		handler     string
		isInstalled bool
	}{
		"the handler restores the file":    {`trap 'mv saved settings; exit 0' TERM`, true},
		"the test ignores SIGTERM":         {`trap '' TERM`, false},
		"another group restores it later":  {`set -m; (sleep 60; mv saved settings) >/dev/null 2>&1 & set +m`, false},
		"a child restores it after a wait": {`(trap 'sleep 0.05; mv saved settings; exit' TERM; wait_for_file absent) >/dev/null 2>&1 & :`, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newComparison(t)
			directory := c.createMesonScriptProject(test.handler+`; : >log; mv settings saved; echo temporary >settings; sleep 600`, 5)
			statuses, log := c.runOnPool(directory, "--label", "os=linux")
			require.Equal(t, map[string]string{"unit": "failed"}, statuses, log)
			require.NotContains(t, log, "it runs on this machine")
			require.Equal(t, "original", harness.ReadFile(t, directory+"/data/settings"), log)
			_, err := os.Stat(directory + "/data/log")
			if require.Equal(t, test.isInstalled, err == nil, log); !test.isInstalled {
				require.Contains(t, log, "changes to files are discarded, because it timed out on node-")
			}
		})
	}
}

func TestMesonTestOnANodeLeadsASession(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson", "perl")
	c := newComparison(t)
	// setpgid fails only for the leader of a session.
	statuses, log := c.runOnPool(c.createMesonScriptProject(`exec perl -e 'exit(setpgrp(0, 0) ? 1 : 0)'`, 60), "--label", "os=linux")
	require.Equal(t, map[string]string{"unit": "passed"}, statuses, log)
	require.Contains(t, log, "it ran on node-")
}
