//go:build linux

package operations_test

import "testing"

func TestQueuedBuildSurvivesAMoveOfTheDataDirectories(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2, controllerFlags: []string{"--max-running-builds", "1"}})
	running := p.submitProgram("def main():\n    print('started')\n    wait_for_release()\n")
	p.waitForLog(running, "started")
	queued := p.submitProgram("def main(): return 1")
	replaceWithCopies := p.backUpDirectories(p.controllers...)
	replaceWithCopies()
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	p.releaseThreads()
	p.requireResult(queued, "1")
}
