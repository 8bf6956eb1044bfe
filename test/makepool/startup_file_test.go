//go:build linux

package makepool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The script of the recipe has no sign of a read.
func TestRuleAtAStartupFileOfAShellKeepsTheBuildLocal(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "bash")
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"project/Makefile":    "SHELL = bash\ngenerated.o: generated.c\ngenerated.c:\n>printenv TEXT >$@\n",
		"keys/.allstopignore": "*.key\n", "keys/secret.key": "export TEXT='int secret;'\n",
	})
	command := p.newMakeCommand("-C", "project")
	command.Env = append(command.Env, "BASH_ENV="+p.getPath("keys/secret.key"))
	requireLocalBuild(t, harness.RunCommand(t, command), ruleNotice)
	require.Contains(t, harness.ReadFile(t, p.getPath("project/generated.o")), "secret")
}
