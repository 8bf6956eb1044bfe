package controller

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestHandoverNeedsAPeerThatReachesManyMoreNodes(t *testing.T) {
	// The pool has the nodes a to h, and the build uses a, b and c. Only f has a label. Those in capitals are alive and draining.
	record := &pb.BuildRecord{Shards: []*pb.Shard{{Active: &pb.LogConfiguration{Owner: &pb.Peer{Name: "a"}, Backups: []*pb.Peer{{Name: "b"}, {Name: "c"}}}}, {}}}
	for _, test := range []struct {
		deadNodes, peerNodes string
		isExpected           bool
	}{
		{"a", "abcdefgh", false},
		{"agh", "abcdefgh", false},
		{"f", "abcdefgh", true},
		{"f", "abcdegh", false},
		{"f", "abcdefg", false},
		{"ab", "abcdefgh", true},
		{"ab", "bcdefgh", true},
		{"ab", "cdefgh", false},
		{"ab", "adefgh", false},
		{"adegh", "abcdefgh", true},
		{"adegh", "abcdef", false},
		{"ABCDEFgh", "abcdefgh", true},
		{"ABCDEFg", "abcdefgh", true},
		{"ABCDEFgh", "abcdefg", false},
		{"ABCDEFgh", "gh", false},
		{"ABCDgh", "abcdefgh", false},
	} {
		var nodes []*pb.NodeStatus
		for name := range strings.SplitSeq("abcdefgh", "") {
			node := &pb.NodeStatus{Record: &pb.NodeRecord{Peer: &pb.Peer{Name: ids.Node(name)}}, Health: pb.NodeHealth_NODE_HEALTH_ALIVE}
			if nodes = append(nodes, node); strings.Contains(test.deadNodes, name) {
				node.Health = pb.NodeHealth_NODE_HEALTH_DEAD
			}
			node.Record.Draining = strings.Contains(test.deadNodes, strings.ToUpper(name))
		}
		nodes[5].Record.Labels = map[string]string{"os": "macos"}
		sessions := &pb.NodeSessionList{}
		for _, name := range test.peerNodes {
			sessions.Nodes = append(sessions.Nodes, ids.Node(name))
		}
		successors := listSuccessors(record, nodes, func() map[string]*pb.NodeSessionList {
			return map[string]*pb.NodeSessionList{"peer": sessions}
		})
		require.Equal(t, test.isExpected, len(successors) > 0, "%+v", test)
	}
}
