package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEarlierDeathsDoNotDelayARepair(t *testing.T) {
	for _, precedeBuild := range []bool{false, true} {
		pool := newTestPool(20, 1)
		if !precedeBuild {
			pool.repairShards(false)
		}
		for _, node := range pool.nodes[:minCorrelatedSilenceCount] {
			node.Health = healthDead
		}
		pool.placeThreads(nil, 1)
		pool.repairShards(false)
		if !precedeBuild {
			pool.now = pool.now.Add(3 * time.Second)
		}
		owner := pool.shards[0].Current.Owner
		pool.findNode(owner).Health = healthDead
		require.Empty(t, pool.repairShards(false).waitingReason)
		require.NotEqual(t, owner.Name, pool.shards[0].Current.Owner.Name)
	}
}

func TestSecondMassSilenceIsDetectedBesideTheNodesOfTheFirst(t *testing.T) {
	pool := newTestPool(40, 1)
	pool.repairShards(false)
	for _, firstIndex := range []int{0, 10} {
		for _, node := range pool.nodes[firstIndex : firstIndex+10] {
			node.Health = healthUnreachable
		}
		for range 2 {
			require.Equal(t, "waiting for 10 nodes that fell silent together", pool.repairShards(false).waitingReason)
			pool.now = pool.now.Add(correlatedSilenceTimeout / 2)
		}
		require.Empty(t, pool.repairShards(false).waitingReason)
	}
}
