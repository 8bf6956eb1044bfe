package artifact

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

func TestDamagedCopyIsDiscardedAndNeverServed(t *testing.T) {
	t.Parallel()
	damages := map[string]func(*testNode, *pb.ArtifactRef){
		"flipped bit": (*testNode).corruptFile,
		"truncation":  func(n *testNode, ref *pb.ArtifactRef) { require.NoError(t, os.Truncate(n.getPath(ref), 10)) },
		"deletion":    func(n *testNode, ref *pb.ArtifactRef) { require.NoError(t, os.Remove(n.getPath(ref))) },
	}
	for name, damageFile := range damages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 4)
			content := generateContent(1, 3*chunkSize)
			ref := c.nodes[0].putContent(content)
			c.nodes[1].requireContent(ref, content)
			// After a slow first contact, the reader would turn to the intact copy without reading the damaged one.
			c.nodes[2].requireContent(c.nodes[0].putContent([]byte("contact")), []byte("contact"))
			c.waitUntil("the reader prefers the producer", func() bool { return c.nodes[2].remote.peers.GetStatus(c.nodes[0].name).IsResponsive })

			damageFile(c.nodes[0], ref)
			c.nodes[2].requireContent(ref, content)
			require.NoFileExists(t, c.nodes[0].getPath(ref))

			damageFile(c.nodes[2], ref)
			path := filepath.Join(t.TempDir(), "a b", "é")
			require.NoError(t, c.nodes[2].CopyToFile(c.ctx, testBuild, ref, path))
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, actual))
			require.NoError(t, os.WriteFile(path, []byte("changed by a command"), 0o600))
			require.True(t, c.nodes[2].hasIntactFile(ref))

			damageFile(c.nodes[1], ref)
			damageFile(c.nodes[2], ref)
			require.ErrorIs(t, c.nodes[2].CopyToFile(c.ctx, testBuild, ref, path+"2"), ErrLost)
			require.NoFileExists(t, path+"2")
		})
	}
}

func TestLossIsReportedOnlyAfterEveryLiveNodeAnswered(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	ref := c.nodes[0].putContent(generateContent(1, 100))
	c.nodes[0].stop()
	result := requireBlocked(t, 2*time.Second, func() error { return c.nodes[1].FetchArtifact(c.ctx, testBuild, ref) })
	c.nodes[0].declareDead()
	require.ErrorIs(t, <-result, ErrLost)
}

func TestLiveNodeDeclaredDeadLosesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	content := generateContent(1, 100)
	ref := c.nodes[0].putContent(content)
	require.NoError(t, c.nodes[1].FetchArtifact(c.ctx, testBuild, c.nodes[0].putContent(nil)))
	c.nodes[0].declareDead()
	c.nodes[1].requireContent(ref, content)
}

func TestFetchWaitsForRestartingPool(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	content := generateContent(1, 100<<10)
	ref := computeID(content).newRef("")
	// A sync would also put a copy on another node whenever a predicted replica is slow.
	replicas := c.newRemote().getView().selectReplicas(digest(ref.GetDigest()), groupByDigest, (*member).acceptsReplicas)
	var holder, reader *testNode
	for _, n := range c.nodes {
		if slices.ContainsFunc(replicas, n.remote.isSelf) {
			holder = n
			holder.putContent(content)
			holder.crashNode()
		} else {
			reader = n
		}
	}
	result := requireBlocked(t, time.Second, func() error { return reader.FetchArtifact(c.ctx, testBuild, ref) })
	holder.restartNode(holder.directory)
	require.NoError(t, <-result)
}

func TestFetchContinuesThroughTunnelAfterLinkGoesSilent(t *testing.T) {
	t.Parallel()
	for _, byteLimit := range []int64{0, 1 << 20} {
		t.Run(strconv.FormatInt(byteLimit, 10), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.limitLink(c.nodes[1].name, c.nodes[0], byteLimit)
			content := generateContent(1, 3<<20)
			c.nodes[1].requireContent(c.nodes[0].putContent(content), content)
			_, err := c.nodes[1].ReadArtifact(c.ctx, testBuild, computeID([]byte("never stored")).newRef(""))
			require.ErrorIs(t, err, ErrLost)
		})
	}
}

func TestConcurrentFetchesAreMerged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	ref := c.nodes[0].putContent(generateContent(1, 2<<20))
	c.nodes[1].freeSize.Store(ref.GetSize() + 4096)
	var group errgroup.Group
	for build := range ids.Build(20) {
		group.Go(func() error { return c.nodes[1].FetchArtifact(c.ctx, build, ref) })
	}
	require.NoError(t, group.Wait())
	c.nodes[1].store.visitObject(digest(ref.GetDigest()), func(o *object) { require.Len(t, slices.Collect(o.getBuilds(pinFetched).iterateBuilds()), 20) })
}

func TestCancelledFetchDoesNotFailMergedOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	ref := c.nodes[0].putContent(generateContent(1, 100))
	c.nodes[0].stop()
	ctx, cancel := context.WithCancel(c.ctx)
	first := requireBlocked(t, 200*time.Millisecond, func() error { return c.nodes[1].FetchArtifact(ctx, testBuild, ref) })
	second := requireBlocked(t, 200*time.Millisecond, func() error { return c.nodes[1].FetchArtifact(c.ctx, testBuild, ref) })
	cancel()
	require.ErrorIs(t, <-first, context.Canceled)
	c.nodes[0].restartNode(c.nodes[0].directory)
	require.NoError(t, <-second)
}

// The test is not parallel, because a reader that stalls for initialStallTimeout falls back to the producer.
func TestReadersOfOneArtifactFormTree(t *testing.T) {
	c := startCluster(t, 16)
	ref := c.nodes[0].putContent(generateContent(1, 1<<20))
	for _, n := range c.nodes[1 : 1+fanOut] {
		require.NoError(t, n.FetchArtifact(c.ctx, testBuild, ref))
	}
	// A reader that is served by the producer from now on makes it discard this copy.
	c.nodes[0].corruptFile(ref)
	var group errgroup.Group
	for _, n := range c.nodes[1+fanOut:] {
		group.Go(func() error { return n.FetchArtifact(c.ctx, testBuild, ref) })
	}
	require.NoError(t, group.Wait())
	require.FileExists(t, c.nodes[0].getPath(ref))
}

func TestEachReaderIsRedirectedOnceToAnEarlierOne(t *testing.T) {
	var table readerTable
	id, childCounts, isKnown := contentID{size: redirectSize}, map[ids.Node]int{}, map[ids.Node]bool{}
	for index := range 300 {
		reader := strconv.Itoa(index)
		parent := table.assignReader(id, ids.Node(reader))
		require.Equal(t, parent, table.assignReader(id, ids.Node(reader)))
		require.True(t, parent == "" || isKnown[parent], "parent %q of reader %s is not an earlier reader", parent, reader)
		childCounts[parent]++
		isKnown[ids.Node(reader)] = true
		require.LessOrEqual(t, childCounts[parent], fanOut)
	}
}

func TestReaderWaitsForSlowParentAndThenTurnsToRoot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	root, parent, reader := c.nodes[0], c.nodes[1], c.nodes[2]
	content := generateContent(1, redirectSize)
	ref, id := root.putContent(content), computeID(content)
	stalled := &fetch{}
	temporary, err := parent.store.createTemporary(io.Discard)
	require.NoError(t, err)
	defer temporary.close()
	stalled.temporary.Store(temporary)
	parent.fetches.active.Store(id, stalled)
	source := reader.remote.getView().membersByName[root.name]
	for _, name := range []ids.Node{parent.name, "second", "third"} {
		request := &pb.ReadArtifactRequest{Digest: ref.GetDigest(), Size: id.size, Reader: name}
		_, err := reader.remote.callRead(c.ctx, source, request, testTimeout, func(*pb.ArtifactChunk, uint32) error { return nil })
		require.NoError(t, err)
	}
	require.NoError(t, <-requireBlocked(t, 2*initialStallTimeout, func() error { return reader.FetchArtifact(c.ctx, testBuild, ref) }))
}

func TestRedirectToFailedReaderFallsBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2+fanOut)
	content := generateContent(1, 1<<20)
	ref := c.nodes[0].putContent(content)
	for _, n := range c.nodes[1 : 1+fanOut] {
		n.requireContent(ref, content)
		n.stop()
	}
	c.nodes[1+fanOut].requireContent(ref, content)
}

func TestExecutableRunsWhileOtherGoroutinesFork(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	ref, err := c.nodes[0].PutContent(testBuild, bytes.NewReader([]byte("#!/bin/sh\n")), true)
	require.NoError(t, err)
	directory := t.TempDir()
	var group errgroup.Group
	group.SetLimit(8)
	for index := range 200 {
		group.Go(func() error {
			path := filepath.Join(directory, strconv.Itoa(index))
			if err := c.nodes[0].CopyToFile(c.ctx, testBuild, ref, path); err != nil {
				return err
			}
			return exec.Command(path).Run()
		})
	}
	require.NoError(t, group.Wait())
}

func TestInvalidReferencesAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	n := c.nodes[0]
	ref := n.putContent([]byte("abc"))
	require.ErrorContains(t, n.FetchArtifact(c.ctx, testBuild, &pb.ArtifactRef{Digest: []byte("short")}), "digest has 5 bytes, expected 32")
	require.ErrorContains(t, n.SyncArtifact(c.ctx, testBuild, &pb.ArtifactRef{Digest: ref.GetDigest(), Size: -1}), "size is -1 bytes")
	_, err := n.ReadArtifact(c.ctx, testBuild, &pb.ArtifactRef{Digest: ref.GetDigest(), Size: limits.ReadSize + 1})
	require.ErrorContains(t, err, "the limit is 67108864")
	require.ErrorIs(t, n.FetchArtifact(c.ctx, testBuild, &pb.ArtifactRef{Digest: ref.GetDigest(), Size: 2}), ErrLost)
	require.True(t, n.hasIntactFile(ref))
}

// The link passes a handshake and pings, but no chunk.
func TestFetchLeavesPathThatAnswersOnlyPings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.limitLink(c.nodes[1].name, c.nodes[0], chunkSize/2)
	content := generateContent(1, chunkSize)
	c.nodes[1].requireContent(c.nodes[0].putContent(content), content)
}
