//go:build linux

package suites_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestCTestTestHasNoZombieInItsProcessGroup(t *testing.T) {
	harness.SkipWithoutPrograms(t, "pgrep")
	c := newComparison(t)
	// The supervisor reaps the leader concurrently with the start of the test.
	const script = "for i in $(seq 100); do pgrep -g 0 -r Z || exit $(($? != 1)); sleep 0.1; done; false"
	statuses, log := c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "remote", script: script},
		scriptTest{name: "local", script: script, properties: "FIXTURES_SETUP f"}))
	require.Equal(t, map[string]string{"remote": "passed", "local": "passed"}, statuses, log)
}

func TestCTestTestIsNotAProcessGroupLeader(t *testing.T) {
	harness.SkipWithoutPrograms(t, "setsid")
	c := newComparison(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "remote", script: "exec setsid false"},
		scriptTest{name: "local", script: "exec setsid false", properties: "FIXTURES_SETUP f"},
		scriptTest{name: "timeout", script: "exec setsid sleep 1000", properties: "TIMEOUT 1"},
		scriptTest{name: "signal", script: "trap '' TERM; kill 0"})
	expected := map[string]string{"remote": "failed", "local": "failed", "timeout": "failed", "signal": "passed"}
	// With a terminal, `kill 0` would reach Allstop, as it reaches ctest.
	result := runWithoutTerminal(t, c.newTestCommand(directory))
	require.Equal(t, expected, harness.DecodeJSON[summary](t, result.Stdout).getStatuses(), result.Stderr)
	require.Contains(t, result.Stderr, "remote: it ran on node-")

	result = runWithoutTerminal(t, c.newLocalTestCommand(directory))
	require.Equal(t, expected, harness.DecodeJSON[summary](t, result.Stdout).getStatuses(), result.Stderr)
}

func TestCTestTestCanReturnToItsProcessGroup(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	const setupScript = `echo 'int main(void) { int group_id = getpgrp(); return setpgid(0, 0) || setpgid(0, group_id) || getsid(group_id) != getsid(0); }' |
		cc -include unistd.h -xc -o ../program -`
	runWithAndWithoutPool(t, func(t *testing.T, c *comparison, newCommand func(string) *exec.Cmd) {
		directory := c.createCMakeProject("", setupScript, scriptTest{name: "unit", script: "exec ../program"},
			scriptTest{name: "inverted", script: "exec ../program", properties: "WILL_FAIL TRUE"})
		expected := map[string]string{"unit": "passed", "inverted": "failed"}
		require.Equal(t, expected, c.runCTest(directory))
		for _, run := range []func(*testing.T, *exec.Cmd) harness.Result{runWithoutTerminal, runWithTerminal} {
			result := run(t, newCommand(directory))
			require.Equal(t, expected, harness.DecodeJSON[summary](t, result.Stdout).getStatuses(), result.Stderr)
		}
	})
}
