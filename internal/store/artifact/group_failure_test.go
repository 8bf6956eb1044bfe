package artifact

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

var (
	zoneA    = map[string]string{membership.ZoneLabel: "a"}
	zoneB    = map[string]string{membership.ZoneLabel: "b"}
	spotOnly = map[string]string{membership.SpotLabel: "true"}
)

func (c *testCluster) setLabels(labels ...map[string]string) {
	for index, nodeLabels := range labels {
		c.nodes[index].updateStatus(func(status *pb.NodeStatus) { status.Record.Labels = nodeLabels })
	}
}

func TestPlacementSurvivesEveryGroupFailure(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := make([]*pb.NodeStatus, rapid.IntRange(3, 20).Draw(t, "node count"))
		for index := range nodes {
			nodes[index] = &pb.NodeStatus{Record: &pb.NodeRecord{Peer: &pb.Peer{Name: ids.Node(fmt.Sprint("node-", index))}, Labels: map[string]string{
				membership.ZoneLabel: rapid.SampledFrom([]string{"a", "a", "a", "b", "c", ""}).Draw(t, "zone"),
				membership.SpotLabel: rapid.SampledFrom([]string{"true", "true", "true", ""}).Draw(t, "spot"),
			}}}
		}
		view := newPoolView(nodes)
		placement := view.selectReplicas(digest{}, replicaGroup(rapid.Uint64().Draw(t, "group")), (*member).acceptsReplicas)
		require.Len(t, placement, replicaCount)
		for _, label := range [][2]string{{"zone", "a"}, {"zone", "b"}, {"zone", "c"}, {"spot", "true"}} {
			survives := func(m *member) bool { return nodes[slices.Index(view.members, m)].Record.Labels[label[0]] != label[1] }
			require.Equal(t, slices.ContainsFunc(view.members, survives), slices.ContainsFunc(placement, survives), "loss of %s=%s", label[0], label[1])
		}
		require.True(t, isSufficient(view.census, placement))
	})
}

// No repair runs, so only the copies that the call has waited for exist.
func TestConfirmedCopiesSurviveAGroupFailure(t *testing.T) {
	t.Parallel()
	for name, labels := range map[string][]map[string]string{
		"zone": {zoneA, zoneA, zoneA, zoneA, zoneA, zoneB, zoneB},
		"spot": {spotOnly, spotOnly, spotOnly, spotOnly, spotOnly, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, len(labels))
			c.setLabels(labels...)
			contents := map[*pb.ArtifactRef][]byte{}
			for index, n := range c.nodes[:5] {
				synced, written, output := generateContent(uint64(index), testSizes[1+index%3]), fmt.Append(nil, "log", index), fmt.Append(nil, "output", index)
				writtenRef, err := c.newRemote().WriteArtifact(c.ctx, testBuild, written)
				require.NoError(t, err)
				outputRef := n.putContent(output)
				require.NoError(t, n.BackUpArtifact(c.ctx, testBuild, outputRef))
				contents[n.syncContent(synced)], contents[writtenRef], contents[outputRef] = synced, written, output
			}
			for _, n := range c.nodes[:5] {
				n.crashNode()
			}
			for ref, content := range contents {
				c.nodes[5].requireContent(ref, content)
			}
		})
	}
}

func TestLossWithAGroupIsReportedWithoutAGracePeriod(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	for _, n := range c.nodes[:3] {
		n.crashNode()
	}
	s := &search{remote: c.nodes[4].remote, digests: []digest{{}}}
	for _, labels := range []map[string]string{zoneA, spotOnly, nil} {
		c.setLabels(labels, labels, labels)
		view := s.remote.getView()
		s.silent = view.members[:3]
		require.Equal(t, labels == nil, s.isAbsenceUncertain(view), "labels %v", labels)
	}
}

func TestSyncWaitsForAThirdCopyUnlessTwoOfFourNodesHaveFailed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	for _, n := range c.nodes[2:] {
		n.syncGate.Lock()
		t.Cleanup(n.syncGate.Unlock)
	}
	ref := c.nodes[0].putContent([]byte("content"))
	result := requireBlocked(t, time.Second, func() error { return c.nodes[0].SyncArtifact(c.ctx, testBuild, ref) })
	for _, n := range c.nodes[2:] {
		n.updateStatus(func(status *pb.NodeStatus) {
			status.Impairment = &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_DISK}
		})
	}
	require.NoError(t, <-result)
	require.Equal(t, c.nodes[:2], c.listHolders(ref, testBuild))
}

func TestSyncGetsThreeCopiesDespiteAHungDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.nodes[1].syncGate.Lock()
	t.Cleanup(c.nodes[1].syncGate.Unlock)
	for index, n := range []*testNode{c.nodes[0], c.nodes[2], c.nodes[3]} {
		require.Len(t, c.listHolders(n.syncContent(generateContent(1, testSizes[1+index])), testBuild), replicaCount)
	}
}

// Earlier releases ignored spot nodes, and an operator can change labels.
func TestRepairCorrectsAStoredPlacement(t *testing.T) {
	t.Parallel()
	for name, labels := range map[string][2]map[string]string{"zone": {zoneA, zoneB}, "spot": {spotOnly, nil}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 6)
			ref := c.nodes[0].syncContent([]byte("content"))
			var others []*testNode
			for _, n := range c.nodes {
				nodeLabels := labels[0]
				if n = n.restartNode(n.directory); !n.hasIntactFile(ref) && len(others) == 0 {
					nodeLabels, others = labels[1], append(others, n)
				}
				n.updateStatus(func(status *pb.NodeStatus) { status.Record.Labels = nodeLabels })
			}
			c.startMaintenance()
			c.waitUntil("the node outside the group has a replica", func() bool { return others[0].hasDurableFile(ref, testBuild) })
		})
	}
}

func TestRepairUsesTheReserveOfTheOnlyOtherZone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.setLabels(zoneA, zoneA, zoneA, zoneA, zoneB)
	c.nodes[4].SetSpaceCheck(hasOnlyReserve)
	ref := c.nodes[0].persistLocally([]byte("content"))
	c.startMaintenance()
	c.waitUntil("the other zone has a replica", func() bool { return c.nodes[4].hasDurableFile(ref, testBuild) })
}
