//go:build linux

package operations_test

import (
	"slices"
	"testing"

	"allstop/test/harness"
)

func TestUndeclaredRestoreDeletesNothing(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 2})
	members := slices.Concat(p.nodes, p.controllers)
	// An earlier declaration does not cover a later loss.
	stopDaemons(members...)
	p.controllers[0].declareRestore()
	startDaemons(members...)
	p.waitUntilHealthy()
	restoreOldDisks := p.backUpDirectories(p.controllers...)
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	build := p.syncText("newest")
	stopDaemons(members...)
	restoreNewestDisks := p.backUpDirectories(p.controllers...)

	restoreOldDisks()
	startDaemons(members...)
	for _, node := range p.nodes {
		node.waitForHealthReason("allstop controller restore")
	}
	restoreNewestDisks()
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	p.requireResult(build, `"newest"`)
	p.downloadText("newest").RequireSuccess(t)
}

func TestNodeOfALostHistoryDoesNotStopAPoolThatHasContinued(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 4})
	uninformed, informed := p.nodes[:2], p.nodes[2:]
	stopDaemons(uninformed...)
	restoreDisk := p.backUpDirectories(p.controllers...)
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	p.syncText("lost")
	stopDaemons(informed...)
	restoreDisk()
	startDaemons(slices.Concat(uninformed, p.controllers)...)
	p.waitUntilHealthy()
	p.syncText("first")

	node := informed[0]
	node.startProcess()
	node.waitForHealthReason("allstop node adopt")
	p.syncText("second")
	node.stopProcess()
	harness.RunAllstop(t, "node", "adopt", "--data-directory", node.getDataPath()).RequireSuccess(t)
	node.startProcess()
	p.waitUntilHealthy()
	requireRefusal(t, p.downloadText("lost"), 3, "artifact")
}
