package artifact

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
)

func (n *testNode) blockInbound() {
	n.cluster.limitLink("controller", n, 0)
	for _, other := range n.cluster.nodes {
		n.cluster.limitLink(other.name, n, 0)
	}
}

func (n *testNode) blockOutbound() {
	for _, other := range n.cluster.nodes {
		n.cluster.limitLink(n.name, other, 0)
	}
}

func TestIsolatedNodeExchangesArtifactsAndReportsIt(t *testing.T) {
	t.Parallel()
	for expectedReason, isolateNode := range map[string]func(*testNode){
		"cannot dial it": (*testNode).blockInbound, "reaches no other node": (*testNode).blockOutbound,
	} {
		t.Run(expectedReason, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 4)
			isolated, other := c.nodes[0], c.nodes[1]
			isolateNode(isolated)
			reasons := make([]atomic.Value, len(c.nodes))
			for index, n := range c.nodes {
				reasons[index].Store("")
				go membership.MonitorReachability(c.ctx, n.remote.peers, testView{c, n.name}, n.name, func(reason string) {
					if reason != "" {
						reasons[index].Store(reason)
					}
				})
			}
			for seed, nodes := range [][2]*testNode{{isolated, other}, {other, isolated}} {
				content := generateContent(uint64(seed), 2*inlineSize)
				ref := nodes[0].putContent(content)
				nodes[1].requireContent(ref, content)
				require.NoError(t, nodes[0].SyncArtifact(c.ctx, testBuild, ref))
				require.GreaterOrEqual(t, len(c.listHolders(ref, testBuild)), 2)
			}
			c.waitUntil("the node reports its isolation", func() bool { return reasons[0].Load() != "" })
			require.Contains(t, reasons[0].Load(), expectedReason)
			for index := range c.nodes[1:] {
				require.Empty(t, reasons[1+index].Load())
			}
		})
	}
}

// The view still has the lost nodes as alive, as it does while the controllers can reach them.
func TestNodeThatLosesOneFailureDomainIsNotIsolated(t *testing.T) {
	t.Parallel()
	for name, labels := range map[string]map[string]string{"zone": zoneA, "spot": spotOnly} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 8)
			c.setLabels(append([]map[string]string{nil, nil}, slices.Repeat([]map[string]string{labels}, 6)...)...)
			var reachableCount atomic.Int32
			for _, survivor := range c.nodes[:2] {
				for _, lost := range c.nodes[2:] {
					c.limitLink(survivor.name, lost, 0)
				}
				countSuccess := sync.OnceFunc(func() { reachableCount.Add(1) })
				go membership.MonitorReachability(c.ctx, survivor.remote.peers, testView{c, survivor.name}, survivor.name, func(reason string) {
					if reason == "" {
						countSuccess()
					}
				})
			}
			c.waitUntil("both survivors report that they are reachable", func() bool { return reachableCount.Load() == 2 })
		})
	}
}

func TestDownloadAsksNodesThatOnlyThisControllerDeclaredDead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	alice := c.connectAs(identity.RoleUser, "alice", c.startGateway())
	ref := c.nodes[0].putContent([]byte("content"))
	for _, n := range c.nodes[:3] {
		c.limitLink("controller", n, 0)
		n.declareDead()
	}
	require.NoError(t, DownloadFile(c.ctx, alice, ref, filepath.Join(t.TempDir(), "download")))
}

// The nodes without a copy return first, as they may when a partition heals.
func TestDownloadWaitsForHoldersWhileHealthStatesAreStale(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	alice := c.connectAs(identity.RoleUser, "alice", c.startGateway())
	var ref *pb.ArtifactRef
	for _, n := range c.nodes[:2] {
		ref = n.putContent([]byte("content"))
		n.crashNode()
	}
	result := requireBlocked(t, 2*time.Second, func() error { return DownloadFile(c.ctx, alice, ref, filepath.Join(t.TempDir(), "download")) })
	c.nodes[0].restartNode(c.nodes[0].directory)
	require.NoError(t, <-result)

	// One dead node cannot have had both copies of a synced artifact.
	ctx, cancel := context.WithTimeout(c.ctx, lossGracePeriod)
	defer cancel()
	require.Equal(t, codes.NotFound, status.Code(DownloadFile(ctx, alice, computeID(nil).newRef(""), filepath.Join(t.TempDir(), "download"))))
}

func TestWaitForSilentNodesEndsWithTheirNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	for _, remote := range []*Remote{c.newRemote(), c.nodes[0].remote} {
		silent := remote.getView().members[1:]
		wait := waitState{progressTime: time.Now().Add(-controllerWaitTimeout / 2)}
		require.NoError(t, wait.checkDeadline(remote, "the read", silent))
		wait.progressTime = time.Now().Add(-nodeWaitTimeout)
		err := wait.checkDeadline(remote, "the read", silent)
		require.ErrorContains(t, err, "no answer from node-001")
		require.Equal(t, codes.Unavailable, status.Code(convertToStatus(err)))
	}
}

// The test is not parallel, because a ping that is late counts as silence.
func TestSlowDisksCauseNoTunnelAndNoFurtherCopy(t *testing.T) {
	c := startCluster(t, 6)
	ref := c.nodes[0].putContent([]byte("content"))
	for _, n := range c.nodes {
		n.syncGate.Lock()
	}
	result := requireBlocked(t, 2*time.Second, func() error { return c.nodes[0].SyncArtifact(c.ctx, testBuild, ref) })
	copyCount := 0
	for _, n := range c.nodes {
		if n.hasIntactFile(ref) {
			copyCount++
		}
		n.syncGate.Unlock()
	}
	require.NoError(t, <-result)
	require.Equal(t, replicaCount, copyCount)
	require.Zero(t, c.tunnelCount.Load())
}

func TestCallReachesNodeThatOnlyOneControllerDeclaredDead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	caller, callee := c.nodes[0], c.nodes[1]
	c.limitLink(caller.name, callee, 0)
	ref := callee.putContent([]byte("content"))
	callee.declareDead()
	_, err := transport.CallNode(c.ctx, caller.remote.peers, callee.name, sendPing)
	require.NoError(t, err)
	caller.requireContent(ref, []byte("content"))
}

func TestReadWaitsForNodeThatHasAnsweredSinceItWasDeclaredDead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	reader, holder := c.nodes[0], c.nodes[1]
	c.limitLink(reader.name, holder, 0)
	ref := holder.putContent([]byte("content"))
	holder.declareDead()
	c.waitUntil("the holder answers through a tunnel", func() bool {
		_, err := transport.CallNode(c.ctx, reader.remote.peers, holder.name, sendPing)
		return err == nil
	})
	holder.hasNoSession.Store(true)
	result := requireBlocked(t, 2*time.Second, func() error { return reader.FetchArtifact(c.ctx, testBuild, ref) })
	holder.hasNoSession.Store(false)
	require.NoError(t, <-result)
}
