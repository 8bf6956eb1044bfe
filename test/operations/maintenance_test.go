//go:build linux

package operations_test

import (
	"bufio"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestEveryNodeIsDrainedAndReplacedUnderLoad(t *testing.T) {
	p := startPool(t, poolOptions{nodeCount: 3})
	load := p.startLoad()
	requireRefusal(t, p.runAs("operator", "drain", "absent"), 2, `"absent"`)
	for _, node := range slices.Clone(p.nodes) {
		p.addNode().startProcess()
		p.waitUntilHealthy()
		requireRefusal(t, p.runAs("operator", "nodes", "remove", node.name), 2, "drain it")
		require.Equal(t, node.name+": drained\n", p.runClient("drain", node.name))
		node.waitForMetric("allstop_node_threads", 0)
		node.stopProcess()
		require.NoError(t, os.RemoveAll(node.getDataPath()))
		p.runClient("nodes", "remove", node.name)
		require.NotContains(t, p.runClient("nodes"), "name="+node.name)
		load.waitForProgress()
	}
	// The result depends on artifacts that were first stored on the removed nodes.
	load.finishLoad()
}

func TestDrainDoesNotWaitForAStoppedBuild(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 4})
	load := p.startLoad()
	p.runClient("pause", load.build)
	p.runClient("drain", "n0")
	require.NotContains(t, p.runClient("inspect", load.build, "--json"), `"lost"`)
	p.runClient("resume", load.build)
	load.finishLoad()
}

func TestRollingRestartUnderLoad(t *testing.T) {
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 4})
	load := p.startLoad()
	for _, controller := range p.controllers {
		controller.stopProcess()
		controller.startProcess()
		p.waitUntilHealthy()
		load.waitForProgress()
	}
	for _, node := range p.nodes {
		p.runClient("drain", node.name)
		node.stopProcess()
		node.startProcess()
		p.waitUntilHealthy()
		p.runClient("drain", node.name, "--undo")
		p.requireResult(p.submitProgram(`def main(): return join_thread(spawn_thread(get_name, labels = {"name": "`+node.name+`"}))
def get_name(): return get_node().name`), `"`+node.name+`"`)
	}
	load.finishLoad()
}

func TestEveryControllerIsReplacedUnderLoad(t *testing.T) {
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 3})
	load := p.startLoad()
	for index, old := range slices.Clone(p.controllers) {
		// The first has failed permanently; the others are retired while they run.
		if index == 0 {
			old.killProcess()
			p.runClient("controllers", "remove", old.name)
			p.controllers = p.controllers[1:]
		}
		replacement := p.addController("new-" + old.name)
		replacement.startProcess()
		p.runClient("controllers", "add", replacement.name, replacement.address)
		p.waitUntilHealthy()
		if index > 0 {
			p.runClient("controllers", "remove", old.name)
			old.stopProcess()
			p.controllers = p.controllers[1:]
		}
		require.NoError(t, os.Remove(p.getPath("operator.credentials")))
		p.issueCredentials("administrator", "operator", "--controllers", p.listControllerAddresses())
		load.waitForProgress()
	}
	type listing struct{ Name string }
	require.ElementsMatch(t, []listing{{"new-c0"}, {"new-c1"}, {"new-c2"}},
		harness.DecodeJSON[struct{ Controllers []listing }](t, p.runClient("controllers", "--json")).Controllers)
	// The nodes were started with the addresses of the old controllers only.
	load.finishLoad()
}

func TestControllerWithAnEmptyDiskRejoins(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 3})
	load := p.startLoad()
	coordinator := p.getCoordinator(load.build)
	coordinator.killProcess()
	require.NoError(t, os.RemoveAll(coordinator.getDataPath()))
	coordinator.startProcess()
	p.waitUntilHealthy()
	p.controllers[(slices.Index(p.controllers, coordinator)+1)%3].stopProcess()
	load.finishLoad()
}

func TestStopEndsAtTheMaximumDuration(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3, controllerFlags: []string{"--max-stop-duration", "1s"}})
	load := p.startLoad()
	p.runClient("pause", load.build)
	load.finishLoad()
	require.GreaterOrEqual(t, p.readTrace(load.build).selectSpans("epoch")[0].Duration, int64(1_000_000))
	require.Regexp(t, `c0 +resume +`+load.build+` +automatic, at the maximum stop duration of 1s`, p.runClient("audit", load.build))
}

func TestBuildsQueuePastTheRunningLimit(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3, controllerFlags: []string{"--max-running-builds", "1"}})
	running := p.submitProgram("def main():\n    print('started')\n    wait_for_release()\n")
	p.waitForLog(running, "started")
	cancelled, queued := p.submitProgram("def main(): return 1"), p.submitProgram("def main(): return is_released()")
	p.controllers[0].waitForMetric(`allstop_builds{state="queued"}`, 2)
	require.Contains(t, p.getBuild(queued).WaitingReason, "queued")
	require.Empty(t, p.readTrace(queued).Events)
	p.runClient("kill", cancelled)
	require.Equal(t, "cancelled", p.waitForBuild(cancelled).State)
	p.releaseThreads()
	p.requireResult(queued, "true")
}

func TestSubmissionReportsThatItWaitsForNodes(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 1})
	command := harness.NewCommand(harness.NewContext(t), "run", harness.WriteProgram(t, "def main(): pass"), "--config", p.getPath("operator.credentials"))
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	line, err := bufio.NewReader(stderr).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, "needs 2 nodes in service, and the pool has 1")
	p.addNode().startProcess()
	require.NoError(t, command.Wait())
}

func TestNodeRefusesToAdvertiseAWildcardAddress(t *testing.T) {
	p := startPool(t, poolOptions{})
	node := p.addNode()
	node.startProcess("--advertise", "0.0.0.0:17400")
	require.Equal(t, 3, node.waitForExit())
	require.Contains(t, node.readLog(), "set --advertise")
}
