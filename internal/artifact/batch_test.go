package artifact

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/identity"
	"allstop/internal/pb"
)

func TestWaitingSyncsShareOneBatchAndOutliveItsFirstCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batcher syncBatcher
		batchSizes, results, released := make(chan int, 10), make(chan error, 10), make(chan struct{})
		startSync := func(ctx context.Context) {
			go func() {
				results <- batcher.syncReplica(ctx, &pb.ArtifactReplica{}, func(_ context.Context, replicas ...*pb.ArtifactReplica) error {
					batchSizes <- len(replicas)
					<-released
					return errDisksRefused
				})
			}()
			synctest.Wait()
		}
		for range maxActiveBatchCount {
			startSync(t.Context())
			require.Equal(t, 1, <-batchSizes)
		}
		ctx, cancel := context.WithCancel(t.Context())
		startSync(ctx)
		for range 3 {
			startSync(t.Context())
		}
		cancel()
		require.ErrorIs(t, <-results, context.Canceled)
		synctest.Wait()
		require.Empty(t, results)
		close(released)
		require.Equal(t, 3, <-batchSizes)
		for range maxActiveBatchCount + 3 {
			require.ErrorIs(t, <-results, errDisksRefused)
		}
	})
}

func TestDownloadBatchReturnsOnlyIntactAndReadableContent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	target := c.startGateway()
	alice, bob := c.connectAs(identity.RoleUser, "alice", target), c.connectAs(identity.RoleUser, "bob", target)
	refs := []*pb.ArtifactRef{c.nodes[0].syncContent([]byte("intact")), c.nodes[1].putContent([]byte("corrupt")), computeID([]byte("absent")).newRef("")}
	c.nodes[1].corruptFile(refs[1])
	contents, err := DownloadBatch(c.ctx, alice, refs)
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("intact"), nil, nil}, contents)
	contents, err = DownloadBatch(c.ctx, bob, refs)
	require.NoError(t, err)
	require.Equal(t, [][]byte{nil, nil, nil}, contents)
	_, err = DownloadBatch(c.ctx, alice, slices.Repeat(refs, maxBatchCount))
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}
