//go:build linux

package suites_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestNameThatIsNotUTF8AffectsOnlyItsSelection(t *testing.T) {
	c := newComparison(t)
	directory := c.createCMakeProject("add_test(NAME \"caf\xe9\" COMMAND true)\n", "", scriptTest{name: "good", script: "true"})
	statuses, log := c.runOnPool(directory, "-R", "good")
	require.Equal(t, map[string]string{"good": "passed"}, statuses, log)

	result := harness.RunCommand(t, c.newTestCommand(directory))
	require.Equal(t, 2, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, `"caf\xe9" is not UTF-8`)
}

func TestLabelledTestWithASocketPassesBesideAnUnusedVariable(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "UNUSED_MODE=1")
	readNumber, requestCount := startCountingServer(t)
	directory := c.createCMakeProject("", `echo 'check_mode() { test -z "$UNUSED_MODE"; }' >library`, scriptTest{name: "unit", script: "echo " + readNumber + "; . ./library"})
	statuses, log := c.runOnPool(directory, "--label", "os=linux")
	require.EqualValues(t, 1, requestCount.Load(), log)
	require.Equal(t, map[string]string{"unit": "passed"}, statuses, log)
}
