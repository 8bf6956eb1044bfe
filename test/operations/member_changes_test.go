//go:build linux

package operations_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestSuspendedControllerRecoversAfterATemporaryReplacement(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 2})
	original := p.controllers[0]
	p.issueCredentials("user", "alice", "--controllers", original.address)
	harness.SignalProcess(t, original.command.Process, syscall.SIGSTOP)

	replacement := *original
	replacement.address, replacement.metricsAddress = p.subnet+".200:17400", p.subnet+".200:17401"
	p.controllers[0] = &replacement
	replacement.startProcess("--data-directory", p.getPath("replacement"))
	defer stopDaemons(&replacement)
	replacement.waitForHealth(http.StatusOK)
	stopDaemons(&replacement)

	p.controllers[0] = original
	harness.SignalProcess(t, original.command.Process, syscall.SIGCONT)
	harness.WaitUntil(t, "the original has noticed its replacement", func() bool {
		require.NotContains(t, original.readLog(), "panic")
		return strings.Contains(original.readLog(), "another process has acted as this controller")
	})
	p.waitUntilHealthy()
	p.runAs("alice", "run", harness.WriteProgram(t, "def main(): return 1")).RequireSuccess(t)
}

func TestRunningClientOutlastsAllControllersOfItsStart(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 2})
	program := harness.WriteProgram(t, "def main():\n    print('started')\n    wait_for_release()\n"+releaseFunctions)
	results := make(chan harness.Result, 1)
	go func() { results <- p.runAs("operator", "run", program, "--param", "directory="+p.directory) }()
	harness.WaitUntil(t, "the build runs", func() bool { return strings.Contains(p.runAs("operator", "logs", "b-1").Stdout, "started") })

	originals := slices.Clone(p.controllers)
	for index := range originals {
		added := p.addController(fmt.Sprint("added", index))
		added.startProcess()
		p.runClient("controllers", "add", added.name, added.address)
	}
	p.controllers = p.controllers[len(originals):]
	p.issueCredentials("administrator", "updated", "--controllers", p.listControllerAddresses())
	require.NoError(t, os.Rename(p.getPath("updated.credentials"), p.getPath("operator.credentials")))
	for _, replaced := range originals {
		p.runClient("controllers", "remove", replaced.name)
		replaced.stopProcess()
	}
	harness.WaitUntil(t, "an added controller coordinates the build", func() bool { return strings.HasPrefix(p.getBuild("b-1").Coordinator, "added") })
	// The client may have followed the build to an added controller, and must now look it up again.
	p.getCoordinator("b-1").stopProcess()
	p.releaseThreads()
	(<-results).RequireSuccess(t)
}

func TestClusterStartsWithRevokedAndRemovedMembers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "3")
	cluster.RunAllstop("credentials", "revoke", "node", "node-2").RequireSuccess(t)
	cluster.RunAllstop("controllers", "remove", "controller-0").RequireSuccess(t)
	cluster.StopMembers()
	cluster.StartMembers()
	require.Equal(t, "succeeded", cluster.RunProgram("def main(): return 1").State)
}

func TestNodeReportsAnOversizedRecord(t *testing.T) {
	t.Parallel()
	node := startPool(t, poolOptions{}).addNode()
	node.startProcess("--label", "large="+strings.Repeat("x", 16400))
	harness.WaitUntil(t, "the node names the limit", func() bool {
		require.NotContains(t, node.readLog(), "EOF")
		return strings.Contains(node.readLog(), "the limit is 16384")
	})
	require.NotZero(t, node.waitForExit())
}

func TestRestoreRunsNoBuildThatWasQueuedAtTheBackup(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2, controllerFlags: []string{"--max-running-builds", "1"}})
	running := p.submitProgram("def main():\n    print('started')\n    wait_for_release()\n")
	p.waitForLog(running, "started")
	queued := p.submitProgram("def main(): return 1")
	restoreController := p.backUpDirectories(p.controllers...)
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	p.runClient("kill", queued)

	stopDaemons(p.nodes...)
	restoreController()
	p.controllers[0].declareRestore()
	p.releaseThreads()
	startDaemons(slices.Concat(p.nodes, p.controllers)...)
	p.waitUntilHealthy()
	build := p.waitForBuild(queued)
	require.Equal(t, "failed", build.State)
	require.Contains(t, build.Error, "restored to a state in which the build was queued")
	p.requireResult(p.submitProgram("def main(): return 2"), "2")
}
