package artifact

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

var testSizes = []int{0, 4 << 10, 300 << 10, inlineSize + chunkSize + 1}

func TestSyncedArtifactSurvivesAnySingleCrash(t *testing.T) {
	t.Parallel()
	for crashedIndex := range 4 {
		c := startCluster(t, 4)
		contents := map[*pb.ArtifactRef][]byte{}
		for _, size := range testSizes {
			content := generateContent(uint64(crashedIndex), size)
			ref := c.nodes[0].syncContent(content)
			require.GreaterOrEqual(t, len(c.listHolders(ref, testBuild)), 2)
			contents[ref] = content
		}
		c.nodes[crashedIndex].crashNode()
		for ref, content := range contents {
			c.nodes[(crashedIndex+3)%4].requireContent(ref, content)
		}
	}
}

func TestSyncPinsAndFlushesCopiesThatAlreadyExist(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	content := generateContent(1, 100)
	var ref *pb.ArtifactRef
	for _, n := range c.nodes {
		ref = n.putContent(content)
		n.corruptFile(ref)
	}
	ref = c.nodes[0].putContent(content)
	require.Empty(t, c.listHolders(ref, testBuild))
	for _, build := range []ids.Build{testBuild, testBuild + 1} {
		require.NoError(t, c.nodes[0].SyncArtifact(c.ctx, build, ref))
		require.GreaterOrEqual(t, len(c.listHolders(ref, build)), 2)
	}
}

func TestSyncWaitsForSecondZone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	for index, zone := range []string{"a", "a", "a", "b"} {
		c.nodes[index].updateStatus(func(status *pb.NodeStatus) { status.Record.Labels = map[string]string{"zone": zone} })
	}
	ref := c.nodes[0].putContent(generateContent(1, 100))
	c.nodes[3].syncGate.Lock()
	result := requireBlocked(t, time.Second, func() error { return c.nodes[0].SyncArtifact(c.ctx, testBuild, ref) })
	c.nodes[3].syncGate.Unlock()
	require.NoError(t, <-result)
	require.True(t, c.nodes[3].hasDurableFile(ref, testBuild))
}

func TestSyncBypassesOneFaultyNode(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*testNode){
		"slow disk":    func(n *testNode) { n.syncGate.Lock(); n.cluster.t.Cleanup(n.syncGate.Unlock) },
		"full disk":    func(n *testNode) { n.freeSize.Store(0) },
		"failed fsync": func(n *testNode) { n.failsSync.Store(true) },
		"crash":        func(n *testNode) { n.stop() },
		"silence": func(n *testNode) {
			n.cluster.limitLink("node-000", n, 0)
			n.cluster.limitLink("node-002", n, 0)
			n.hasNoSession.Store(true)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			injectFault(c.nodes[1])
			for seed := range uint64(8) {
				ref := c.nodes[0].syncContent(generateContent(seed, 1+testSizes[seed%4]))
				require.Equal(t, []*testNode{c.nodes[0], c.nodes[2]}, c.listHolders(ref, testBuild))
			}
		})
	}
}

func TestSyncCrossesBrokenLinkThroughTunnel(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.nodes[2].updateStatus(func(status *pb.NodeStatus) { status.Record.Draining = true })
	c.limitLink(c.nodes[0].name, c.nodes[1], 0)
	c.limitLink(c.nodes[1].name, c.nodes[0], 0)
	ref := c.nodes[0].syncContent(generateContent(1, 2*inlineSize))
	require.Equal(t, c.nodes[:2], c.listHolders(ref, testBuild))
}

func TestSyncWaitsWhileTooFewNodesAreAlive(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	ref := c.nodes[0].syncContent(generateContent(1, 100))
	c.nodes[1].crashNode()
	c.nodes[2].crashNode()
	// The earlier sync no longer counts.
	result := requireBlocked(t, time.Second, func() error { return c.nodes[0].SyncArtifact(c.ctx, testBuild, ref) })
	c.nodes[1].restartNode(t.TempDir())
	require.NoError(t, <-result)
	require.Equal(t, c.nodes[:2], c.listHolders(ref, testBuild))
}

func TestRepeatedSyncSendsNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	ref := c.nodes[0].syncContent(generateContent(1, 100))
	c.nodes[1].stop()
	c.nodes[2].stop()
	require.NoError(t, c.nodes[0].SyncArtifact(c.ctx, testBuild, ref))
}

func TestSyncFailsCleanlyOnFullDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for _, size := range testSizes[1:] {
		ref := c.nodes[0].putContent(generateContent(1, size))
		for _, n := range c.nodes[1:] {
			n.freeSize.Store(1000)
		}
		require.ErrorContains(t, c.nodes[0].SyncArtifact(c.ctx, testBuild, ref), syscall.ENOSPC.Error(), fmt.Sprint("size ", size))
		c.nodes[2].freeSize.Store(1 << 30)
		require.NoError(t, c.nodes[0].SyncArtifact(c.ctx, testBuild, ref))
		require.True(t, c.nodes[2].hasDurableFile(ref, testBuild))
	}
}

func TestSyncReportsLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	ref := c.nodes[0].putContent(generateContent(1, 100))
	c.nodes[0].corruptFile(ref)
	require.ErrorIs(t, c.nodes[0].SyncArtifact(c.ctx, testBuild, ref), ErrLost)
	require.ErrorIs(t, c.newRemote().SyncArtifact(c.ctx, testBuild, ref), ErrLost)
}

// The request for the third copy outlives the write, so the race detector reports any memory that it shares with the result.
func TestCallerOwnsTheReferenceOfAWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	// A new Remote encodes each request only after its handshake, which may end after the write has.
	for seed := range uint64(20) {
		remote, content := c.newRemote(), generateContent(seed, 100)
		ref, err := remote.WriteArtifact(c.ctx, testBuild, content)
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(c.listHolders(ref, testBuild)), 2)
		ref.Reset()
	}
}

func TestRemoteWritesSyncsAndReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	remote := c.newRemote()
	for _, size := range testSizes {
		content := generateContent(1, size)
		written, err := remote.WriteArtifact(c.ctx, testBuild, content)
		require.NoError(t, err)
		holders := c.listHolders(written, testBuild)
		require.GreaterOrEqual(t, len(holders), 2)
		if size > 0 {
			holders[0].corruptFile(written)
			written.Node = holders[0].name
		}
		actual, err := remote.ReadArtifact(c.ctx, testBuild, written)
		require.NoError(t, err)
		require.Equal(t, content, actual)

		flushed := c.nodes[0].putContent(generateContent(2, size))
		require.NoError(t, remote.SyncArtifact(c.ctx, testBuild, flushed))
		require.GreaterOrEqual(t, len(c.listHolders(flushed, testBuild)), 2)
	}
}

func TestRetainLeavesFetchedArtifactToRepair(t *testing.T) {
	c := startCluster(t, 4)
	content := generateContent(1, 100_000)
	ref, reader := c.nodes[0].putContent(content), c.nodes[1]
	reader.requireContent(ref, content)
	require.NoError(t, reader.RetainArtifact(c.ctx, testBuild, ref))
	require.Empty(t, c.listHolders(ref, testBuild))

	c.nodes[0].crashNode()
	reader.startMaintenance()
	c.waitForReplicas(ref)
}

func TestRetainSyncsWithoutACopyFromALiveProducer(t *testing.T) {
	for name, selectRetainer := range map[string]func(c *testCluster) *testNode{
		"producer":           func(c *testCluster) *testNode { return c.nodes[0] },
		"dead producer":      func(c *testCluster) *testNode { c.nodes[0].crashNode(); return c.nodes[1] },
		"restarted producer": func(c *testCluster) *testNode { c.nodes[0].restartNode(c.t.TempDir()); return c.nodes[1] },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 4)
			content := generateContent(1, 100_000)
			ref := c.nodes[0].putContent(content)
			c.nodes[1].requireContent(ref, content)
			require.NoError(t, selectRetainer(c).RetainArtifact(c.ctx, testBuild, ref))
			require.GreaterOrEqual(t, len(c.listHolders(ref, testBuild)), 2)
		})
	}
}
