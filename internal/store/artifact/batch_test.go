package artifact

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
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
					return ErrDisksRefused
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
			require.ErrorIs(t, <-results, ErrDisksRefused)
		}
	})
}
