package mesh_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPopularReceiverAcceptsEightShortcuts(t *testing.T) {
	p := startPool(t, 13, unlimitedBudget, func(node *testNode) { node.mesh.EnableShortcuts(t.Context(), node.Peer.Address) })
	receiver, senders := p.nodes[0], p.nodes[1:]
	countArrivals := func(payload string) (count int) {
		for _, sender := range senders {
			if sender.sendPayload(receiver, payload); slices.Contains(receiver.listPayloads(sender), payload) {
				count++
			}
		}
		return count
	}
	require.Eventually(t, func() bool { return countArrivals("routed") == len(senders) }, 20*time.Second, 10*time.Millisecond)
	for _, router := range p.routers {
		router.StopServer()
	}
	require.Eventually(t, func() bool { return countArrivals("direct") > 0 }, 20*time.Second, 10*time.Millisecond)
	require.Never(t, func() bool { return countArrivals("direct") > 8 }, 200*time.Millisecond, 10*time.Millisecond)
}
