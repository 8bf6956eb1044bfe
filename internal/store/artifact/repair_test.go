package artifact

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func syncMany(n *testNode, count int) (refs []*pb.ArtifactRef) {
	for seed := range count {
		refs = append(refs, n.syncContent(generateContent(uint64(seed), 1+seed*20_000)))
	}
	return refs
}

func TestRepairFollowsSuccessiveCrashes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 6)
	c.startMaintenance()
	refs := syncMany(c.nodes[0], 12)
	for _, n := range c.nodes[:3] {
		c.waitForReplicas(refs...)
		n.crashNode()
	}
	c.waitForReplicas(refs...)
}

// countPendingRepairs returns the number of objects for which a repair round would send a request.
func (n *testNode) countPendingRepairs() (count int) {
	view := n.remote.getView()
	plan := newRepairPlan(view, view.membersByName[n.name])
	n.store.visitObjects(func(name digest, o *object) {
		if plan.addObject(name, o) {
			count++
		}
	})
	return count
}

func TestRepairLeavesThirdCopyToProducerWhileItLives(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	producer, second, third := c.nodes[0], c.nodes[1], c.nodes[2]
	third.freeSize.Store(0)
	ref := producer.putContent([]byte("content"))
	// A complete sync would not wait for third. Its request could be cancelled, or succeed later and replace the delegation.
	second.syncGate.Lock()
	result := make(chan error, 1)
	go func() { result <- producer.SyncArtifact(c.ctx, testBuild, ref) }()
	c.waitUntil("third has refused its copy", func() bool {
		isRefused := third.freeSize.Load() < 0
		for range third.pendingReplicas.Range {
			return false
		}
		return isRefused
	})
	second.syncGate.Unlock()
	require.NoError(t, <-result)
	require.Zero(t, second.countPendingRepairs())
	require.Equal(t, 1, producer.countPendingRepairs())

	third.freeSize.Store(1 << 30)
	producer.restartNode(t.TempDir())
	second.startMaintenance()
	c.waitForReplicas(ref)
	// A copy is durable just before its delegation is recorded. Nothing else can end the wait, since third runs no maintenance.
	c.waitUntil("the third copy is delegated", func() bool { return third.countPendingRepairs() == 0 })
}

func TestProducerCompletesPlacementAfterFailedSync(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	producer := c.nodes[0]
	ref := producer.putContent([]byte("content"))
	producer.failsSync.Store(true)
	c.nodes[2].freeSize.Store(0)
	require.Error(t, producer.SyncArtifact(c.ctx, testBuild, ref))
	require.Equal(t, c.nodes[1:2], c.listHolders(ref, testBuild))

	producer.failsSync.Store(false)
	c.nodes[2].freeSize.Store(1 << 30)
	c.startMaintenance()
	c.waitForReplicas(ref)
}

func TestRepairKeepsEachProducersGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 12)
	refs := []*pb.ArtifactRef{c.nodes[0].syncContent([]byte("content")), c.nodes[1].syncContent([]byte("content"))}
	for _, n := range c.nodes {
		n.restartNode(n.directory)
	}
	c.nodes[0].crashNode()
	for _, n := range c.nodes[1:] {
		n.startMaintenance()
	}
	for _, ref := range refs {
		predicted := c.newRemote().listLikelyHolders(digest(ref.GetDigest()), readOptions{hint: getHint(ref)})
		require.Len(t, predicted, replicaCount)
		for _, m := range predicted {
			holder := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.remote.isSelf(m) })]
			c.waitUntil("the predicted node has a replica", func() bool { return holder.hasDurableFile(ref, testBuild) })
		}
	}
}

func TestRepairRefillsEmptyAndOldDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.startMaintenance()
	refs := syncMany(c.nodes[0], 4)
	c.waitForReplicas(refs...)
	oldDirectory := c.nodes[1].directory
	c.nodes[1].restartNode(t.TempDir())
	refs = append(refs, c.nodes[0].syncContent([]byte("newer than the old disk")))
	c.waitForReplicas(refs...)
	c.nodes[1].restartNode(oldDirectory)
	c.waitForReplicas(refs...)
}

func TestRepairResumesFromPinsOnDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	refs := syncMany(c.nodes[0], 8)
	for _, n := range c.nodes {
		n.restartNode(n.directory)
	}
	c.nodes[0].crashNode()
	for _, n := range c.nodes[1:] {
		n.startMaintenance()
	}
	c.waitForReplicas(refs...)
}

func TestRepairAvoidsFullDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.nodes[3].freeSize.Store(0)
	c.startMaintenance()
	c.waitForReplicas(syncMany(c.nodes[0], 12)...)
}

func TestDrainingMovesFlushedArtifacts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.startMaintenance()
	drained := c.nodes[0]
	refs, flushed := syncMany(drained, 4), drained.putContent([]byte("only flushed"))
	require.False(t, drained.IsDrained())
	drained.updateStatus(func(status *pb.NodeStatus) { status.Record.Draining = true })
	c.waitUntil("the node is drained", drained.IsDrained)
	drained.crashNode()
	for _, ref := range refs {
		require.Len(t, c.listHolders(ref, testBuild), replicaCount)
	}
	require.Empty(t, c.listHolders(flushed, testBuild), "a drain must not sync")
	c.nodes[1].requireContent(flushed, []byte("only flushed"))
}

// Other nodes would search for each of them, for up to lossGracePeriod.
func TestDrainingSkipsLostFlushedArtifacts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	drained := c.nodes[0]
	for index := range 64 {
		require.NoError(t, os.Remove(drained.getPath(drained.putContent([]byte{byte(index)}))))
	}
	drained.updateStatus(func(status *pb.NodeStatus) { status.Record.Draining = true })
	drained.repairer.repairReplicas(c.ctx)
	require.True(t, drained.IsDrained())
}

func TestScrubFindsDamageInUnreadFiles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.startMaintenance()
	refs := syncMany(c.nodes[0], 3)
	c.waitForReplicas(refs...)
	n := c.nodes[1]
	require.NoError(t, os.Remove(n.getPath(refs[0])))
	require.NoError(t, os.Truncate(n.getPath(refs[1]), 1))
	info, err := os.Stat(n.getPath(refs[2]))
	require.NoError(t, err)
	n.corruptFile(refs[2])
	require.NoError(t, os.Chtimes(n.getPath(refs[2]), info.ModTime(), info.ModTime()))

	// Without a hashing budget, only the metadata is checked.
	(&scrubber{store: n.store, budget: -scrubSize}).scrubCopies(c.ctx)
	c.waitForReplicas(refs[:2]...)
	(&scrubber{store: n.store}).scrubCopies(c.ctx)
	c.waitForReplicas(refs[2])
}

func TestCollectionTakesOnlyWhatNoBuildPins(t *testing.T) {
	t.Parallel()
	const otherBuild = testBuild + 1
	c := startCluster(t, 3)
	c.startMaintenance()
	refs := syncMany(c.nodes[0], 3)
	require.NoError(t, c.nodes[1].SyncArtifact(c.ctx, otherBuild, refs[1]))
	require.NoError(t, c.nodes[2].FetchArtifact(c.ctx, otherBuild, refs[2]))
	c.waitForReplicas(refs...)
	c.waitUntil("the other build has pinned its third replica", func() bool { return len(c.listHolders(refs[1], otherBuild)) == replicaCount })
	countFiles := func(ref *pb.ArtifactRef) int {
		return len(slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return !n.hasIntactFile(ref) }))
	}

	c.expireBuild(testBuild)
	c.waitUntil("expired copies are gone", func() bool { return countFiles(refs[0]) == 0 && countFiles(refs[2]) == 1 })
	require.Equal(t, 3, countFiles(refs[1]))
	require.True(t, c.nodes[2].hasIntactFile(refs[2]))

	c.expireBuild(otherBuild)
	for _, n := range c.nodes {
		c.waitUntil("the store is empty", func() bool {
			objects, _ := os.ReadDir(n.store.disk.objectDirectory)
			pins, _ := os.ReadDir(n.store.disk.pinDirectory)
			return len(objects)+len(pins) == 0
		})
	}
}
