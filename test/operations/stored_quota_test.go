package operations_test

import (
	"testing"

	"allstop/test/harness"
)

func TestStoredSizeCountsNodesThatOneControllerCannotReach(t *testing.T) {
	t.Parallel()
	const artifactSize = 1_000_000
	pool := harness.StartNetworkPool(t, nil, make([][]string, 2))
	controller := pool.Controllers[0]
	config := pool.WriteControllerConfig(controller)
	program := harness.WriteProgram(t, "def main():\n    sync_artifact(write_artifact('x' * 1000000))\n")
	pool.Client.RunAllstop("run", program, "--config", config).RequireSuccess(t)
	for _, node := range pool.Nodes {
		pool.Network.CutTraffic(controller.Name, node.Name)
	}
	harness.WaitUntil(t, "the controller takes the nodes for dead", func() bool {
		return controller.ReadMetric(`allstop_node_verdicts_total{health="dead"}`) >= 2
	})
	harness.WaitUntil(t, "the controller counts both copies", func() bool {
		type quota struct {
			StoredBytes int `json:"stored_bytes"`
		}
		quotas := harness.DecodeJSON[struct{ Quotas []quota }](t, pool.Client.RunAllstop("quota", "--json", "--config", config).RequireSuccess(t)).Quotas
		return quotas[len(quotas)-1].StoredBytes >= 2*artifactSize
	})
}
