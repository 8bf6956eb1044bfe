package artifact

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestBuildSetAgreesWithMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set buildSet
	expected := map[ids.Build]bool{}
	for range 2000 {
		var operand buildSet
		isAddition := random.IntN(2) == 0
		for range random.IntN(8) {
			build := random.Uint64N(300) << (random.IntN(8) / 7 * 50)
			operand = operand.addBuilds(newBuildSet(ids.Build(build)))
			if expected[ids.Build(build)] = true; !isAddition {
				delete(expected, ids.Build(build))
			}
		}
		if isAddition {
			set = set.addBuilds(operand)
		} else {
			set = set.removeBuilds(operand)
		}
		builds := slices.Collect(set.iterateBuilds())
		slices.Reverse(builds)
		require.Equal(t, slices.Sorted(maps.Keys(expected)), builds)
		probe := random.Uint64N(400)
		require.Equal(t, expected[ids.Build(probe)], set.containsBuild(ids.Build(probe)))
	}
	parsed, err := parseBuildSet([]byte(set.getEncoding()))
	require.NoError(t, err)
	require.Equal(t, set, parsed)
	for _, malformed := range [][]byte{nil, {1}, appendWord(nil, 1, 0), appendWord(appendWord(nil, 2, 1), 2, 1), appendWord(nil, 1<<60, 1)} {
		_, err := parseBuildSet(malformed)
		require.ErrorIs(t, err, errInvalid)
	}
}

func measureLiveHeap() int64 {
	// Interned sets are released by cleanups that follow a collection.
	for range 4 {
		runtime.GC()
		time.Sleep(10 * time.Millisecond)
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The test is not parallel, because it measures the heap. An entry for each pin would take over 10 MB.
func TestMemoryDoesNotGrowWithBuildsOfOneWorkspace(t *testing.T) {
	const fileCount, buildCount, maxGrowth = 300, 150, 1 << 20
	c := startCluster(t, 3)
	remote := c.newRemote()
	runBuilds := func(firstBuild, endBuild ids.Build) {
		for build := firstBuild; build < endBuild; build++ {
			var replicas []*pb.ArtifactReplica
			for index := range fileCount {
				content := fmt.Append(nil, index)
				replicas = append(replicas, newInlineReplica(computeID(content).newRef(""), build, content))
			}
			require.NoError(t, remote.syncReplicas(c.ctx, replicas...))
		}
		time.Sleep(lingerDuration)
	}
	repairAll := func() {
		for _, n := range c.nodes {
			n.repairer.repairReplicas(c.ctx)
			require.Zero(t, n.countPendingRepairs())
		}
	}
	runBuilds(1, 5)
	repairAll()
	initialSize := measureLiveHeap()
	runBuilds(5, buildCount)
	repairAll()
	require.Less(t, measureLiveHeap()-initialSize, int64(maxGrowth))

	logPath := newPinLog(c.nodes[0].store.disk, 1).path
	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	initialSize = measureLiveHeap()
	restarted := c.nodes[0].restartNode(c.nodes[0].directory)
	repairAll()
	require.Less(t, measureLiveHeap()-initialSize, int64(maxGrowth))
	require.True(t, restarted.hasDurableFile(computeID([]byte("0")).newRef(""), 1))
	restartedLog, err := os.ReadFile(logPath)
	require.NoError(t, err)
	require.Len(t, restartedLog, len(log), "a restart writes no pin again")
}

func TestPinsAreWrittenAgainIfTheirFsyncFailsAfterRestart(t *testing.T) {
	t.Parallel()
	s, replicas := openStoreWithCopy(t)
	require.NoError(t, s.makeDurable(replicas))
	s, err := openStore(s.disk.pinDirectory + "/..")
	require.NoError(t, err)
	path := newPinLog(s.disk, testBuild).path
	s.disk.syncFile = func(file *os.File) error {
		if file.Name() == path {
			return os.ErrInvalid
		}
		return nil
	}
	require.ErrorIs(t, s.makeDurable(replicas), os.ErrInvalid)
	require.False(t, s.isDurable(replicas[0]))
}

func TestContentThatIsProducedAgainKeepsItsGroup(t *testing.T) {
	t.Parallel()
	n := startCluster(t, 1).nodes[0]
	first := n.putContent([]byte("content"))
	n.groups.assignGroup(generationSize)
	second, err := n.PutContent(testBuild+1, bytes.NewReader([]byte("content")), false)
	require.NoError(t, err)
	require.Equal(t, first.GetReplicaGroup(), second.GetReplicaGroup())
	require.NotEqual(t, first.GetReplicaGroup(), n.putContent([]byte("other")).GetReplicaGroup())
}

func (n *testNode) reportImpairment(kind pb.ImpairmentKind) {
	n.updateStatus(func(status *pb.NodeStatus) { status.Impairment = &pb.Impairment{Kind: kind} })
}

func TestFullNodeKeepsItsReplicasAndGetsNoOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	earlier := c.nodes[0].putContent([]byte("earlier"))
	view, name := c.nodes[0].remote.getView(), digest(earlier.GetDigest())
	placement := view.selectReplicas(name, view.resolveGroup(name, getHint(earlier).group), (*member).acceptsReplicas)
	fourth := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return !slices.Contains(placement, view.membersByName[n.name]) })]
	// A sync with one slow disk would otherwise give that node a spare copy.
	fourth.updateStatus(func(status *pb.NodeStatus) { status.Record.Draining = true })
	require.NoError(t, c.nodes[0].SyncArtifact(c.ctx, testBuild, earlier))
	fourth.updateStatus(func(status *pb.NodeStatus) { status.Record.Draining = false })
	c.startMaintenance()
	c.waitForReplicas(earlier)
	holders := c.listHolders(earlier, testBuild)
	require.Len(t, holders, replicaCount)
	full := holders[1]
	c.waitUntil("repair is complete", func() bool { return c.nodes[0].countPendingRepairs() == 0 })
	full.reportImpairment(pb.ImpairmentKind_IMPAIRMENT_KIND_DISK)
	later := c.nodes[0].syncContent([]byte("later"))
	c.waitForReplicas(later)
	time.Sleep(3 * repairInterval)
	require.NoFileExists(t, full.getPath(later))
	require.Equal(t, holders, c.listHolders(earlier, testBuild))
}

func TestReclaimSparesReplicasAndOnlyCopiesOfRunningBuilds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n := c.nodes[0]
	synced, produced := n.syncContent([]byte("synced")), n.putContent([]byte("produced"))
	cached, lastCopy := c.nodes[1].putContent([]byte("cached")), c.nodes[2].putContent([]byte("last copy"))
	for _, ref := range []*pb.ArtifactRef{cached, lastCopy} {
		require.NoError(t, n.FetchArtifact(c.ctx, testBuild, ref))
		n.store.visitObject(digest(ref.GetDigest()), func(o *object) { o.copy.verifiedTime = time.Time{} })
	}
	c.nodes[2].crashNode()
	listRemaining := func() []*pb.ArtifactRef {
		return slices.DeleteFunc([]*pb.ArtifactRef{synced, produced, lastCopy, cached}, func(ref *pb.ArtifactRef) bool { return !n.hasIntactFile(ref) })
	}
	n.ReclaimSpace(func(ids.Build) bool { return false })
	require.Equal(t, []*pb.ArtifactRef{synced, produced, lastCopy}, listRemaining())
	n.ReclaimSpace(func(ids.Build) bool { return true })
	require.Equal(t, []*pb.ArtifactRef{synced}, listRemaining())
	n.requireContent(cached, []byte("cached"))
}
