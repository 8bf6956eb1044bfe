//go:build linux

package suites_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestCTestTestIsNotAProcessGroupLeader(t *testing.T) {
	harness.SkipWithoutPrograms(t, "setsid")
	c := newComparison(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "remote", script: "exec setsid false"},
		scriptTest{name: "local", script: "exec setsid false", properties: "FIXTURES_SETUP f"},
		scriptTest{name: "timeout", script: "exec setsid sleep 1000", properties: "TIMEOUT 1"},
		scriptTest{name: "signal", script: "trap '' TERM; kill 0"})
	expected := map[string]string{"remote": "failed", "local": "failed", "timeout": "failed", "signal": "passed"}
	statuses, log := c.runOnPool(directory)
	require.Equal(t, expected, statuses, log)
	require.Contains(t, log, "remote: it ran on node-")

	result := harness.RunCommand(t, c.newCommand(directory, harness.GetBinary(), "test", "-C", "build", "--json"))
	require.Equal(t, expected, harness.DecodeJSON[summary](t, result.Stdout).getStatuses(), result.Stderr)
}

func TestCTestTestCanReturnToItsProcessGroup(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	const setupScript = `echo 'int main(void) { int group_id = getpgrp(); return setpgid(0, 0) || setpgid(0, group_id) || getsid(group_id) < 0; }' | cc -include unistd.h -xc -o ../program -`
	log := newComparison(t).requireResultsOfCTest("", setupScript,
		scriptTest{name: "remote", script: "exec ../program"}, scriptTest{name: "local", script: "exec ../program", properties: "FIXTURES_SETUP f"})
	require.Contains(t, log, "remote: it ran on node-")
}
