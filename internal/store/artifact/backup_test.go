package artifact

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupSurvivesOneCrashAtATime(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 10, 1 << 20} {
		c, content := startCluster(t, 5), bytes.Repeat([]byte{1}, size)
		ref := c.nodes[0].putContent(content)
		id, err := parseRef(ref)
		require.NoError(t, err)
		// A node without a copy makes the request, as for a cache hit.
		require.NoError(t, c.nodes[size%3].BackUpArtifact(c.ctx, testBuild, ref))
		alive := slices.Clone(c.nodes)
		for range 3 {
			holders := slices.DeleteFunc(slices.Clone(alive), func(n *testNode) bool { return n.store.findCopy(id) == nil })
			require.GreaterOrEqual(t, len(holders), 2)
			holders[0].crashNode()
			alive = slices.DeleteFunc(alive, func(n *testNode) bool { return n == holders[0] })
			for _, n := range alive {
				n.repairBackups(c.ctx)
			}
		}
		alive[0].requireContent(ref, content)
	}
}

func TestBackupOfALostArtifactFails(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	ref := c.nodes[0].putContent([]byte("output"))
	c.nodes[0].crashNode()
	require.ErrorIs(t, c.nodes[1].BackUpArtifact(c.ctx, testBuild, ref), ErrLost)
}
