//go:build linux

package promises

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The heavy user runs no command, so only the time of its threads can make the other one light.
func TestCommandBesideAnotherUsersStarlarkGetsTheAgentsPriority(t *testing.T) {
	t.Parallel()
	heavy := harness.StartCluster(t, 3)
	light := heavy.WithTest(t)
	light.ConfigPath = issueUserConfig(t, heavy, "light")
	agentNice, err := exec.Command("nice").Output()
	require.NoError(t, err)
	heavy.SubmitProgram(`
def main():
    while True:
        pass
`)
	build := light.SubmitProgram(`
def main():
    while run_command(["nice"]).stdout.strip() != str(get_param("nice")):
        sleep_ms(500)
    print("preferred")
`, "nice="+strings.TrimSpace(string(agentNice)))
	light.WaitForLog(build, "preferred")
}
