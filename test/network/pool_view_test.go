package network_test

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestSyncReachesAZoneThatOneControllerCannotReach(t *testing.T) {
	t.Parallel()
	first := []string{"--label", "zone=first"}
	pool := harness.StartNetworkPool(t, nil, [][]string{first, first, first, {"--label", "zone=second"}})
	followed, remote := pool.Controllers[0], pool.Nodes[3]
	waitForDeath := func(controller *harness.Daemon) {
		harness.WaitUntil(t, controller.Name+" takes a node for dead", func() bool {
			return controller.ReadMetric(`allstop_node_verdicts_total{health="dead"}`) > 0
		})
	}
	// All nodes turn to the view of the only controller that they reach, and keep following it.
	pool.Network.CutTraffic("controller-1 controller-2", "node-*")
	waitForDeath(pool.Controllers[1])
	pool.Network.HealFaults()
	pool.WaitUntilHealthy()
	pool.Network.CutTraffic(followed.Name, remote.Name)
	waitForDeath(followed)
	const source = `
def write():
    return sync_artifact(write_artifact("content")).size
def main():
    return join_thread(spawn_thread(write, labels = {"zone": "first"}))
`
	e2e.RequireResult(t, `7`, pool.Client.RunProgram(source))
	require.FileExists(t, filepath.Join(remote.DataDirectory, "artifacts", "objects", fmt.Sprintf("%x", sha256.Sum256([]byte("content")))))
}
