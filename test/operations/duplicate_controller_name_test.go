//go:build linux

package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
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
	result := p.runAs("operator", "controllers", "add", follower.name, added.address)
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "already has a controller "+follower.name)
	require.NotContains(t, p.runAs("operator", "controllers").RequireSuccess(t), added.address)
}
