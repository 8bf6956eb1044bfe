//go:build linux

package operations_test

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestEmptySerialRevokesNothing(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{})
	p.issueCredentials("user", "ada", "--controllers", p.listControllerAddresses())
	requireRefusal(t, p.runAs("operator", "credentials", "revoke", "user", "ada", "--serial", ""), 2, "--serial is empty")
	p.runAs("ada", "ps").RequireSuccess(t)
}

func TestRetentionOfZeroKeepsNoBuild(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2, controllerFlags: []string{"--retention", "0"}})
	build := p.submitProgram("def main(): pass")
	harness.WaitUntil(t, "the build has expired", func() bool {
		return strings.Contains(p.runAs("operator", "logs", build).Stderr, "retention time has passed")
	})
}

func TestClusterDownOnACopyLeavesTheOriginal(t *testing.T) {
	t.Parallel()
	cluster, copied := harness.StartCluster(t, 3), t.TempDir()
	harness.RunCommand(t, exec.Command("cp", "-a", filepath.Join(cluster.Directory, "cluster.json"), filepath.Join(cluster.Directory, "processes"), copied)).RequireSuccess(t)
	harness.RunAllstop(t, "cluster", "down", "--directory", copied).RequireSuccess(t)
	require.Equal(t, "succeeded", cluster.RunProgram("def main(): pass").State)
}

func TestClonedNodeIsRefused(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 2})
	original, clone := p.nodes[0], p.addNode()
	clone.startProcess("--credentials", p.getCredentialsPath("node", original.name))
	clone.waitForHealthReason("another agent with the credentials of node n0 runs at " + original.address)
	for _, controller := range p.controllers {
		require.EqualValues(t, 2, controller.readMetric("allstop_node_sessions_total"))
	}
	original.stopProcess()
	clone.waitForHealth(http.StatusOK)
}

func TestShardLeavesANodeThatRestarts(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 4})
	build := p.submitProgram(`
def work():
    print("started")
    wait_for_release()

def main():
    threads = [spawn_thread(work) for _ in range(4)]
    for thread in threads:
        join_thread(thread)
`)
	harness.WaitUntil(t, "all threads have started", func() bool { return strings.Count(p.runClient("logs", build), "started") == 4 })
	restarted := p.nodes[0]
	restarted.killProcess()
	restarted.startProcess()
	p.waitUntilHealthy()
	p.releaseThreads()
	p.requireResult(build, "null")
	require.Zero(t, restarted.readMetric("allstop_node_shards_recovered_total"))
}
