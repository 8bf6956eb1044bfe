package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestShardAvoidsNodesThatHaveNotConnected(t *testing.T) {
	var nodes []*pb.NodeStatus
	for index := range 20 {
		record := &pb.NodeRecord{Peer: &pb.Peer{Name: ids.Node(fmt.Sprint("n", index))}}
		nodes = append(nodes, &pb.NodeStatus{Record: record, Health: pb.NodeHealth_NODE_HEALTH_ALIVE, IsAbsent: index >= 2})
	}
	plan := newPlanner(0).newPlan(nil, nodes)
	id := plan.addShard(nil, plan.chooseOwner(nil))
	current := plan.shards[id].Current
	var names []ids.Node
	for _, peer := range append(current.Backups, current.Owner) {
		names = append(names, peer.Name)
	}
	require.ElementsMatch(t, []ids.Node{"n0", "n1"}, names)
}
