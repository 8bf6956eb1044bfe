//go:build linux

package operations_test

import (
	"bufio"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// Alone, the controller cannot tell itself from that of a pool of one, but it accepts no build without a node.
func TestFirstControllerWithAnOldDiskAcceptsNoBuildAlone(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	first := p.controllers[0]
	restoreDisk := p.backUpDirectories(first)
	first.startProcess()
	p.waitUntilHealthy()
	added := p.growPool()
	p.syncText("later")
	stopDaemons(slices.Concat(p.nodes, added)...)

	restoreDisk()
	first.startProcess()
	first.waitForHealth(http.StatusOK)
	// With an empty cache, the client has not seen the growth either.
	run := harness.NewCommand(t.Context(), "run", harness.WriteProgram(t, "def main(): return 1"), "--config", p.getPath("operator.credentials"))
	run.Env = append(run.Env, "XDG_CACHE_HOME="+t.TempDir())
	requireRefusal(t, harness.RunCommand(t, run), 3, "waiting for the nodes")
	p.nodes[0].startProcess()
	first.waitForHealthReason("the controllers have lost state")
}

// The others are down, but a node has seen them.
func TestFirstControllerWithAnOldDiskIsExposedByANode(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	first := p.controllers[0]
	restoreDisk := p.backUpDirectories(first)
	first.startProcess()
	p.waitUntilHealthy()
	added := p.growPool()
	build := p.syncText("retained")
	stopDaemons(added...)

	restoreDisk()
	first.startProcess()
	first.waitForHealthReason("the controllers have lost state")

	// A node that restarts deletes nothing on the word of that one controller.
	stopDaemons(p.nodes...)
	startDaemons(p.nodes...)
	for _, node := range p.nodes {
		node.waitForHealthReason("the controllers have lost state")
	}
	restoreDisk()
	p.controllers = append(p.controllers, added...)
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	p.requireResult(build, `"retained"`)
	p.downloadText("retained").RequireSuccess(t)
}

// startRevokedControllerAlone returns a pool of three controllers, of which only the first runs: revoked, and as a pool of its own.
// The user alice has only its address.
func startRevokedControllerAlone(t *testing.T) *pool {
	p := startPool(t, poolOptions{controllerCount: 3})
	controllers, revoked := p.controllers, p.controllers[0]
	p.issueCredentials("user", "alice", "--controllers", revoked.address)
	p.runAs("alice", "ps").RequireSuccess(t)
	revoked.stopProcess()
	p.runClient("controllers", "remove", revoked.name)
	p.runClient("credentials", "revoke", "controller", revoked.name)
	stopDaemons(p.controllers...)
	require.NoError(t, os.RemoveAll(revoked.getDataPath()))
	p.controllers = controllers[:1]
	revoked.startProcess("--bootstrap")
	revoked.waitForHealth(http.StatusOK)
	p.controllers = controllers
	return p
}

func TestClientRefusesARevokedControllerWithoutTheOthers(t *testing.T) {
	t.Parallel()
	p := startRevokedControllerAlone(t)
	node := p.addNode()
	node.startProcess()
	requireRefusal(t, p.runAs("operator", "ps"), 3, "no second controller confirms")
	node.waitForHealthReason("no second controller confirms")
	require.Zero(t, p.controllers[0].readMetric("allstop_node_sessions_total"))
}

func TestEmptyControllerConfirmsNoRevokedController(t *testing.T) {
	t.Parallel()
	p := startRevokedControllerAlone(t)
	emptied := p.controllers[1]
	require.NoError(t, os.RemoveAll(emptied.getDataPath()))
	emptied.startProcess()
	emptied.waitForHealth(http.StatusServiceUnavailable)
	requireRefusal(t, p.runAs("operator", "ps"), 3, "no second controller confirms")
}

func TestOneRestartedNodeDoesNotConfirmRestoredControllers(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3})
	restoreDisk := p.backUpDirectories(p.controllers...)
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	build := p.syncText("newest")
	stopDaemons(p.nodes[0])
	restoreDisk()
	startDaemons(p.controllers[0], p.nodes[0])
	p.controllers[0].waitForHealthReason("the controllers have lost state")
	requireRefusal(t, p.runAs("operator", "logs", build), 3, "the controllers have lost state")

	// wait outlasts an outage, so it gives the reason and no result.
	command := harness.NewCommand(harness.NewContext(t), "wait", build, "--config", p.getPath("operator.credentials"))
	output, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), "the controllers have lost state"); {
		require.True(t, lines.Scan(), "wait has ended without the reason")
	}
	harness.SignalProcess(t, command.Process, os.Interrupt)
	require.EqualError(t, command.Wait(), "exit status 130")
}

func TestClientRefusesARevokedControllerAtItsOnlyAddress(t *testing.T) {
	t.Parallel()
	p := startRevokedControllerAlone(t)
	refusal := p.runAs("alice", "ps")
	requireRefusal(t, refusal, 3, "may be revoked")

	// The user declares that the pool was created anew.
	require.NoError(t, os.Remove(regexp.MustCompile(`remove (\S+/allstop/pools/\w+)`).FindStringSubmatch(refusal.Stderr)[1]))
	p.runAs("alice", "ps").RequireSuccess(t)
}

func TestControllersOfDifferentPoolsDoNotConfirmEachOther(t *testing.T) {
	t.Parallel()
	p := startRevokedControllerAlone(t)
	controllers, second := p.controllers, p.controllers[1]
	require.NoError(t, os.RemoveAll(second.getDataPath()))
	p.controllers = controllers[1:2]
	second.startProcess("--bootstrap")
	second.waitForHealth(http.StatusOK)
	p.controllers = controllers
	requireRefusal(t, p.runAs("operator", "ps"), 3, "no second controller confirms")
}

func TestClientRefusesTheOldDiskOfAPoolThatItHasSeenGrow(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{})
	first := p.controllers[0]
	restoreDisk := p.backUpDirectories(first)
	first.startProcess()
	p.waitUntilHealthy()
	added := p.growPool()
	p.runClient("ps")
	stopDaemons(added...)
	restoreDisk()
	first.startProcess()
	first.waitForHealth(http.StatusOK)
	requireRefusal(t, p.runAs("operator", "ps"), 3, "answers alone")
}

func TestClientAcceptsAPoolThatIsReducedToOneController(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{})
	for _, added := range p.growPool() {
		p.runClient("controllers", "remove", added.name)
		added.stopProcess()
	}
	p.runClient("ps")
}

func TestReplacementsConfirmTheLastOriginalController(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3})
	originals := p.controllers
	added := p.addController("added")
	added.startProcess()
	p.runClient("controllers", "add", added.name, added.address)
	for _, replaced := range originals[:2] {
		p.runClient("controllers", "remove", replaced.name)
		replaced.stopProcess()
	}
	p.controllers = originals
	node := p.addNode()
	node.startProcess()
	node.waitForHealth(http.StatusOK)
	p.runClient("ps")
}

func TestNewNodeRefusesARevokedController(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3})
	controllers, revoked := p.controllers, p.controllers[0]
	revoked.stopProcess()
	p.runClient("controllers", "remove", revoked.name)
	p.runClient("credentials", "revoke", "controller", revoked.name)
	require.NoError(t, os.RemoveAll(revoked.getDataPath()))
	p.controllers = controllers[:1]
	revoked.startProcess("--bootstrap")
	revoked.waitForHealth(http.StatusOK)
	p.controllers = controllers
	// Each node gets the first answer from any of the three.
	for range 8 {
		node := p.addNode()
		node.startProcess()
		harness.WaitUntil(t, node.name+" has joined the pool", func() bool {
			require.Zero(t, revoked.readMetric("allstop_node_sessions_total"))
			return strings.Contains(p.runAs("operator", "nodes").RequireSuccess(t), node.name+" ")
		})
		node.stopProcess()
	}
}
