//go:build linux

package makepool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// Nothing below the home directory is searched, so only the two arguments together lead to the rule.
func TestRuleAtAPathThatIsRelativeToAnotherArgumentKeepsTheBuildLocal(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "tar")
	p := newProjectBesideKeys(t, "generated.o: generated.c\ngenerated.c:\n>tar -C '$(HOME)' -cf keys.tar keys\n>tar -xOf keys.tar --wildcards '*.key' >$@\n", "")
	command := p.newMakeCommand("-C", "project")
	command.Env = append(command.Env, "HOME="+p.getPath("."))
	requireLocalBuild(t, harness.RunCommand(t, command), ruleNotice)
	require.Contains(t, harness.ReadFile(t, p.getPath("project/generated.o")), "secret")
}
