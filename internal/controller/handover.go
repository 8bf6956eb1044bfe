package controller

import (
	"context"
	"slices"
	"sync"

	"allstop/internal/pb"
)

// planHandovers gives this controller's builds to those that reach many more of the nodes. A controller that is
// cut off from nodes, but not from its peers, would otherwise hold its builds for ever, or fail them.
func (c *controller) planHandovers(ctx context.Context) (commands []*pb.PoolCommand) {
	nodes := c.ListNodes()
	getPeerSessions := sync.OnceValue(func() map[string]*pb.NodeSessionList { return c.fetchPeerSessions(ctx) })
	for _, record := range c.state.ListUnendedBuilds() {
		if record.Coordinator != c.name {
			continue
		}
		if successors := listSuccessors(record, nodes, getPeerSessions); len(successors) > 0 {
			commands = append(commands, buildAssignment(record, successors))
		}
	}
	return commands
}

// listSuccessors returns the peers that reach more than twice as many of the pool's nodes. If two or more of the build's nodes
// are dead, which a shard may not survive, it adds those that lack at most half as many. Both margins keep a build from moving back.
func listSuccessors(record *pb.BuildRecord, nodes []*pb.NodeStatus, getPeerSessions func() map[string]*pb.NodeSessionList) (successors []string) {
	isUsed := map[string]bool{}
	for _, shard := range record.Shards {
		if shard.Active != nil {
			for _, peer := range append([]*pb.Peer{shard.Active.Owner}, shard.Active.Backups...) {
				isUsed[peer.GetName()] = true
			}
		}
	}
	aliveCount := countNodes(nodes, isAlive)
	deadCount := countNodes(nodes, func(node *pb.NodeStatus) bool {
		return node.Health == pb.NodeHealth_NODE_HEALTH_DEAD && isUsed[node.Record.Peer.Name]
	})
	if 2*aliveCount >= len(nodes) && deadCount < 2 {
		return nil
	}
	for name, sessions := range getPeerSessions() {
		reached := slices.DeleteFunc(slices.Clone(sessions.Nodes), func(node string) bool { return !isUsed[node] })
		if len(sessions.Nodes) > 2*aliveCount || deadCount >= 2 && 2*(len(isUsed)-len(reached)) <= deadCount {
			successors = append(successors, name)
		}
	}
	return successors
}
