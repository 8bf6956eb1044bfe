//go:build linux

package ninjapool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestFailureOfALocalEdgeIsReportedOnTheClient(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	p := newProject(t, cluster, "build output: run\n  script = exit 3\n", nil)
	require.NotZero(t, p.runNinja("--label", "os=linux").ExitCode)
	require.Contains(t, cluster.WaitForBuild("b-1").Error, "(output) on (client) failed")
	require.Regexp(t, `output +\(client\) +0 +failed`, cluster.RunAllstop("inspect", "b-1", "threads").RequireSuccess(t))
	cluster.RunAllstop("inspect", "b-1", "--html", p.getPath("report.html")).RequireSuccess(t)
	page := harness.ReadFile(t, p.getPath("report.html"))
	require.Contains(t, page, "failed on (client)")
	require.NotContains(t, page, "failed on node-")
}
