package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestEveryNodeDecodesAllOwnersAndOnlyItsOwnBackups(t *testing.T) {
	pool, tables, programCounts := newEncodingPool(50), map[ids.Node][]*pb.Shard{}, map[ids.Node]int{}
	pool.handleFrame = func(node ids.Node, encoded []byte) {
		frame := &pb.ControllerFrame{}
		require.NoError(t, frame.UnmarshalVT(encoded))
		tables[node] = append(tables[node], frame.GetAssignment().GetShards()...)
		if frame.GetAssignment().GetProgram() != nil {
			programCounts[node]++
		}
	}
	p := growBuild(t, pool)
	// A second selector gives each node a second shard.
	p.c.leaseRequests = []leaseRequest{{&pb.LeaseRequest{Count: 50, Selector: map[string]string{"os": "linux"}}, "node-0"}}
	require.NoError(t, p.runRound(t.Context()))
	tables["node-7"], programCounts["node-7"] = nil, 0
	p.c.loop.RunEvent(func() { p.c.resendState("node-7") })

	require.Len(t, tables, 50)
	for node, table := range tables {
		require.Equal(t, 1, programCounts[node])
		require.Len(t, table, 100)
		for id, expected := range p.c.shards {
			if owner := expected.Current.Owner; owner.Name != node {
				expected = &pb.Shard{Id: uint32(id), Current: &pb.LogConfiguration{Owner: owner}, Active: &pb.LogConfiguration{Generation: 1}}
			}
			require.True(t, proto.Equal(expected, table[id]), "%s has %v, expected %v", node, table[id], expected)
		}
	}
}
