//go:build linux

package operations_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestQueuedBuildWaitsForTheHoldersOfItsWorkspace(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"start", "remove", "kill"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			p := startPool(t, poolOptions{nodeCount: 2, controllerFlags: []string{"--max-running-builds", "1"}})
			running := p.submitProgram("def main():\n    print('started')\n    wait_for_release()\n")
			p.waitForLog(running, "started")
			queued := p.submitProgram("def main(): return len(read_artifact(get_source(glob_sources('*.star')[0]))) > 0")
			holders := slices.Clone(p.nodes)
			stopDaemons(slices.Concat(p.controllers, holders)...)
			startDaemons(p.controllers...)
			for range 3 {
				p.addNode().startProcess()
			}
			p.waitUntilHealthy()
			p.controllers[0].waitForMetric(`allstop_nodes{health="dead"}`, 2)
			p.runAs("operator", "kill", running) // It may have failed already.
			harness.WaitUntil(t, "the build waits for its workspace or has failed", func() bool {
				build := p.getBuild(queued)
				return build.State == "failed" || strings.Contains(build.WaitingReason, "workspace")
			})
			require.Contains(t, p.getBuild(queued).WaitingReason, holders[0].name)

			switch action {
			case "start":
				holders[0].startProcess()
				p.requireResult(queued, "true")
			case "remove":
				for _, node := range holders {
					p.runClient("nodes", "remove", node.name)
				}
				require.Contains(t, p.waitForBuild(queued).Error, "artifact is lost")
			case "kill":
				p.runClient("kill", queued)
				require.Equal(t, "cancelled", p.waitForBuild(queued).State)
			}
		})
	}
}
