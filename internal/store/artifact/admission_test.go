package artifact

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"allstop/internal/base/pb"
)

// occupyTransferPermits makes n queue all larger reads until release is called.
func (n *testNode) occupyTransferPermits() (release func()) {
	require.NoError(n.cluster.t, n.reads.transferPermits.Acquire(n.cluster.ctx, transferPermitCount))
	return func() { n.reads.transferPermits.Release(transferPermitCount) }
}

// The test is not parallel, because a keepalive that is late counts as silence.
func TestReadersOfBusyHolderWaitInTheirTreeAndAskNobodyElse(t *testing.T) {
	c := startCluster(t, 3+fanOut)
	holder := c.nodes[0]
	large, small := holder.putContent(generateContent(1, 1<<20)), holder.putContent([]byte("small"))
	release := holder.occupyTransferPermits()
	largeID := contentID{digest(large.GetDigest()), large.GetSize()}
	var group errgroup.Group
	for _, n := range c.nodes[1:] {
		group.Go(func() error { return n.FetchArtifact(c.ctx, testBuild, large) })
		c.waitUntil("the reader has joined the tree", func() bool {
			table := &holder.reads.readers
			table.mutex.Lock()
			defer table.mutex.Unlock()
			return table.trees[largeID] != nil && slices.Contains(table.trees[largeID].readers, n.name)
		})
	}
	result := requireBlocked(t, followTimeout+initialStallTimeout, group.Wait)
	c.nodes[1].requireContent(small, []byte("small"))
	for _, n := range c.nodes[1:] {
		require.True(t, n.remote.peers.GetStatus(holder.name).IsResponsive)
	}
	for _, follower := range c.nodes[1+fanOut:] {
		require.EqualValues(t, 2, follower.fetches.findTemporary(largeID).queueDepth.Load())
	}
	release()
	require.NoError(t, <-result)
	require.Zero(t, c.tunnelCount.Load())
}

func TestStalledReadersDoNotBlockHolder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	ref, remote := c.nodes[0].putContent(generateContent(1, 16<<20)), c.newRemote()
	var started sync.WaitGroup
	for range transferPermitCount {
		started.Add(1)
		go func() {
			request := &pb.ReadArtifactRequest{Digest: ref.GetDigest(), Size: ref.GetSize()}
			_, _ = remote.callRead(c.ctx, remote.getView().members[0], request, testTimeout, func(*pb.ArtifactChunk, uint32) error {
				started.Done()
				<-c.ctx.Done()
				return c.ctx.Err()
			})
		}()
	}
	started.Wait()
	require.NoError(t, c.nodes[1].FetchArtifact(c.ctx, testBuild, ref))
}

func TestReadsOfOneSourceAreBoundedAndShareOneTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	remote, request := c.nodes[1].remote, &pb.ReadArtifactRequest{Size: 1}
	source := remote.getView().members[0]
	var release func(hasFailed bool)
	for range maxReadCount {
		var err error
		release, err = remote.acquireReadPermit(context.Background(), source, request)
		require.NoError(t, err)
	}
	result := requireBlocked(t, 500*time.Millisecond, func() error {
		_, err := remote.acquireReadPermit(c.ctx, source, request)
		return err
	})
	release(true)
	require.ErrorIs(t, <-result, errSourceFailed)
}
