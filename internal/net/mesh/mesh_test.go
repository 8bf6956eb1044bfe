package mesh_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/net/identity"
	"allstop/internal/net/mesh"
	"allstop/internal/net/mesh/meshtest"
	"allstop/internal/net/proxytest"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
)

const (
	routerCount     = 3
	unlimitedBudget = 1_000_000
)

type testNode struct {
	*transporttest.Member
	mesh *mesh.Mesh

	mutex sync.Mutex
	// payloads is keyed by the sender's name.
	payloads map[ids.Node][]string
}

func (n *testNode) sendPayload(to *testNode, payload string) {
	n.mesh.SendMessage(to.Peer.Name, mesh.ProtocolEnvelopes, transport.RawMessage(payload))
}

func (n *testNode) listPayloads(from *testNode) []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.payloads[from.Peer.Name]
}

// testPool has a proxy on every path to a router. paths is keyed by the names of the dialler and the router.
type testPool struct {
	t       *testing.T
	routers []meshtest.Router
	nodes   []*testNode
	paths   map[[2]ids.Node]*proxytest.Proxy
}

func startPool(t *testing.T, nodeCount, packetBudget int, setups ...func(*testNode)) *testPool {
	p, members := &testPool{t: t, paths: map[[2]ids.Node]*proxytest.Proxy{}}, transporttest.NewPool(t)
	for index := range routerCount {
		p.routers = append(p.routers, meshtest.StartRouter(members, ids.Node(fmt.Sprint("router-", index)), packetBudget))
	}
	for _, router := range p.routers {
		router.SetPeers(t.Context(), p.addPaths(router.Peer.Name))
	}
	for index := range nodeCount {
		node := &testNode{Member: members.NewMember(identity.RoleNode, fmt.Sprint("node-", index)), payloads: map[ids.Node][]string{}}
		node.mesh = mesh.New(node.Server, node.Dialer, node.Peer.Name)
		node.mesh.HandleFrames(mesh.ProtocolEnvelopes, func(from mesh.Sender, payload []byte) {
			node.mutex.Lock()
			defer node.mutex.Unlock()
			node.payloads[from.Name] = append(node.payloads[from.Name], string(payload))
		})
		node.mesh.HandleFrames(mesh.ProtocolEventLog, func(from mesh.Sender, payload []byte) {
			from.SendReply(mesh.ProtocolEnvelopes, transport.RawMessage(payload))
		})
		for _, setUp := range setups {
			setUp(node)
		}
		for _, target := range p.addPaths(node.Peer.Name) {
			require.NoError(t, node.mesh.ConnectRouter(t.Context(), target))
		}
		node.StartServer()
		p.nodes = append(p.nodes, node)
	}
	if len(setups) == 0 {
		p.requireAllPairsConnected("started")
	}
	return p
}

func (p *testPool) addPaths(from ids.Node) (targets []transport.Target) {
	for _, router := range p.routers {
		if target := router.Target; ids.Node(target.Name) != from {
			proxy := proxytest.New(p.t)
			proxy.SetTarget(target.Address)
			p.paths[[2]ids.Node{from, ids.Node(target.Name)}], target.Address = proxy, proxy.GetAddress()
			targets = append(targets, target)
		}
	}
	return targets
}

// requireAllPairsConnected repeats payload until it has arrived between every two nodes.
func (p *testPool) requireAllPairsConnected(payload string) {
	require.Eventually(p.t, func() bool {
		isComplete := true
		for _, from := range p.nodes {
			for _, to := range p.nodes {
				if received := to.listPayloads(from); from != to && (len(received) == 0 || received[len(received)-1] != payload) {
					from.sendPayload(to, payload)
					isComplete = false
				}
			}
		}
		return isComplete
	}, 20*time.Second, 50*time.Millisecond, payload)
}

func TestFramesOfAnySizeArriveOnceAndInOrder(t *testing.T) {
	p := startPool(t, 4, unlimitedBudget)
	var expected []string
	for index, size := range []int{0, 1, 100, 128<<10 - 20, 128 << 10, 5, 3 << 20, 7} {
		expected = append(expected, fmt.Sprint(index, strings.Repeat("x", size)))
	}
	for _, to := range p.nodes[1:] {
		for _, payload := range expected {
			p.nodes[0].sendPayload(to, payload)
		}
	}
	for _, to := range p.nodes[1:] {
		var received []string
		require.Eventually(t, func() bool {
			received = to.listPayloads(p.nodes[0])
			return received[len(received)-1] == expected[len(expected)-1]
		}, 20*time.Second, time.Millisecond)
		require.Equal(t, "started", received[len(received)-len(expected)-1])
		require.Equal(t, expected, received[len(received)-len(expected):])
	}
}

func TestAllPairsStayConnectedAcrossAPartition(t *testing.T) {
	t.Parallel()
	isRouter := func(name ids.Node) bool { return strings.HasPrefix(string(name), "router") }
	for name, isCut := range map[string]func(from, to ids.Node) bool{
		"a router is silent":       func(from, to ids.Node) bool { return from == "router-0" || to == "router-0" },
		"a router reaches no node": func(from, to ids.Node) bool { return !isRouter(from) && to == "router-1" },
		"two routers lose each other": func(from, to ids.Node) bool {
			return isRouter(from) && from != "router-2" && to != "router-2"
		},
		"each node reaches one router": func(from, to ids.Node) bool {
			return !isRouter(from) && (from[len(from)-1]-'0')%routerCount != to[len(to)-1]-'0'
		},
		"a router reaches only half of the nodes": func(from, to ids.Node) bool {
			return from == "router-0" || to == "router-0" && (isRouter(from) || from < "node-3")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPool(t, 6, unlimitedBudget)
			for path, proxy := range p.paths {
				proxy.DropTraffic(isCut(path[0], path[1]), isCut(path[0], path[1]))
			}
			p.requireAllPairsConnected("partitioned")
		})
	}
}

func TestLinksAreDialledAgainAfterAReset(t *testing.T) {
	p := startPool(t, 3, unlimitedBudget)
	for _, proxy := range p.paths {
		proxy.ResetConnections()
	}
	p.requireAllPairsConnected("reset")
}

func TestDirectLinkNeedsNoRouterAndEndsWithItsLastUser(t *testing.T) {
	p := startPool(t, 2, unlimitedBudget)
	writer, backup := p.nodes[0], p.nodes[1]
	releaseFirst, releaseSecond := writer.mesh.RetainDirectLink(backup.Peer), writer.mesh.RetainDirectLink(backup.Peer)
	for _, router := range p.routers {
		router.StopServer()
	}
	isEchoed := func(payload string) func() bool {
		return func() bool {
			writer.mesh.SendMessage(backup.Peer.Name, mesh.ProtocolEventLog, transport.RawMessage(payload))
			received := writer.listPayloads(backup)
			return received[len(received)-1] == payload
		}
	}
	releaseFirst()
	require.Eventually(t, isEchoed("retained"), 20*time.Second, 10*time.Millisecond)
	releaseSecond()
	require.Never(t, isEchoed("released"), 200*time.Millisecond, 10*time.Millisecond)
}

func TestThroughputDoesNotDependOnThePacketBudget(t *testing.T) {
	const packetBudget, frameCount = 50, 20_000
	p := startPool(t, 2, packetBudget)
	for range frameCount {
		p.nodes[0].sendPayload(p.nodes[1], "frame")
	}
	// A packet for each frame would take 400 s.
	require.Eventually(t, func() bool { return len(p.nodes[1].listPayloads(p.nodes[0])) > frameCount }, 20*time.Second, time.Millisecond)
}

func TestStopSuspendsTheThrottlesOfWriterAndBackup(t *testing.T) {
	p := startPool(t, 2, unlimitedBudget, func(node *testNode) {
		node.mesh.SetThrottleCheck(func() bool { return true })
		node.mesh.SetThrottleInterval(time.Hour)
	})
	writer, backup := p.nodes[0], p.nodes[1]
	defer writer.mesh.RetainDirectLink(backup.Peer)()
	// Without a suspension, each connection carries one packet in each direction.
	for index := range 50 {
		payload := fmt.Sprint(index)
		require.Eventually(t, func() bool {
			writer.mesh.SuspendThrottles()
			writer.mesh.SendMessage(backup.Peer.Name, mesh.ProtocolEventLog, transport.RawMessage(payload))
			return slices.Contains(writer.listPayloads(backup), payload)
		}, time.Minute, time.Millisecond)
	}
}
