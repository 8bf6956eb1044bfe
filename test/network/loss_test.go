//go:build linux

package network_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/testnet"
)

// A stop waits 230 ms for each node, and TCP's first retransmission of a lone packet takes over 200 ms.
func TestStopsAreCompleteDespitePacketLoss(t *testing.T) {
	// A few stops may be partial, because a loaded machine delays a node or a repeated packet is lost too.
	const stopCount, maxPartialCount = 120, 2
	pool := harness.StartNetworkPool(t, nil, make([][]string, workerCount))
	ring := submitRing(t, pool, "stopped", 10_000)
	ring.waitUntilRunningEverywhere()
	pool.Network.SetConditions("* !client", "* !client", testnet.Conditions{LossPercent: 2})
	partialCount := 0
	for range stopCount {
		if !harness.DecodeJSON[dapclient.Snapshot](t, ring.runClient("pause", ring.build, "--json")).Complete {
			partialCount++
		}
		ring.runClient("resume", ring.build)
	}
	t.Logf("%d of %d stops were partial, and %d packets were dropped", partialCount, stopCount, pool.Network.GetDropCount())
	require.Positive(t, pool.Network.GetDropCount())
	require.LessOrEqual(t, partialCount, maxPartialCount)
}
