//go:build linux

package ninjapool_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestBuildOutlivesItsDebugger(t *testing.T) {
	detach := func(command string) func(*testing.T, *harness.Cluster) {
		return func(t *testing.T, cluster *harness.Cluster) {
			p := newProject(t, cluster, "build a: run\n  script = ../a.tool\nbuild b: run a\n  script = cp a b\n", map[string]string{"a.tool": "echo text >a"})
			output := p.runDebugger("break a\nrun\n" + command + "\n").RequireSuccess(t)
			build := regexp.MustCompile(`Detached from build (b-\d+)`).FindStringSubmatch(output)[1]
			if command != "detach" {
				require.NoFileExists(t, p.getPath("out/a"))
				p.cluster.RunAllstop("resume", build).RequireSuccess(t)
			}
			require.Equal(t, "succeeded", p.cluster.WaitForBuild(build).State)
			require.Equal(t, "text\n", p.readFile("out/b"))
			p.requireNoWork()
		}
	}
	runOnCluster(t, map[string]func(*testing.T, *harness.Cluster){"running": detach("detach"), "stopped": detach("detach stopped")})
}

func TestConsoleEdgeLeavesTheJSONOutputAlone(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), "build a: run\n  script = printf 'in%s' stalling; touch a\n  pool = console\n", nil)
	result := p.runNinja("--json")
	require.Equal(t, "succeeded", harness.DecodeJSON[dapclient.Build](t, result.RequireSuccess(t)).State)
	require.Contains(t, result.Stderr, "installing")
}
