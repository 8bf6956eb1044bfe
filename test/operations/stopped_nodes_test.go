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
	startDaemons(p.nodes[:2]...)
	p.waitUntilHealthy()
	p.requireResult(p.submitProgram("def main(): return 1"), "1")
}

func TestRestoredQuorumIsHealthyAndRefusesRequestsUntilNodesRestart(t *testing.T) {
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

	stopDaemons(p.nodes...)
	// The request precedes the nodes' start, while the refusals of their earlier agents are the last ones recorded.
	results := make(chan harness.Result, 1)
	go func() {
		defer close(results)
		results <- p.runAs("operator", "ps")
	}()
	p.controllers[0].waitForMetric(`allstop_nodes{health="dead"}`, 3)
	startDaemons(p.nodes...)
	(<-results).RequireSuccess(t)
	p.requireResult(p.submitProgram("def main(): return 1"), "1")
}
