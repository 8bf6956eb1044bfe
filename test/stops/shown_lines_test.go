package stops_test

import (
	"bufio"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestShownLinesSurviveTheEndOfAllMembers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lineSize   string
		endMembers func(*testing.T, *harness.Cluster)
	}{
		"orderly": {"10", func(_ *testing.T, cluster *harness.Cluster) { cluster.StopMembers() }},
		// These lines fill the build's record several times, so most are in segments.
		"killed": {"5000", func(t *testing.T, cluster *harness.Cluster) {
			for _, member := range cluster.ListMembers() {
				process, err := os.FindProcess(member.PID)
				require.NoError(t, err)
				require.NoError(t, process.Kill())
			}
			cluster.StopMembers()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, 3)
			build := cluster.SubmitProgram(`
def main():
    for index in range(100000):
        print("line", index, "x" * int(get_param("size")))
        sleep_ms(5)
`, "size="+test.lineSize)
			follower := cluster.NewCommand("logs", "--follow", build)
			output, err := follower.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, follower.Start())
			var shown []string
			for scanner := bufio.NewScanner(output); scanner.Scan(); {
				if shown = append(shown, scanner.Text()); len(shown) == 100 {
					test.endMembers(t, cluster)
					require.NoError(t, follower.Process.Kill())
				}
			}
			require.Error(t, follower.Wait())
			require.GreaterOrEqual(t, len(shown), 100)

			cluster.StartMembers()
			expected := strings.Join(shown, "\n")
			require.True(t, strings.HasPrefix(cluster.RunAllstop("logs", build).RequireSuccess(t), expected), "directly after the restart")
			cluster.WaitForBuild(build)
			require.True(t, strings.HasPrefix(cluster.RunAllstop("logs", build).RequireSuccess(t), expected), "after the end of the build")
		})
	}
}
