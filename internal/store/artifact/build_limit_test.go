package artifact

import (
	"bytes"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/test/harness/knownbug"
)

func TestBuildAboveItsLimitGetsNoMoreOfANearlyFullDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	producer, holder := c.nodes[0], c.nodes[1]
	holder.SetSpaceCheck(hasOnlyReserve)
	var hasExcessCommands atomic.Bool
	holder.SetBuildLimit(1<<20, 100, hasExcessCommands.Load)
	stored := generateContent(1, 2<<20)
	producer.syncContent(stored)

	_, err := holder.PutContent(testBuild, bytes.NewReader([]byte("own")), false)
	require.ErrorIs(t, err, syscall.ENOSPC)
	refused := producer.putContent([]byte("replica"))
	require.ErrorIs(t, producer.SyncArtifact(c.ctx, testBuild, refused), ErrDisksRefused)
	require.ErrorIs(t, producer.BackUpArtifact(c.ctx, testBuild, refused), ErrDisksRefused)

	// Content that the node has takes no space, and other builds and repairs get the rest.
	holder.putContent(stored)
	other, err := producer.PutContent(testBuild+1, bytes.NewReader([]byte("other")), false)
	require.NoError(t, err)
	require.NoError(t, producer.BackUpArtifact(c.ctx, testBuild+1, other))
	response, err := holder.persistReplicas(c.ctx, &pb.PersistRequest{
		Replicas: []*pb.ArtifactReplica{newReplica(refused, testBuild)}, Purpose: pb.PersistPurpose_PERSIST_PURPOSE_REQUIRED_REPAIR,
	})
	require.NoError(t, err)
	require.Empty(t, response.GetFailures())

	hasExcessCommands.Store(true)
	holder.putContent([]byte("beside a command that fills the disk"))
	hasExcessCommands.Store(false)
	holder.SetSpaceCheck(func(int64, bool) bool { return true })
	holder.putContent([]byte("own"))
}

// Each build stays within its own limit, and the copies of the earlier ones are synced.
func TestSuccessiveBuildsLeaveRoomOnANearlyFullDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	holder := c.nodes[0]
	holder.SetSpaceCheck(hasOnlyReserve)
	holder.SetBuildLimit(1<<20, 100, func() bool { return false })
	isRefused := false
	for build := ids.Build(testBuild); build < testBuild+8 && !isRefused; build++ {
		ref, err := holder.PutContent(build, bytes.NewReader(bytes.Repeat([]byte{byte(build)}, 2<<20)), false)
		if isRefused = errors.Is(err, syscall.ENOSPC); !isRefused {
			require.NoError(t, err)
			require.NoError(t, holder.SyncArtifact(c.ctx, build, ref))
		}
	}
	knownbug.ExpectFailure(t, "J39", true, isRefused)
}
