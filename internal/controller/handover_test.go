package controller

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
)

func TestHandoverNeedsAPeerThatReachesManyMoreNodes(t *testing.T) {
	// The pool has the nodes a to h, and the build uses a, b and c.
	record := &pb.BuildRecord{Shards: []*pb.Shard{{Active: &pb.LogConfiguration{Owner: &pb.Peer{Name: "a"}, Backups: []*pb.Peer{{Name: "b"}, {Name: "c"}}}}, {}}}
	for _, test := range []struct {
		deadNodes, peerNodes string
		isExpected           bool
	}{
		{"a", "abcdefgh", false},
		{"agh", "abcdefgh", false},
		{"ab", "abcdefgh", true},
		{"ab", "bcdefgh", true},
		{"ab", "cdefgh", false},
		{"ab", "adefgh", false},
		{"defgh", "abcdefgh", true},
		{"defgh", "abcdef", false},
	} {
		var nodes []*pb.NodeStatus
		for name := range strings.SplitSeq("abcdefgh", "") {
			node := &pb.NodeStatus{Record: &pb.NodeRecord{Peer: &pb.Peer{Name: name}}, Health: pb.NodeHealth_NODE_HEALTH_ALIVE}
			if nodes = append(nodes, node); strings.Contains(test.deadNodes, name) {
				node.Health = pb.NodeHealth_NODE_HEALTH_DEAD
			}
		}
		successors := listSuccessors(record, nodes, func() map[string]*pb.NodeSessionList {
			return map[string]*pb.NodeSessionList{"peer": {Nodes: strings.Split(test.peerNodes, "")}}
		})
		require.Equal(t, test.isExpected, len(successors) > 0, "%+v", test)
	}
}
