package transport_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
	"allstop/internal/transport"
)

func newStatuses(peers []*pb.Peer) (statuses []*pb.NodeStatus) {
	for _, peer := range peers {
		statuses = append(statuses, &pb.NodeStatus{Record: &pb.NodeRecord{Peer: peer}, Health: pb.NodeHealth_NODE_HEALTH_ALIVE})
	}
	return statuses
}

// startGrid starts four rows of four nodes. fault applies between the first two.
func startGrid(t *testing.T, fault *pathFault) []*meshNode {
	nodes := startMesh(t, 16, fault)
	var peers []*pb.Peer
	for _, node := range nodes {
		peers = append(peers, node.Peer)
	}
	for _, node := range nodes {
		node.mesh.SetNodes(newStatuses(peers))
		node.mesh.SetPacketBudget(1)
	}
	return nodes
}

// sendScattered keeps the node congested, and sends payload to one node.
func (n *meshNode) sendScattered(to *meshNode, payload string) {
	n.mesh.RecordPackets(2)
	n.mesh.SendUnordered(to.Peer, transport.ProtocolEnvelopes, transport.RawMessage(payload))
}

func (n *meshNode) deliverScattered(t *testing.T, to *meshNode, payload string) {
	t.Helper()
	waitUntil(t, "delivery of "+payload, func() bool {
		n.sendScattered(to, payload)
		return slices.Contains(to.listPayloads(), payload)
	})
}

func TestGridHasSymmetricAndEvenlyLoadedCorners(t *testing.T) {
	for _, nodeCount := range []int{16, 17, 23, 99, 300} {
		var peers []*pb.Peer
		for index := range nodeCount {
			peers = append(peers, &pb.Peer{Name: fmt.Sprintf("node-%03d", index)})
		}
		findCorner := map[string]func(string) *pb.Peer{}
		for _, peer := range peers {
			findCorner[peer.Name] = transport.NewCornerFinder(newStatuses(peers), peer.Name)
		}
		forwardedCounts := map[string]int{}
		for _, from := range peers {
			linkCount := -1
			for _, to := range peers {
				corner := findCorner[from.Name](to.Name)
				require.Same(t, corner, findCorner[to.Name](from.Name))
				if corner == nil {
					linkCount++
					continue
				}
				forwardedCounts[corner.Name]++
				require.Nil(t, findCorner[from.Name](corner.Name))
				require.Nil(t, findCorner[corner.Name](to.Name))
			}
			require.Less(t, linkCount*linkCount, 4*nodeCount)
		}
		for name, count := range forwardedCounts {
			require.Less(t, count, nodeCount*5/4, name)
		}
	}
}

func TestCongestedNodesLinkOnlyRowsAndColumns(t *testing.T) {
	nodes := startGrid(t, nil)
	for _, from := range nodes {
		for _, to := range nodes {
			if from != to {
				from.sendScattered(to, from.Peer.Name)
			}
		}
	}
	for _, node := range nodes {
		waitUntil(t, "a frame from every other node", func() bool { return len(node.listPayloads()) == len(nodes)-1 })
	}
	for index, from := range nodes {
		for otherIndex, to := range nodes {
			isAdjacent := (index/4 == otherIndex/4) != (index%4 == otherIndex%4)
			require.Equal(t, isAdjacent, from.getRoute(to).LinkCount > 0, "%d to %d", index, otherIndex)
		}
	}
}

func TestUncongestedNodeDialsABusyDestination(t *testing.T) {
	nodes := startGrid(t, nil)
	from, to := nodes[0], nodes[5]
	from.mesh.SetPacketBudget(transport.DefaultPacketBudget)
	for range 20 {
		from.mesh.SendUnordered(to.Peer, transport.ProtocolEnvelopes, transport.RawMessage("payload"))
	}
	waitUntil(t, "delivery and a direct link", func() bool { return len(to.listPayloads()) == 20 && from.getRoute(to).LinkCount > 0 })
	require.True(t, to.lastFrom.EqualVT(from.Peer))
}

func TestGridAvoidsPausedCorner(t *testing.T) {
	nodes := startGrid(t, nil)
	from, corner, to := nodes[0], nodes[1], nodes[5]
	from.deliverScattered(t, to, "before")
	require.Positive(t, from.getRoute(corner).LinkCount)

	// The handler blocks the reader of the link.
	corner.pause.Lock()
	defer corner.pause.Unlock()
	from.sendPayload(corner, "pause")
	from.deliverScattered(t, to, "after")
}

func TestGridSurvivesBrokenSecondLeg(t *testing.T) {
	fault := &pathFault{}
	nodes := startGrid(t, fault)
	from, corner, to := nodes[5], nodes[1], nodes[0]
	from.deliverScattered(t, to, "before")
	fault.dropsForward.Store(true)
	fault.dropsBackward.Store(true)
	from.deliverScattered(t, to, "after")
	require.True(t, corner.getRoute(to).IsRelayed)
}

func TestLazyFramesAloneDetectABrokenLeg(t *testing.T) {
	fault := &pathFault{}
	nodes := startGrid(t, fault)
	from, to := nodes[0], nodes[5]
	deliverLazily := func(payload string) {
		waitUntil(t, "delivery of "+payload, func() bool {
			from.mesh.SendLazily(to.Peer, transport.ProtocolEnvelopes, transport.RawMessage(payload))
			return slices.Contains(to.listPayloads(), payload)
		})
	}
	deliverLazily("before")
	fault.dropsForward.Store(true)
	deliverLazily("after")
}

func TestCongestionHasHysteresis(t *testing.T) {
	recordPackets := transport.NewCongestionMeter(100)
	for _, step := range []struct {
		timeMs, packetCount int
		isCongested         bool
	}{{0, 100, false}, {1000, 100, false}, {1500, 1, true}, {2000, 50, true}, {3000, 49, true}, {4000, 0, false}, {4100, 101, true}, {6000, 0, false}} {
		require.Equal(t, step.isCongested, recordPackets(time.Duration(step.timeMs)*time.Millisecond, step.packetCount), "%+v", step)
	}
}
