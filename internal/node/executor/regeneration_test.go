package executor

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/store/artifact"
)

type hostWithoutOwners struct{ Host }

func (hostWithoutOwners) FindShardOwner(ids.Shard) *pb.Peer { return nil }

func TestCancelledRegenerationIsNoLoss(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	e := &Executor{}
	e.Host = hostWithoutOwners{}
	err := e.useArtifact(ctx, &pb.ArtifactRef{Producer: &pb.ThreadRef{}}, func(context.Context, ids.Build, *pb.ArtifactRef) error {
		cancel()
		return artifact.ErrLost
	})
	require.ErrorIs(t, err, context.Canceled)
}
