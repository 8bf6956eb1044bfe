//go:build linux

package network_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The coordinator loses zone a, which another controller still hears.
func TestIsolatedCoordinatorRecoversShardsOnlyIfNoControllerIsBetter(t *testing.T) {
	const nodeCount, cutCount = 18, 9
	for name, hasBetterController := range map[string]bool{"a better controller": true, "no better controller": false} {
		t.Run(name, func(t *testing.T) {
			var nodeFlags [][]string
			for index := range nodeCount {
				nodeFlags = append(nodeFlags, []string{"--label", map[bool]string{true: "zone=a", false: "zone=b"}[index < cutCount]})
			}
			pool := harness.StartNetworkPool(t, nil, nodeFlags)
			selectNodes := func(nodes []*harness.Daemon) string {
				var names []string
				for _, node := range nodes {
					names = append(names, node.Name)
				}
				return strings.Join(names, " ")
			}
			running := submitRing(t, pool, "running", 12)
			coordinator := pool.GetCoordinator(running.build).Name
			pool.Client.WaitForLog(running.build, "round 1 of")
			if pool.Network.CutTraffic(coordinator, selectNodes(pool.Nodes[:cutCount])); !hasBetterController {
				pool.Network.CutTraffic("controller-* !"+coordinator, selectNodes(pool.Nodes[nodeCount-cutCount:]))
			}
			running.runClient("wait", running.build)
			pool.Network.HealFaults()
			running.requireSuccess()
			require.Equal(t, hasBetterController, pool.SumNodeMetric("allstop_node_shards_recovered_total") == 0)
		})
	}
}
