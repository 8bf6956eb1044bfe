//go:build linux

package network_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestControllerThatCannotReachNodesListsOnlyDeadOnesAsDead(t *testing.T) {
	t.Parallel()
	const deadSeries = `allstop_nodes{health="dead"}`
	type node struct{ Name, State string }
	pool := harness.StartNetworkPool(t, nil, make([][]string, 3))
	isolated := pool.Controllers[0]
	configPath := pool.WriteControllerConfig(isolated)
	listNodes := func() []node {
		output := pool.Client.RunAllstop("nodes", "--json", "--config", configPath).RequireSuccess(t)
		return harness.DecodeJSON[struct{ Nodes []node }](t, output).Nodes
	}
	expected := []node{{"node-0", "alive"}, {"node-1", "alive"}, {"node-2", "dead"}}

	pool.Network.CutTraffic(isolated.Name, "node-*")
	pool.Nodes[2].KillProcess()
	harness.WaitUntil(t, "controller-0 has declared all nodes dead", func() bool { return isolated.ReadMetric(deadSeries) == 3 })
	require.Equal(t, expected, listNodes())

	// A controller that has just started or regained its quorum has no health states of its own.
	harness.WaitUntil(t, "controller-1 has declared node-2 dead", func() bool { return pool.Controllers[1].ReadMetric(deadSeries) == 1 })
	isolated.KillProcess()
	isolated.StartProcess()
	require.Equal(t, expected, listNodes())
}
