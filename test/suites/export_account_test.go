//go:build linux

package suites_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestExportedTestRunsWithThePermissionsOfItsUser(t *testing.T) {
	c := newComparison(t)
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: "rm -f file; echo 1 >file; chmod 444 file; echo 2 >file || exit 42"})
	runCommand := func(argv ...string) harness.Result { return harness.RunCommand(t, c.newCommand(directory, argv...)) }
	if result := runCommand("unshare", "--map-root-user", "--mount", "true"); result.ExitCode != 0 {
		t.Skip("the account cannot create a user namespace: ", result.Stderr)
	}
	build := harness.DecodeJSON[struct{ Build string }](t, harness.RunCommand(t, c.newTestCommand(directory)).Stdout).Build
	runCommand(harness.GetBinary(), "export", build, "unit", "-o", "../failure", "--config", c.configPath).RequireSuccess(t)
	t.Cleanup(func() { _ = exec.Command("chmod", "-R", "u+rwX", directory+"/../failure").Run() }) // An overlay leaves a directory with mode 0.
	result := runCommand(directory + "/../failure/rerun.sh")
	require.Equal(t, 42, result.ExitCode, result.Stderr)
}
