package artifact

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
)

// A node cancels its syncs when it learns that their shard has been recovered elsewhere.
func TestCancelledSyncStoresNoCopy(t *testing.T) {
	t.Parallel()
	for _, transfer := range []string{"inline", "fetched"} {
		t.Run(transfer, func(t *testing.T) {
			t.Parallel()
			nodes, content := startCluster(t, 3).nodes, []byte("output")
			target, source, id := nodes[0], nodes[1], computeID(content)
			require.NoError(t, source.store.receiveCopy(bytes.NewReader(content), id, testBuild, pinProduced))
			ref := id.newRef(source.name)
			replica := newInlineReplica(ref, testBuild, content)
			if transfer == "fetched" {
				replica.Content = nil
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			target.store.disk.writeAt = func(file *os.File, data []byte, offset int64) (int, error) {
				cancel()
				return file.WriteAt(data, offset)
			}
			// Nobody reads the response of a cancelled request.
			_, _ = target.persistReplicas(ctx, &pb.PersistRequest{Replicas: []*pb.ArtifactReplica{replica}})
			require.Error(t, ctx.Err(), "the write has not begun")
			require.False(t, target.hasIntactFile(ref))
		})
	}
}

// lateCancellationContext is cancelled as its first call of Err returns.
type lateCancellationContext struct {
	context.Context
	cancel context.CancelFunc
}

func (c lateCancellationContext) Err() error {
	defer c.cancel()
	return c.Context.Err()
}

// No replica can see a cancellation that follows its last check, so the copy must be whole.
func TestSyncCancelledBetweenCheckAndCommitStoresAnIntactCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	target, content := c.nodes[0], []byte("output")
	ref := computeID(content).newRef("")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cancelBeforeCommit := func() {
		if !target.hasIntactFile(ref) {
			cancel()
		}
	}
	request := &pb.PersistRequest{Replicas: []*pb.ArtifactReplica{newInlineReplica(ref, unpublishedBuild, content)}}
	_, _ = target.persistReplicas(lateCancellationContext{ctx, cancelBeforeCommit}, request)
	require.Error(t, ctx.Err(), "the context was not checked before the commit")
	require.True(t, target.hasIntactFile(ref))

	alice, path := c.connectAs(identity.RoleUser, "alice", c.startGateway()), filepath.Join(t.TempDir(), "download")
	require.Equal(t, codes.NotFound, status.Code(DownloadFile(c.ctx, alice, ref, path)))
	require.NoError(t, c.nodes[1].store.receiveCopy(bytes.NewReader(content), computeID(content), testBuild, pinProduced))
	require.NoError(t, DownloadFile(c.ctx, alice, ref, path), "the unpublished copy hides that of another build")
}
