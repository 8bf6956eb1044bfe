//go:build linux

package outages_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestStopCanBeOpenedAfterAllNodesAreLost(t *testing.T) {
	t.Parallel()
	pool, w := harness.StartPool(t, nil, make([][]string, poolNodeCount)), newNinjaWorkload(t)
	_, build := startWorkload(t, pool.Client, w)
	before := pool.Client.PauseBuild(build)
	replaceNodes(pool, pool.ListRunningNodes())
	harness.WaitUntil(t, "the pool knows of the loss", func() bool {
		return strings.Contains(pool.Client.RunAllstop("ps", "--json").Stdout, "start again after the resume")
	})
	pool.Client.RunAllstop("refresh", build).RequireSuccess(t)
	after := pool.Client.InspectBuild(build)
	require.Equal(t, before.Epoch, after.Epoch)
	require.False(t, after.Complete)
}
