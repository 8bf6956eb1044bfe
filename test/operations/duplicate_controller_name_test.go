//go:build linux

package operations_test

import (
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestAddingAControllerUnderTheNameOfAReadyOneIsRefused(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3})
	follower := p.controllers[0]
	if follower.readMetric("allstop_controller_leader") == 1 {
		follower = p.controllers[1]
	}
	added := p.addController("added")
	added.startProcess()
	isRefused := p.runAs("operator", "controllers", "add", follower.name, added.address).ExitCode != 0
	knownbug.ExpectFailure(t, "operator-28", true, isRefused)
}
