package controller

import (
	"context"
	"slices"
	"sync"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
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

// listSuccessors returns the peers that reach more than twice as many of the pool's nodes. If the build may be unable
// to proceed without its dead nodes, it adds the peers that lack at most half as many. It also adds the peers that have enough nodes in
// service for the build, while this controller has mostly draining ones. A successor always reaches more nodes, so no build moves back.
func listSuccessors(record *pb.BuildRecord, nodes []*pb.NodeStatus, getPeerSessions func() map[string]*pb.NodeSessionList) (successors []string) {
	isNeeded := findIrreplaceableNodes(nodes)
	lacksLabel := len(isNeeded) > 0
	for _, shard := range record.Shards {
		if shard.Active != nil {
			for _, peer := range append([]*pb.Peer{shard.Active.Owner}, shard.Active.Backups...) {
				isNeeded[peer.GetName()] = true
			}
		}
	}
	aliveCount := countNodes(nodes, isAlive)
	deadCount := countNodes(nodes, func(node *pb.NodeStatus) bool { return isDead(node) && isNeeded[node.Record.Peer.Name] })
	// A shard does not survive the loss of both its owner and a backup.
	mayBeBlocked := lacksLabel || deadCount >= 2
	// This controller does not know whether the nodes that it takes for dead are impaired.
	servingNames, servingCount := map[ids.Node]bool{}, 0
	for _, node := range nodes {
		if isServing := membership.IsInService(node); isServing || isDead(node) && !node.Record.Draining {
			servingNames[node.Record.Peer.Name] = true
			if isServing {
				servingCount++
			}
		}
	}
	// An event log needs an owner and a backup.
	requiredCount := 2*servingCount + 1
	if servingCount < 2 {
		requiredCount = 2
	}
	if 2*aliveCount >= len(nodes) && !mayBeBlocked && len(servingNames) < requiredCount {
		return nil
	}
	for name, sessions := range getPeerSessions() {
		reached := slices.DeleteFunc(slices.Clone(sessions.Nodes), func(node ids.Node) bool { return !isNeeded[node] })
		serving := slices.DeleteFunc(slices.Clone(sessions.Nodes), func(node ids.Node) bool { return !servingNames[node] })
		isBetter := len(sessions.Nodes) > 2*aliveCount || mayBeBlocked && 2*(len(isNeeded)-len(reached)) <= deadCount || len(serving) >= requiredCount
		if isBetter && len(sessions.Nodes) > aliveCount {
			successors = append(successors, name)
		}
	}
	return successors
}

func isDead(node *pb.NodeStatus) bool { return node.Health == pb.NodeHealth_NODE_HEALTH_DEAD }

// findIrreplaceableNodes returns the names of the dead nodes with a label that only dead and draining nodes have.
func findIrreplaceableNodes(nodes []*pb.NodeStatus) map[ids.Node]bool {
	names := map[ids.Node]bool{}
	for _, node := range nodes {
		if !isDead(node) {
			continue
		}
		for key, value := range node.Record.Labels {
			if !slices.ContainsFunc(nodes, func(other *pb.NodeStatus) bool {
				return !isDead(other) && !other.Record.Draining && other.Record.Labels[key] == value
			}) {
				names[node.Record.Peer.Name] = true
			}
		}
	}
	return names
}
