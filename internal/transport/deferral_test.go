package transport_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/transport"
)

func TestDeferredFramesKeepTheirOrder(t *testing.T) {
	nodes := startMesh(t, 2, nil)
	sender, receiver := nodes[0], nodes[1]
	sender.sendPayload(receiver, "first")
	expected := []string{"first"}
	requireDelivery := func(payloads ...string) {
		t.Helper()
		expected = append(expected, payloads...)
		waitUntil(t, "delivery", func() bool { return len(receiver.listPayloads()) >= len(expected) })
		require.Equal(t, expected, receiver.listPayloads())
	}
	requireDelivery()

	sender.mesh.SendLazily(receiver.Peer, transport.ProtocolEnvelopes, transport.RawMessage("lazy"))
	sender.sendPayload(receiver, "prompt")
	requireDelivery("lazy", "prompt")

	sender.mesh.SendLazily(receiver.Peer, transport.ProtocolEnvelopes, transport.RawMessage("alone"))
	requireDelivery("alone")

	// The receiver answers none of these, so only the timeout releases the later ones.
	paced := slices.Repeat([]string{"a", "b", "c"}, 4000)
	for _, payload := range paced {
		sender.mesh.SendPaced(receiver.Peer, transport.ProtocolEnvelopes, transport.RawMessage(payload))
	}
	requireDelivery(paced...)
}
