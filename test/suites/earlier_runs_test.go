//go:build linux

package suites_test

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestStackOfAnEarlierRunNamesThatRun(t *testing.T) {
	harness.SkipWithoutPrograms(t, "perl")
	c := newComparison(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: isOnNode + ` && exec perl -e 'kill ABRT, $$'; kill -ABRT $$`})
	_, log := c.runOnPool(directory)
	runOnBuild := func(command string, arguments ...string) harness.Result {
		argv := []string{harness.GetBinary(), command, "--config", c.configPath, regexp.MustCompile(`b-\d+`).FindString(log)}
		return harness.RunCommand(t, c.newCommand(directory, append(argv, arguments...)...))
	}
	require.Contains(t, runOnBuild("wait").Stderr, "on (client)")
	const label = `(perl \[SIGABRT\]|process \d+) in the earlier run on node-\d+`
	require.Regexp(t, label, runOnBuild("inspect", "native", "unit").Stdout)
	reportPath := filepath.Join(directory, "report.html")
	runOnBuild("inspect", "--html", reportPath).RequireSuccess(t)
	require.Regexp(t, label, harness.ReadFile(t, reportPath))
}
