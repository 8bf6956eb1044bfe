package coordinator

import (
	"bytes"
	"log"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// Only the coordinator knows whether a failed recovery is final, so the level ERROR is its to use.
func TestOnlyAnUnrecoverableShardIsLoggedAsAnError(t *testing.T) {
	var output bytes.Buffer
	defer log.SetOutput(log.Writer())
	log.SetOutput(&output)
	pool := newEncodingPool(5)
	p := growBuild(t, pool)
	restartPeer := func(peer *pb.Peer) {
		restartNode(pool.nodes[slices.IndexFunc(pool.nodes, func(node *pb.NodeStatus) bool { return node.Record.Peer.Name == peer.Name })])
	}

	active := p.c.shards[0].Active
	restartPeer(active.Owner)
	require.NoError(t, p.runRound(t.Context()))
	require.Nil(t, p.c.pendingEnd)
	require.NotContains(t, output.String(), "ERROR")

	restartPeer(active.Backups[0])
	restartPeer(active.Backups[1])
	restartPeer(p.c.shards[0].Current.Owner)
	require.NoError(t, p.runRound(t.Context()))
	require.Equal(t, pb.BuildState_BUILD_STATE_FAILED, p.c.pendingEnd.GetState())
	require.Contains(t, output.String(), "ERROR a shard is unrecoverable")
}
