package operations_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestNetworkTestWhoseRunIsLostFailsWithoutASecondRequest(t *testing.T) {
	for name, loseRun := range map[string]func(*networkTest){
		"departure": func(n *networkTest) { n.nodes[2].stopProcess() },
		"death":     func(n *networkTest) { n.nodes[2].killProcess() },
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetworkTest(t, "true")
			n.addLabelledNode()
			loseRun(n)
			require.Error(t, n.client.Wait(), &n.output)
			harness.RequireInOrder(t, n.output.String(), "its run on n2 cannot be used", "its node was drained, has failed")
			require.EqualValues(t, 1, n.requestCount.Load())
		})
	}
}

func TestFailureOfANetworkTestStandsWhileItsNodeIsImpaired(t *testing.T) {
	n := startNetworkTest(t, "[ $number != 1 ]")
	n.addLabelledNode()
	harness.WaitUntil(t, "n2 is impaired", func() bool {
		n.nodes[2].fillDisk()
		return strings.Contains(n.runClient("nodes"), "the disk of "+n.nodes[2].getDataPath())
	})
	_, _ = fmt.Fprintln(n.firstConnection, 1) // The node may have killed the run.
	require.Error(t, n.client.Wait(), &n.output)
	require.Contains(t, n.output.String(), "FAILED: unit")
	require.EqualValues(t, 1, n.requestCount.Load())
}
