package artifact

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/test/harness/knownbug"
)

// A node cancels its syncs when it learns that their shard has been recovered elsewhere.
func TestCancelledSyncStoresNoCopy(t *testing.T) {
	t.Parallel()
	replica, content := startCluster(t, 3).nodes[0], []byte("output")
	ref := computeID(content).newRef("")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	replica.store.disk.writeAt = func(file *os.File, data []byte, offset int64) (int, error) {
		cancel()
		return file.WriteAt(data, offset)
	}
	// Nobody reads the response of a cancelled request.
	_, _ = replica.persistReplicas(ctx, &pb.PersistRequest{Replicas: []*pb.ArtifactReplica{newInlineReplica(ref, testBuild, content)}})
	require.Error(t, ctx.Err(), "the write has not begun")
	knownbug.ExpectFailure(t, "K15", false, replica.hasIntactFile(ref))
}
