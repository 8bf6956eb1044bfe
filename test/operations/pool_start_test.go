//go:build linux

package operations_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestRestoredPoolWaitsForNodesThatKnowTheLostBuilds(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 5})
	p.syncText("saved")
	early, late := p.nodes[:2], p.nodes[2:]
	stopDaemons(early...)
	restoreController := p.backUpDirectories(p.controllers...)
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	lostBuild := p.syncText("lost")

	stopDaemons(late...)
	restoreController()
	startDaemons(slices.Concat(early, p.controllers)...)
	p.waitUntilHealthy()
	submissions := make(chan string, 1)
	go func() {
		defer close(submissions)
		submissions <- p.submitProgram("def main(): return 1")
	}()
	harness.WaitUntil(t, "the late nodes count as dead", func() bool { return p.controllers[0].readMetric(`allstop_nodes{health="dead"}`) == 3 })
	startDaemons(late...)
	build := <-submissions
	require.NotEqual(t, lostBuild, build)
	p.requireResult(build, "1")
}

func TestRestoreWithoutAnyInformedNodeReusesNoID(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	members := slices.Concat(p.nodes, p.controllers)
	restoreMembers := p.backUpDirectories(members...)
	startDaemons(members...)
	p.waitUntilHealthy()
	lostBuild := p.syncText("lost")

	restoreMembers()
	startDaemons(members...)
	p.waitUntilHealthy()
	knownbug.ExpectFailure(t, "pool-4", false, p.syncText("new") == lostBuild)
}
