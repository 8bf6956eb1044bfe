//go:build linux

package network_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// Only one node has each label, so no thread can move, and each artifact must pass between the two.
const exchangeProgram = `
def extend(artifact):
    return run_command(["sh", "-c", "cat input input > output"], inputs = {"input": artifact}, outputs = ["output"]).outputs["output"]

def main():
    artifact = write_artifact("x" * 40000)
    for side in ["a", "b"] * 3:
        artifact = join_thread(spawn_thread(extend, artifact, labels = {"side": side}))
    return artifact.size
`

func TestArtifactsPassBetweenTwoNodesWithoutDirectRoute(t *testing.T) {
	for name, cut := range map[string]cut{"both ways": cutBothWays, "one way": cutOutgoing} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pool := harness.StartNetworkPool(t, nil, [][]string{{"--label", "side=a"}, {"--label", "side=b"}, nil})
			cut(pool.Network, "node-0", "node-1")
			client := &ring{t: t, pool: pool, name: name}
			require.Contains(t, client.runClient("run", harness.WriteProgram(t, exchangeProgram), "--json"), "2560000")
			require.NotContains(t, client.runClient("nodes"), "impaired")
		})
	}
}

// Each controller in turn is the only one that can carry the artifacts.
func TestArtifactsPassThroughTheOnlyControllerThatReachesBothNodes(t *testing.T) {
	for _, controller := range []string{"controller-0", "controller-1", "controller-2"} {
		t.Run(controller, func(t *testing.T) {
			t.Parallel()
			pool := harness.StartNetworkPool(t, nil, [][]string{{"--label", "side=a"}, {"--label", "side=b"}, nil})
			cutBothWays(pool.Network, "node-0", "node-1")
			cutBothWays(pool.Network, "node-1", "controller-* !"+controller)
			client := &ring{t: t, pool: pool, name: controller}
			require.Contains(t, client.runClient("run", harness.WriteProgram(t, exchangeProgram), "--json"), "2560000")
		})
	}
}

func TestIsolatedNodeIsListedAsImpairedUntilItIsHealed(t *testing.T) {
	t.Parallel()
	pool := harness.StartNetworkPool(t, nil, [][]string{{"--label", "side=a"}, {"--label", "side=b"}, nil})
	pool.Network.BlockDials("*", "node-1")
	client := &ring{t: t, pool: pool, name: "exchange"}
	require.Contains(t, client.runClient("run", harness.WriteProgram(t, exchangeProgram), "--json"), "2560000")
	harness.WaitUntil(t, "the node reports its isolation", func() bool { return strings.Contains(client.runClient("nodes"), "impaired") })
	require.Regexp(t, `node-1 +alive, impaired: other nodes cannot dial it`, client.runClient("nodes"))
	pool.Network.HealFaults()
	harness.WaitUntil(t, "the node takes work again", func() bool { return !strings.Contains(client.runClient("nodes"), "impaired") })
}

func TestSyncedArtifactsAreFoundWhileControllerHeals(t *testing.T) {
	t.Parallel()
	const artifactCount = 12
	pool := harness.StartNetworkPool(t, nil, make([][]string, 6))
	client := &ring{t: t, pool: pool, name: "producer"}
	client.runClient("run", harness.WriteProgram(t, fmt.Sprintf(`
def produce(index): sync_artifact(write_artifact(str(index)))
def main(): [spawn_thread(produce, index) for index in range(%d)]
`, artifactCount)))
	downloadAll := func() {
		for index := range artifactCount {
			content, path := fmt.Sprint(index), filepath.Join(t.TempDir(), "download")
			client.runClient("artifact", "get", fmt.Sprintf("%x", sha256.Sum256([]byte(content))), "--output", path)
			downloaded, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, content, string(downloaded))
		}
	}
	// The client reaches only the controller whose health states are wrong, and two nodes return before the others.
	pool.Network.CutTraffic("controller-0", "node-*")
	harness.WaitUntil(t, "the controller has declared all nodes dead", func() bool {
		return pool.Controllers[0].ReadMetric(`allstop_nodes{health="dead"}`) == float64(len(pool.Nodes))
	})
	for _, unreachableNodes := range []string{"node-*", "node-* !node-0 !node-1"} {
		pool.Network.HealFaults()
		pool.Network.CutTraffic("controller-0", unreachableNodes)
		pool.Network.CutTraffic("client", "controller-* !controller-0")
		downloadAll()
	}
}
