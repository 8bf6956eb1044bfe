package artifact

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestOnlyTheOldestUnsyncedCopiesOfEndedBuildsAreEvicted(t *testing.T) {
	t.Parallel()
	const size = 1000
	c := startCluster(t, 2)
	n := c.nodes[0]
	synced := n.syncContent(generateContent(0, size))
	var refs []*pb.ArtifactRef
	for build := ids.Build(1); build <= 10; build++ {
		ref, err := n.PutContent(build, bytes.NewReader(generateContent(uint64(build), size)), false)
		require.NoError(t, err)
		refs = append(refs, ref)
	}
	listKeptBuilds := func() (builds []int) {
		for index, ref := range refs {
			if n.hasIntactFile(ref) {
				builds = append(builds, index+1)
			}
		}
		return builds
	}
	capacity := int64(15 * size)
	n.SetSpaceCheck(func(needed int64, _ bool) bool { return needed <= capacity-int64(len(listKeptBuilds())+1)*size })
	evict := evictor{service: n.Service}
	evict.evictCopies()
	require.Len(t, listKeptBuilds(), len(refs))

	// Build 1 still runs, and build 10 has used the output of build 2.
	require.NoError(t, n.FetchArtifact(c.ctx, 10, refs[1]))
	for build := ids.Build(2); build <= 10; build++ {
		c.ended.Store(build, true)
	}
	evict.evictCopies()
	require.Equal(t, []int{1, 2, 9, 10}, listKeptBuilds())
	capacity = 0
	evict.evictCopies()
	require.Equal(t, []int{1}, listKeptBuilds())
	require.True(t, n.hasIntactFile(synced))
}
