package artifact

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func hasOnlyReserve(_ int64, keepsReserve bool) bool { return !keepsReserve }

// persistLocally makes n the only holder of a new replica.
func (n *testNode) persistLocally(content []byte) *pb.ArtifactRef {
	ref := n.putContent(content)
	response, err := n.persistReplicas(n.cluster.ctx, &pb.PersistRequest{Replicas: []*pb.ArtifactReplica{newReplica(ref, testBuild)}})
	require.NoError(n.cluster.t, err)
	require.Empty(n.cluster.t, response.GetFailures())
	return ref
}

func TestRepairSparesReserveOfNodeThatItDoesNotNeed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	ref := c.nodes[0].persistLocally([]byte("content"))
	found, _ := c.members.Load(c.nodes[0].remote.listLikelyHolders(digest(ref.GetDigest()), readOptions{hint: getHint(ref)})[0].GetName())
	placed := found.(*testNode)
	placed.SetSpaceCheck(hasOnlyReserve)
	c.startMaintenance()
	c.waitForReplicas(ref)
	require.NoFileExists(t, placed.getPath(ref))
}

func TestRepairUsesReservesIfNoNodeHasMoreSpace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	for _, n := range c.nodes {
		n.SetSpaceCheck(hasOnlyReserve)
	}
	c.startMaintenance()
	c.waitForReplicas(c.nodes[0].persistLocally([]byte("content")))
}

func TestReclaimSparesCopiesOfPersistRequestInProgress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	source, target := c.nodes[0], c.nodes[1]
	small, large := source.putContent([]byte("small")), source.putContent(generateContent(1, 2*smallReadSize))
	release := source.occupyTransferPermits()
	result := make(chan error, 1)
	go func() {
		_, err := target.persistReplicas(c.ctx, &pb.PersistRequest{Replicas: []*pb.ArtifactReplica{newReplica(small, testBuild), newReplica(large, testBuild)}})
		result <- err
	}()
	c.waitUntil("the small copy has arrived", func() bool { return target.hasIntactFile(small) })
	target.ReclaimSpace(func(ids.Build) bool { return true })
	release()
	require.NoError(t, <-result)
	require.True(t, target.hasDurableFile(small, testBuild))
}
