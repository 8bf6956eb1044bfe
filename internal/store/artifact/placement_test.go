package artifact

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

func newTwoZoneView(nodeCount int) *poolView {
	var nodes []*pb.NodeStatus
	for index := range nodeCount {
		record := &pb.NodeRecord{Peer: &pb.Peer{Name: ids.Node(fmt.Sprint("node-", index))}, Labels: map[string]string{"zone": fmt.Sprint(index % 2)}}
		nodes = append(nodes, &pb.NodeStatus{Record: record})
	}
	return newPoolView(nodes)
}

func TestPlacementIsBalancedStableAndSpansZones(t *testing.T) {
	view := newTwoZoneView(30)
	removed := view.members[0]
	counts := map[*member]int{}
	for _, producer := range view.members {
		groups := groupSequence{nameHash: producer.nameHash}
		for range 100 {
			group := groups.assignGroup(generationSize)
			replicas := view.selectReplicas(digest{}, group, (*member).acceptsReplicas)
			require.Equal(t, producer, replicas[0])
			require.NotEqual(t, replicas[0].domains.Zone, replicas[1].domains.Zone)
			if !slices.Contains(replicas, removed) {
				require.Equal(t, replicas, view.selectReplicas(digest{}, group, func(m *member) bool { return m != removed }))
			}
			for _, m := range replicas {
				counts[m]++
			}
		}
	}
	for _, m := range view.members {
		require.InDelta(t, 300, counts[m], 75)
	}
}

func TestSmallArtifactsOfOneProducerShareGroup(t *testing.T) {
	groups := groupSequence{nameHash: membership.HashName("node")}
	first := groups.assignGroup(10)
	for range generationSize/generationFileCost - 1 {
		require.Equal(t, first, groups.assignGroup(10))
	}
	require.NotEqual(t, first, groups.assignGroup(10))
}

func TestPlacementByDigestUsesFewSetsOfNodes(t *testing.T) {
	view := newTwoZoneView(100)
	placements := map[uint64]bool{}
	for seed := range 10_000 {
		name := computeID(fmt.Append(nil, seed)).digest
		replicas := view.selectReplicas(name, groupByDigest, (*member).acceptsReplicas)
		placements[computeFingerprint(replicas...)] = true
		afterDeath := view.selectReplicas(name, groupByDigest, func(m *member) bool { return m != replicas[0] })
		require.Contains(t, afterDeath, replicas[1])
	}
	require.InDelta(t, digestGenerationCount*len(view.members), len(placements), 5)
}

// References and pin records hold replica groups, so a new release must compute the same placements.
func TestPlacementOfStoredArtifactsIsConstant(t *testing.T) {
	view := newTwoZoneView(30)
	listNames := func(name digest, group replicaGroup) (names []ids.Node) {
		for _, m := range view.selectReplicas(name, group, (*member).acceptsReplicas) {
			names = append(names, m.GetName())
		}
		return names
	}
	group := newReplicaGroup(view.membersByName["node-7"].nameHash, 3)
	assert.Equal(t, replicaGroup(0xf050219a87d30003), group)
	assert.Equal(t, []ids.Node{"node-7", "node-2", "node-9"}, listNames(digest{}, group))
	assert.Equal(t, []ids.Node{"node-17", "node-14", "node-23"}, listNames(computeID([]byte("content")).digest, groupByDigest))
}
