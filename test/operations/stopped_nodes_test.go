//go:build linux

package operations_test

import "testing"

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
