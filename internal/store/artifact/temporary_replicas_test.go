package artifact

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestTemporaryReplicasAreEvictedAfterTheBuildUnlessSynced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	producer := c.nodes[0]
	temporary, synced := producer.putContent([]byte("temporary")), producer.putContent([]byte("synced"))
	require.NoError(t, producer.SyncUntilBuildEnd(c.ctx, testBuild, temporary))
	require.NoError(t, producer.SyncUntilBuildEnd(c.ctx, testBuild, synced))
	require.NoError(t, producer.SyncArtifact(c.ctx, testBuild, synced))
	countRetainedCopies := func(ref *pb.ArtifactRef) (count int) {
		for _, n := range c.nodes {
			if n.ReclaimSpace(n.pool.HasBuildEnded); n.hasIntactFile(ref) {
				count++
			}
		}
		return count
	}
	require.Equal(t, 2, countRetainedCopies(temporary))

	c.ended.Store(ids.Build(testBuild), true)
	require.Zero(t, countRetainedCopies(temporary))
	require.Equal(t, 2, countRetainedCopies(synced))
}
