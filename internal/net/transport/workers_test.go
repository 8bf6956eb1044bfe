package transport

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeerWorkersFollowTheSetOfPeers(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	started, ended := make(chan string, 8), make(chan string, 8)
	runWorker := func(ctx context.Context, peer string) {
		started <- peer
		<-ctx.Done()
		ended <- peer
	}
	var workers PeerWorkers[string]
	workers.SetPeers(ctx, []string{"kept", "removed", "kept"}, runWorker)
	require.ElementsMatch(t, []string{"kept", "removed"}, []string{<-started, <-started})

	workers.SetPeers(ctx, []string{"kept", "added"}, runWorker)
	require.Equal(t, "added", <-started)
	require.Equal(t, "removed", <-ended)

	cancel()
	workers.WaitForWorkers()
	require.Empty(t, started)
	require.Len(t, ended, 2)
}
