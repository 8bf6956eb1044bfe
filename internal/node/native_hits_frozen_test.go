package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestNativePassWaitsWhileItsShardIsFrozen(t *testing.T) {
	host := &shardHost{handover: &handover{frozen: &pb.FrozenShard{}}}
	hits := nativeHits{thread: &thread{build: &build{}, host: host}}
	require.False(t, hits.tryRequestCount(1, nil))
	require.False(t, hits.TryWriteMessage(t.Context(), &pb.NativeMessage{}))
}
