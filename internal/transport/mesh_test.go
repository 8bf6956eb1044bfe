package transport_test

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/transport"
	"allstop/internal/transport/transporttest"
)

type meshNode struct {
	*transporttest.Member
	mesh *transport.Mesh
	// pause blocks the node's handler while it is locked.
	pause sync.RWMutex

	mutex    sync.Mutex
	payloads []string // The first 16 bytes of each.
	lastFrom *pb.Peer
}

func newMeshNode(member *transporttest.Member, listRelays func() []*pb.Peer) *meshNode {
	node := &meshNode{Member: member, mesh: member.NewMesh(listRelays)}
	node.mesh.HandleFrames(transport.ProtocolEnvelopes, func(from *pb.Peer, frame []byte) {
		node.pause.RLock()
		defer node.pause.RUnlock()
		node.mutex.Lock()
		defer node.mutex.Unlock()
		node.payloads, node.lastFrom = append(node.payloads, string(frame[:min(len(frame), 16)])), from
	})
	return node
}

// startMesh starts nodes that relay for each other. fault applies between the first two.
func startMesh(t *testing.T, nodeCount int, fault *pathFault) []*meshNode {
	t.Parallel()
	pool := transporttest.NewPool(t)
	var nodes []*meshNode
	var peers []*pb.Peer
	for index := range nodeCount {
		node := newMeshNode(pool.NewMember(identity.RoleNode, fmt.Sprintf("node-%d", index)), func() []*pb.Peer { return peers })
		nodes, peers = append(nodes, node), append(peers, node.Peer)
	}
	if fault != nil {
		fault.attachToPath(nodes[0], nodes[1], &fault.dropsForward, &fault.dropsBackward)
		fault.attachToPath(nodes[1], nodes[0], &fault.dropsBackward, &fault.dropsForward)
	}
	for _, node := range nodes {
		node.StartServer()
	}
	return nodes
}

func (n *meshNode) sendPayload(to *meshNode, payload string) {
	n.mesh.SendMessage(to.Peer, transport.ProtocolEnvelopes, transport.RawMessage(payload))
}

func (n *meshNode) listPayloads() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.payloads)
}

func (n *meshNode) getRoute(to *meshNode) transport.RouteState {
	return n.mesh.GetRouteState(to.Peer.Name)
}

// deliverPayload retransmits payload until it has arrived with the sender's Peer.
func (n *meshNode) deliverPayload(t *testing.T, to *meshNode, payload string) {
	t.Helper()
	waitUntil(t, "delivery of "+payload, func() bool {
		n.sendPayload(to, payload)
		to.mutex.Lock()
		defer to.mutex.Unlock()
		return slices.Contains(to.payloads, payload) && to.lastFrom.EqualVT(n.Peer)
	})
}

// pathFault breaks the path between two nodes. A socket that has dropped bytes never recovers.
type pathFault struct {
	dropsForward, dropsBackward atomic.Bool
}

func (f *pathFault) attachToPath(from, to *meshNode, dropsWrites, dropsReads *atomic.Bool) {
	from.Dialer.WrapSockets(func(address string, socket net.Conn) (net.Conn, error) {
		if address != to.Peer.Address {
			return socket, nil
		}
		if f.dropsForward.Load() || f.dropsBackward.Load() {
			socket.Close()
			return nil, errors.New("host is unreachable")
		}
		return &faultySocket{Conn: socket, dropsWrites: dropsWrites, dropsReads: dropsReads}, nil
	})
}

type faultySocket struct {
	net.Conn
	dropsWrites, dropsReads         *atomic.Bool
	hasDroppedWrite, hasDroppedRead bool
}

func (s *faultySocket) Write(buffer []byte) (int, error) {
	if s.hasDroppedWrite = s.hasDroppedWrite || s.dropsWrites.Load(); s.hasDroppedWrite {
		return len(buffer), nil
	}
	return s.Conn.Write(buffer)
}

func (s *faultySocket) Read(buffer []byte) (int, error) {
	for {
		size, err := s.Conn.Read(buffer)
		if s.hasDroppedRead = s.hasDroppedRead || s.dropsReads.Load(); !s.hasDroppedRead || err != nil {
			return size, err
		}
	}
}

func TestMeshKeepsOrderAcrossSimultaneousDials(t *testing.T) {
	nodes := startMesh(t, 2, nil)
	var expected []string
	for index := range 5000 {
		expected = append(expected, strconv.Itoa(index))
		nodes[0].sendPayload(nodes[1], expected[index])
		nodes[1].sendPayload(nodes[0], expected[index])
	}
	for _, node := range nodes {
		waitUntil(t, "all frames arrive", func() bool { return len(node.listPayloads()) >= len(expected) })
		require.Equal(t, expected, node.listPayloads())
	}
}

func TestMeshSharesOneSilentLinkForBothDirections(t *testing.T) {
	nodes := startMesh(t, 2, nil)
	nodes[0].mesh.ConnectPeer(nodes[1].Peer)
	waitUntil(t, "both ends have a link", func() bool {
		return nodes[0].getRoute(nodes[1]).LinkCount > 0 && nodes[1].getRoute(nodes[0]).LinkCount > 0
	})
	before := nodes[1].getRoute(nodes[0])
	nodes[1].sendPayload(nodes[0], "only")
	waitUntil(t, "the frame arrives", func() bool { return len(nodes[0].listPayloads()) == 1 })
	time.Sleep(time.Second)
	require.Equal(t, transport.RouteState{LinkCount: 1, SentSequence: before.SentSequence + 1}, nodes[1].getRoute(nodes[0]))
}

func TestMeshRelaysAroundFaultAndReturns(t *testing.T) {
	for name, test := range map[string]struct{ hasLink, dropsForward, dropsBackward bool }{
		"both directions": {hasLink: true, dropsForward: true, dropsBackward: true},
		"forward only":    {hasLink: true, dropsForward: true},
		"backward only":   {hasLink: true, dropsBackward: true},
		"before any dial": {dropsForward: true, dropsBackward: true},
	} {
		t.Run(name, func(t *testing.T) {
			var fault pathFault
			nodes := startMesh(t, 4, &fault)
			a, b := nodes[0], nodes[1]
			if test.hasLink {
				a.deliverPayload(t, b, "before")
			}
			fault.dropsForward.Store(test.dropsForward)
			fault.dropsBackward.Store(test.dropsBackward)
			startTime := time.Now()
			a.deliverPayload(t, b, "request")
			b.deliverPayload(t, a, "response")
			t.Logf("round trip after the fault: %v", time.Since(startTime))

			nodes[2].StopServer()
			a.deliverPayload(t, b, "one relay left")
			b.deliverPayload(t, a, "one relay left")

			fault.dropsForward.Store(false)
			fault.dropsBackward.Store(false)
			startTime = time.Now()
			waitUntil(t, "both ends stop relaying", func() bool {
				a.sendPayload(b, "demand")
				b.sendPayload(a, "demand")
				return !a.getRoute(b).IsSuspect && !b.getRoute(a).IsSuspect
			})
			t.Logf("return to the direct path: %v", time.Since(startTime))
			nodes[3].StopServer()
			a.deliverPayload(t, b, "after")
			b.deliverPayload(t, a, "after")
		})
	}
}

func TestMeshReplacesSilentLinkWithoutRelay(t *testing.T) {
	var fault pathFault
	nodes := startMesh(t, 2, &fault)
	nodes[0].deliverPayload(t, nodes[1], "before")
	fault.dropsForward.Store(true)
	waitUntil(t, "the link is suspect", func() bool {
		nodes[0].sendPayload(nodes[1], "lost")
		return nodes[0].getRoute(nodes[1]).IsSuspect
	})
	fault.dropsForward.Store(false)
	nodes[0].deliverPayload(t, nodes[1], "after")
	nodes[1].deliverPayload(t, nodes[0], "after")
}

func TestMeshBoundsBufferForSilentNode(t *testing.T) {
	pool := transporttest.NewPool(t)
	sender := newMeshNode(pool.NewMember(identity.RoleNode, "sender"), nil)
	silent := newMeshNode(pool.NewMember(identity.RoleNode, "silent"), nil)
	payload := string(make([]byte, 1<<20))
	for range 100 {
		sender.sendPayload(silent, payload)
	}
	require.InDelta(t, 32<<20, sender.getRoute(silent).BufferedSize, 2<<20)
}

func TestMeshDoesNotRelayToDeadNode(t *testing.T) {
	nodes := startMesh(t, 3, nil)
	a, dead, relay := nodes[0], nodes[1], nodes[2]
	a.deliverPayload(t, dead, "before")
	dead.StopServer()
	before := a.getRoute(relay).SentSequence
	startTime := time.Now()
	for time.Since(startTime) < 2*time.Second {
		a.sendPayload(dead, "lost")
		time.Sleep(time.Millisecond)
	}
	require.False(t, a.getRoute(dead).IsRelayed)
	// A probe and its link's ping, at most every 400 ms.
	require.LessOrEqual(t, a.getRoute(relay).SentSequence-before, uint64(2*time.Since(startTime)/(400*time.Millisecond)))
}

func TestMeshKeepsFramesForPausedHandler(t *testing.T) {
	nodes := startMesh(t, 2, nil)
	a, b := nodes[0], nodes[1]
	b.pause.Lock()
	var expected []string
	waitUntil(t, "the link is suspect", func() bool {
		expected = append(expected, strconv.Itoa(len(expected)))
		a.sendPayload(b, expected[len(expected)-1])
		return a.getRoute(b).IsSuspect
	})
	b.pause.Unlock()
	waitUntil(t, "the monitor ends", func() bool { return !a.getRoute(b).IsMonitored && len(b.listPayloads()) >= len(expected) })
	require.Equal(t, expected, b.listPayloads())
}

func TestMeshReachesRestartedNode(t *testing.T) {
	pool := transporttest.NewPool(t)
	a := newMeshNode(pool.NewMember(identity.RoleNode, "a"), nil)
	b := newMeshNode(pool.NewMember(identity.RoleNode, "b"), nil)
	a.StartServer()
	b.StartServer()
	a.deliverPayload(t, b, "before")
	b.StopServer()
	b = newMeshNode(pool.NewMemberAt(identity.RoleNode, "b", b.Peer.Address), nil)
	b.StartServer()
	a.deliverPayload(t, b, "after")
	b.deliverPayload(t, a, "new incarnation")
}

func TestCloseRevokedClosesDialledMeshLink(t *testing.T) {
	nodes := startMesh(t, 2, nil)
	nodes[0].deliverPayload(t, nodes[1], "before")
	nodes[0].Credentials.SetRevocationCheck(func(peer identity.Identity) bool { return peer.Name == nodes[1].Peer.Name })
	nodes[0].Server.CloseRevoked()
	waitUntil(t, "the link closes", func() bool { return nodes[1].getRoute(nodes[0]).LinkCount == 0 })
}
