package operations_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestWaitingDrainEndsAfterAnUndo(t *testing.T) {
	t.Parallel()
	// With one other node in service, the drain cannot finish.
	client := harness.StartPool(t, nil, make([][]string, 2)).Client
	drain, stderr := client.NewCommand("drain", "node-0"), &strings.Builder{}
	drain.Stderr = stderr
	require.NoError(t, drain.Start())
	t.Cleanup(func() { _ = drain.Process.Kill() })
	result := make(chan error, 1)
	go func() { result <- drain.Wait() }()
	isDraining := func() bool { return strings.Contains(client.RunAllstop("nodes").RequireSuccess(t), "draining") }
	harness.WaitUntil(t, "node-0 is draining", isDraining)
	client.RunAllstop("drain", "--undo", "node-0").RequireSuccess(t)
	harness.WaitUntil(t, "the first drain has ended or has reverted the undo", func() bool { return len(result) > 0 || isDraining() })
	require.False(t, isDraining())
	require.Error(t, <-result)
	require.Contains(t, stderr.String(), "no longer draining")
}

func TestDrainWaitsForANodeThatOneControllerCannotReach(t *testing.T) {
	t.Parallel()
	pool := harness.StartNetworkPool(t, nil, make([][]string, 2))
	for _, controller := range pool.Controllers {
		pool.Network.CutTraffic(controller.Name, "node-0")
		const deathCount = `allstop_node_verdicts_total{health="dead"}`
		harness.WaitUntil(t, "the controller takes node-0 for dead", func() bool { return controller.ReadMetric(deathCount) > 0 })
		// With one other node in service, a live node cannot be drained.
		for range 6 {
			require.NotContains(t, pool.Client.RunAllstop("drain", "--detach", "node-0").RequireSuccess(t), "drained")
		}
		pool.Network.HealFaults()
		pool.WaitUntilHealthy()
	}
}
