package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/test/harness/randommessage"
)

func TestValidBatchesOfAnyContentKeepTheShardSmall(t *testing.T) {
	const shardLimit = 4
	random, validCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		shard := newSimulation(1, map[string]int{}).owners[0].shard
		shard.SetOpen(true)
		for range 10 {
			batch := randommessage.Generate(random, &pb.EnvelopeBatch{})
			batch.FromShard, batch.FirstSequence = max(batch.FromShard, 1), random.Uint64N(2)*batch.FirstSequence+1
			if ValidateBatch(batch, shardLimit) == nil {
				validCount++
				shard.ReceiveBatch(batch)
				shard.NewReport()
			}
		}
		require.LessOrEqual(t, max(len(shard.peers), len(shard.state.links)), shardLimit)
	}
	require.Greater(t, validCount, 1000)
}
