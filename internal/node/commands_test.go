package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/node/executor"
	"allstop/internal/threads/shard"
)

func TestCommandsThatFitTheSameNodesShareOneSelector(t *testing.T) {
	nodes := []*pb.NodeRecord{{Slots: 2, MemoryMib: 9000}, {Slots: 4, MemoryMib: 4000}, {Slots: 8, MemoryMib: 6000}}
	selectors := map[string]bool{}
	for memoryMiB := range uint32(6000) {
		request := &pb.CommandRequest{Cpus: 3, MemoryMib: memoryMiB + 1}
		selector := shard.RequireResources(nil, roundUpRequest(request, nodes))
		selectors[shard.FormatLabels(selector)] = true
		for _, node := range nodes {
			require.Equal(t, executor.FitsNode(node, request), shard.MatchNode(node, selector))
		}
	}
	require.Len(t, selectors, 2)
}
