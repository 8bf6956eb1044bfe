package mesh_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/mesh"
	"allstop/internal/net/proxytest"
	"allstop/internal/net/transport"
)

// newEchoCheck returns a function that sends payload to peer, and reports whether it has ever come back.
func (n *testNode) newEchoCheck(peer *testNode, payload string) func() bool {
	return func() bool {
		n.mesh.SendMessage(peer.Peer.Name, mesh.ProtocolEventLog, transport.RawMessage(payload))
		return slices.Contains(n.listPayloads(peer), payload)
	}
}

func (p *testPool) requireEcho(payload string) {
	p.t.Helper()
	require.Eventually(p.t, p.nodes[0].newEchoCheck(p.nodes[1], payload), 30*time.Second, 10*time.Millisecond, payload)
}

// startDirectPair returns two nodes whose direct link, which the first has dialled through proxy, has carried a frame.
// The routers are unreachable until reconnectRouters is called.
func startDirectPair(t *testing.T) (p *testPool, proxy *proxytest.Proxy, reconnectRouters func()) {
	p, proxy = startPool(t, 2, unlimitedBudget), proxytest.New(t)
	proxy.SetTarget(p.nodes[1].Peer.Address)
	t.Cleanup(p.nodes[0].mesh.RetainDirectLink(&pb.Peer{Name: p.nodes[1].Peer.Name, Address: proxy.GetAddress()}))
	for _, path := range p.paths {
		path.DropTraffic(true, true)
	}
	p.requireEcho("direct")
	return p, proxy, func() {
		for _, path := range p.paths {
			path.DropTraffic(false, false)
			path.ResetConnections()
		}
	}
}

func TestFramesBypassASilentDirectLinkAndReturnToIt(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ dropsRequests, dropsResponses bool }{
		"both directions": {true, true},
		"requests only":   {true, false},
		"responses only":  {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, proxy, reconnectRouters := startDirectPair(t)
			reconnectRouters()
			proxy.DropTraffic(fault.dropsRequests, fault.dropsResponses)
			p.requireEcho("bypassed")

			for _, router := range p.routers {
				router.StopServer()
			}
			proxy.DropTraffic(false, false)
			p.requireEcho("direct again")
		})
	}
}

func TestDirectLinkToARevokedNodeCloses(t *testing.T) {
	p, _, _ := startDirectPair(t)
	writer, backup := p.nodes[0], p.nodes[1]
	writer.Credentials.SetRevocationCheck(func(peer identity.Identity) bool { return ids.Node(peer.Name) == backup.Peer.Name })
	writer.Server.CloseRevoked()
	writer.Dialer.CloseRevoked()
	require.Never(t, writer.newEchoCheck(backup, "revoked"), 200*time.Millisecond, 10*time.Millisecond)
}

func TestFramesForABlockedHandlerAreKept(t *testing.T) {
	t.Parallel()
	p := startPool(t, 2, unlimitedBudget)
	sender, receiver := p.nodes[0], p.nodes[1]
	var expected []string
	// The frames span more than the second after which the receiver's router takes its channel as stalled.
	receiver.mutex.Lock()
	for index := range 150 {
		expected = append(expected, strconv.Itoa(index))
		sender.sendPayload(receiver, expected[index])
		time.Sleep(10 * time.Millisecond)
	}
	receiver.mutex.Unlock()
	var received []string
	require.Eventually(t, func() bool {
		received = slices.DeleteFunc(slices.Clone(receiver.listPayloads(sender)), func(payload string) bool { return payload == "started" })
		return len(received) >= len(expected)
	}, 20*time.Second, time.Millisecond)
	// The order may change with the path.
	require.ElementsMatch(t, expected, received)
}
