package mesh_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/identity"
	"allstop/internal/mesh"
	"allstop/internal/pb"
	"allstop/internal/proxytest"
	"allstop/internal/transport/transporttest"
)

// startOverlay returns a pool without routers, and a proxy for the links that each node accepts.
// 22 nodes have a 3x3x3 grid whose last plane and last row are incomplete.
func startOverlay(t *testing.T, nodeCount, packetBudget int) (*testPool, []*proxytest.Proxy) {
	t.Setenv("ALLSTOP_OVERLAY_BUDGET", strconv.Itoa(packetBudget))
	p, members := &testPool{t: t}, transporttest.NewPool(t)
	var proxies []*proxytest.Proxy
	var view []*pb.NodeStatus
	var overlays []*mesh.Overlay
	for index := range nodeCount {
		node := &testNode{Member: members.NewMember(identity.RoleNode, fmt.Sprintf("node-%02d", index)), payloads: map[string][]string{}}
		node.mesh = mesh.New(node.Server, node.Dialer, node.Peer.Name)
		node.mesh.HandleFrames(mesh.ProtocolEnvelopes, func(from mesh.Sender, payload []byte) {
			node.mutex.Lock()
			defer node.mutex.Unlock()
			node.payloads[from.Name] = append(node.payloads[from.Name], string(payload))
		})
		overlay, err := node.mesh.ConfigureOverlay(node.Server, node.Peer.Name)
		require.NoError(t, err)
		node.StartServer()
		proxy := proxytest.New(t)
		proxy.SetTarget(node.Peer.Address)
		view = append(view, &pb.NodeStatus{Record: &pb.NodeRecord{Peer: &pb.Peer{Name: node.Peer.Name, Address: proxy.GetAddress()}}})
		p.nodes, proxies, overlays = append(p.nodes, node), append(proxies, proxy), append(overlays, overlay)
	}
	for _, overlay := range overlays {
		overlay.NotifyViewChange()
		go overlay.MaintainLinks(t.Context(), func() []*pb.NodeStatus { return view })
	}
	p.requireAllPairsConnected("started")
	return p, proxies
}

func TestOverlayBypassesAnyFailedNode(t *testing.T) {
	// Node 18 is on the only shortest path between nodes 20 and 21.
	for _, index := range []int{0, 13, 18, 21} {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			p, _ := startOverlay(t, 22, 0)
			p.nodes[index].StopServer()
			p.nodes = slices.Delete(p.nodes, index, index+1)
			p.requireAllPairsConnected("failed")
		})
	}
}

func TestOverlayBypassesAStalledLink(t *testing.T) {
	p, proxies := startOverlay(t, 22, 0)
	// Node 1 accepts only the link from node 0.
	proxies[1].DropTraffic(true, true)
	p.requireAllPairsConnected("stalled")
}

func TestOverlayDialsAgainAfterAReset(t *testing.T) {
	p, proxies := startOverlay(t, 8, 0)
	for _, proxy := range proxies {
		proxy.ResetConnections()
	}
	p.requireAllPairsConnected("reset")
}

func TestOverlayBudgetLimitsPacketsAndNotFrames(t *testing.T) {
	const packetBudget, roundCount, framesPerRound = 10, 20, 1000
	p, _ := startOverlay(t, 2, packetBudget)
	from, to := p.nodes[0], p.nodes[1]
	startTime := time.Now()
	var expected []string
	for range roundCount {
		for range framesPerRound {
			expected = append(expected, strconv.Itoa(len(expected)))
			from.sendPayload(to, expected[len(expected)-1])
		}
		require.Eventually(t, func() bool { return slices.Contains(to.listPayloads(from), expected[len(expected)-1]) }, 20*time.Second, time.Millisecond)
	}
	received := to.listPayloads(from)
	require.Equal(t, expected, received[len(received)-len(expected):])
	// Each round takes a packet, and the burst covers packetBudget of them.
	require.Greater(t, time.Since(startTime), 900*time.Millisecond)
}

func TestOverlayRejectsAnInvalidBudget(t *testing.T) {
	member := transporttest.NewPool(t).NewMember(identity.RoleNode, "node-0")
	for _, value := range []string{"-1", "fast"} {
		t.Setenv("ALLSTOP_OVERLAY_BUDGET", value)
		_, err := mesh.New(member.Server, member.Dialer, "node-0").ConfigureOverlay(member.Server, "node-0")
		require.ErrorContains(t, err, fmt.Sprintf("ALLSTOP_OVERLAY_BUDGET is %q", value))
	}
}
