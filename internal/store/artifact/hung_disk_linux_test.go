package artifact

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

// blockReads replaces the file of ref with a FIFO, whose opening blocks until the test ends.
func (n *testNode) blockReads(ref *pb.ArtifactRef) {
	t, path := n.cluster.t, n.getPath(ref)
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	t.Cleanup(func() {
		writer, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, writer.Close())
	})
}

func TestOnlyCopyOnAHungDiskCountsAsLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	hung, reader := c.nodes[0], c.nodes[3]
	first, second, readable := hung.putContent([]byte("first")), hung.putContent([]byte("second")), hung.putContent([]byte("readable"))
	hung.blockReads(first)
	hung.blockReads(second)
	// The disk of the second node is only full.
	for _, n := range c.nodes[:2] {
		n.reportImpairment(pb.ImpairmentKind_IMPAIRMENT_KIND_DISK)
	}
	require.ErrorIs(t, reader.FetchArtifact(t.Context(), testBuild, first), ErrLost)

	ctx, cancel := context.WithTimeout(t.Context(), likelyHolderTimeout)
	defer cancel()
	require.ErrorIs(t, reader.FetchArtifact(ctx, testBuild, second), ErrLost)
	require.NoError(t, reader.FetchArtifact(t.Context(), testBuild, readable))
}

func TestDrainDoesNotWaitForTheHungDiskOfAnotherNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	hung, drained := c.nodes[0], c.nodes[1]
	hung.syncGate.Lock()
	t.Cleanup(hung.syncGate.Unlock)
	hung.reportImpairment(pb.ImpairmentKind_IMPAIRMENT_KIND_DISK)
	ref := drained.syncContent([]byte("output"))
	drained.startDraining()
	drained.repairUntilDrained()
	for _, n := range c.nodes[2:] {
		require.True(t, n.hasDurableFile(ref, testBuild), "node %s", n.name)
	}
}

func TestDrainWaitsOnlyForRequestsThatCanStillBeConfirmed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	drained, content := c.nodes[0], []byte("output")
	isWriting := make(chan struct{})
	drained.store.disk.writeAt = func(*os.File, []byte, int64) (int, error) {
		close(isWriting)
		<-t.Context().Done()
		return 0, syscall.EIO
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		_, _ = drained.persistReplicas(ctx, &pb.PersistRequest{Replicas: []*pb.ArtifactReplica{newInlineReplica(computeID(content).newRef(""), testBuild, content)}})
	}()
	<-isWriting
	drained.startDraining()
	require.False(t, drained.IsDrained())
	cancel()
	c.waitUntil("the node is drained", drained.IsDrained)
}

func TestRequestToTheOwnHungDiskEndsWithItsContext(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	hung := c.nodes[0]
	ref := hung.putContent([]byte("output"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	hung.store.disk.syncFile = func(*os.File) error {
		cancel()
		<-t.Context().Done()
		return syscall.EIO
	}
	result := make(chan error, 1)
	go func() {
		_, err := hung.remote.persistOnNode(ctx, hung.remote.getView().membersByName[hung.name], &pb.PersistRequest{Replicas: []*pb.ArtifactReplica{newReplica(ref, testBuild)}})
		result <- err
	}()
	c.waitUntil("the request has returned", func() bool { return len(result) > 0 })
	require.ErrorIs(t, <-result, context.Canceled)
}

// blockPinWrite returns once a write of content hangs while it holds the lock of its partition.
func (n *testNode) blockPinWrite(content []byte) {
	isWriting := make(chan struct{})
	n.store.disk.writeAt = func(file *os.File, data []byte, offset int64) (int, error) {
		if filepath.Dir(file.Name()) != n.store.disk.pinDirectory {
			return file.WriteAt(data, offset)
		}
		close(isWriting)
		<-n.cluster.t.Context().Done()
		return 0, syscall.EIO
	}
	go func() { _, _ = n.PutContent(testBuild, bytes.NewReader(content), false) }()
	<-isWriting
}

func TestSearchDoesNotWaitForTheFailedHolder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	hung, content := c.nodes[0], []byte("output")
	hung.blockPinWrite(content)
	_, err := c.nodes[3].remote.findHolder(t.Context(), computeID(content), readOptions{hint: locationHint{node: hung.name}, failedHolder: hung.name})
	require.ErrorIs(t, err, ErrLost)
}

func TestDrainOfANodeWithAHungPinWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	hung, content := c.nodes[0], []byte("output")
	// This unsynced copy is in the partition of the hung write, and must still be handed over.
	_, err := hung.PutContent(testBuild+1, bytes.NewReader(content), false)
	require.NoError(t, err)
	hung.blockPinWrite(content)
	hung.startDraining()
	var isDrained atomic.Bool
	go func() {
		for !isDrained.Load() && wakeup.SleepFor(t.Context(), 10*time.Millisecond) {
			hung.repairer.repairReplicas(t.Context())
			isDrained.Store(hung.IsDrained())
		}
	}()
	c.waitUntil("the node is drained", isDrained.Load)
	require.True(t, slices.ContainsFunc(c.nodes[1:], func(n *testNode) bool { return n.store.findCopy(computeID(content)) != nil }))
}

// A regeneration between two reads can itself wait for likelyHolderTimeout, on another node.
func TestHungHolderIsRememberedUntilItsImpairmentEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	hung, reader := c.nodes[0], c.nodes[1].remote
	findHungHolder := func(stallDuration time.Duration) string {
		view := reader.getView()
		return string(reader.findHungHolder(view, view.members, stallDuration+time.Second))
	}
	hung.reportImpairment(pb.ImpairmentKind_IMPAIRMENT_KIND_DISK)
	require.Empty(t, findHungHolder(hungHolderTimeout))
	synctest.Test(t, func(t *testing.T) {
		require.EqualValues(t, hung.name, findHungHolder(likelyHolderTimeout))
		time.Sleep(nodeWaitTimeout)
		require.EqualValues(t, hung.name, findHungHolder(hungHolderTimeout), "after the delay")
	})
	hung.updateStatus(func(status *pb.NodeStatus) { status.Impairment = nil })
	require.Empty(t, findHungHolder(likelyHolderTimeout))
	hung.reportImpairment(pb.ImpairmentKind_IMPAIRMENT_KIND_DISK)
	require.Empty(t, findHungHolder(hungHolderTimeout))
}
