package artifact

import (
	"context"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestRepairTransferOutlivesItsRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	ref, target := c.nodes[0].putContent(generateContent(1, 4*inlineSize)), c.nodes[1]
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	// The request ends during the first write of the transfer.
	hasReturned := make(chan struct{})
	interrupt := sync.OnceFunc(func() {
		cancel()
		select {
		case <-hasReturned:
		case <-time.After(time.Second):
		}
	})
	target.store.disk.writeAt = func(file *os.File, content []byte, offset int64) (int, error) {
		interrupt()
		return file.WriteAt(content, offset)
	}
	_, err := target.persistReplicas(ctx, &pb.PersistRequest{
		Replicas: []*pb.ArtifactReplica{newReplica(ref, testBuild)}, Purpose: pb.PersistPurpose_PERSIST_PURPOSE_REQUIRED_REPAIR,
	})
	close(hasReturned)
	require.ErrorIs(t, err, context.Canceled)
	c.waitUntil("the transfer has completed", func() bool { return target.hasIntactFile(ref) })
}

func TestReadNeedsNoSpaceOnTheDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	content := generateContent(1, 1000)
	ref := c.nodes[0].putContent(content)
	c.nodes[1].freeSize.Store(0)
	c.nodes[1].requireContent(ref, content)
}

// requireImmediateLoss checks that the search for ref needs no grace period.
func (n *testNode) requireImmediateLoss(ref *pb.ArtifactRef) {
	ctx, cancel := context.WithTimeout(n.cluster.ctx, lossGracePeriod)
	defer cancel()
	require.ErrorIs(n.cluster.t, n.FetchArtifact(ctx, testBuild, ref), ErrLost)
}

func TestSearchDoesNotWaitForARemovedProducer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	ref, reader := c.nodes[3].putContent([]byte("output")), c.nodes[0]
	reader.remote.getView()
	c.nodes[3].crashNode()
	c.mutex.Lock()
	c.statuses = slices.Clone(c.statuses[:3])
	c.mutex.Unlock()
	reader.requireImmediateLoss(ref)
}

func TestSearchesShareTheGracePeriodOfTwoDeadHolders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	ref := c.nodes[0].putContent([]byte("output"))
	placement := c.nodes[0].remote.getView().selectReplicas(digest(ref.Digest), getHint(ref).group, (*member).acceptsReplicas)
	var reader *testNode
	for _, n := range c.nodes {
		if n.name == placement[0].GetName() || n.name == placement[1].GetName() {
			n.crashNode()
		} else {
			reader = n
		}
	}
	require.ErrorIs(t, reader.FetchArtifact(c.ctx, testBuild, ref), ErrLost)
	reader.requireImmediateLoss(ref)
}
