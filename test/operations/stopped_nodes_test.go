//go:build linux

package operations_test

import (
	"net/http"
	"strings"
	"testing"

	"allstop/test/harness"
)

func TestStoppedNodesDoNotBlockRestoredControllers(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 4})
	restoreDisk := p.backUpDirectories(p.controllers...)
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	p.syncText("lost")
	restoreDisk()
	startDaemons(p.controllers...)
	for _, node := range p.nodes {
		node.waitForHealthReason("the controllers have lost state")
	}
	stopDaemons(p.nodes...)
	stopDaemons(p.controllers...)
	p.controllers[0].declareRestore()
	startDaemons(p.controllers[0], p.nodes[0], p.nodes[1])
	p.waitUntilHealthy()
	p.requireResult(p.submitProgram("def main(): return 1"), "1")
}

func TestRestoredQuorumIsHealthyAndRefusesRequestsUntilTheRestoreIsDeclared(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 3})
	restoreDisks := p.backUpDirectories(p.controllers...)
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	build := p.syncText("lost")
	restoreDisks()
	startDaemons(p.controllers...)
	for _, node := range p.nodes {
		node.waitForHealthReason("the controllers have lost state")
	}
	harness.WaitUntil(t, "a request is refused", func() bool {
		return strings.Contains(p.runAs("operator", "wait", build).Stderr, "the controllers have lost state")
	})
	for _, controller := range p.controllers {
		controller.waitForHealth(http.StatusOK)
	}

	requireRefusal(t, harness.RunAllstop(t, "controller", "restore", "--data-directory", p.controllers[1].getDataPath()), 2, "stop all controllers first")
	stopDaemons(p.controllers...)
	p.controllers[1].declareRestore()
	startDaemons(p.controllers...)
	for _, node := range p.nodes {
		node.waitForHealthReason("restart the node")
	}
	p.runClient("ps")
	stopDaemons(p.nodes...)
	startDaemons(p.nodes...)
	p.requireResult(p.submitProgram("def main(): return 1"), "1")
}
