package artifact

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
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

func TestBackupUsesAReserveOrTheSameZoneBeforeItFails(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.setLabels(zoneA, zoneA, zoneB)
	c.nodes[1].SetSpaceCheck(hasOnlyReserve)
	c.nodes[2].SetSpaceCheck(func(int64, bool) bool { return false })
	ref := c.nodes[0].putContent([]byte("fits"))
	require.NoError(t, c.nodes[0].BackUpArtifact(c.ctx, testBuild, ref))
	require.True(t, c.nodes[1].hasIntactFile(ref))

	c.nodes[1].freeSize.Store(0)
	require.ErrorIs(t, c.nodes[0].BackUpArtifact(c.ctx, testBuild, c.nodes[0].putContent([]byte("does not fit"))), ErrDisksRefused)
}

func TestBackupWithoutRoomForAllCopiesUsesTheOtherZone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.setLabels(zoneA, zoneA, zoneA, zoneA, zoneB)
	for _, n := range c.nodes[1:4] {
		n.SetSpaceCheck(hasOnlyReserve)
	}
	for seed := range 20 {
		ref := c.nodes[0].putContent([]byte{byte(seed)})
		require.NoError(t, c.nodes[0].BackUpArtifact(c.ctx, testBuild, ref))
		require.True(t, c.nodes[4].hasIntactFile(ref))
	}
}

func TestFullNodeMovesOnlyItsBackups(t *testing.T) {
	t.Parallel()
	for name, fillDisk := range map[string]func(full, other *testNode){
		"into its reserve": func(full, _ *testNode) { full.SetSpaceCheck(hasOnlyReserve) },
		"until a write fails": func(full, other *testNode) {
			other.SetSpaceCheck(hasOnlyReserve)
			full.freeSize.Store(0)
			_, err := full.PutContent(testBuild, bytes.NewReader(generateContent(1, 100)), false)
			require.ErrorIs(t, err, syscall.ENOSPC)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			c.setLabels(zoneA, zoneB, zoneA)
			producer, full, other := c.nodes[0], c.nodes[1], c.nodes[2]
			moved, shared, own := producer.putContent([]byte("moved")), producer.putContent([]byte("shared")), full.putContent([]byte("own"))
			full.putContent([]byte("shared"))
			for _, ref := range []*pb.ArtifactRef{moved, shared, own} {
				require.NoError(t, producer.BackUpArtifact(c.ctx, testBuild, ref))
				require.True(t, full.hasIntactFile(ref))
			}
			c.setLabels(nil, nil, nil)
			fillDisk(full, other)
			(&backupMover{service: full.Service}).moveBackups(c.ctx)
			require.Equal(t, []bool{false, true, true}, []bool{full.hasIntactFile(moved), full.hasIntactFile(shared), full.hasIntactFile(own)})
			producer.crashNode()
			full.requireContent(moved, []byte("moved"))
		})
	}
}
