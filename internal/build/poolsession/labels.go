package poolsession

import (
	"context"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

// HasNodeWithLabels reports whether a registered node has all labels.
func (s *Session) HasNodeWithLabels(ctx context.Context, labels map[string]string) (bool, error) {
	nodes, err := s.pool.ListNodes(s.extendOutageTimeout(ctx))
	return slices.ContainsFunc(nodes, func(node *pb.NodeStatus) bool { return shard.MatchNode(node.Record, labels) }), err
}
