package controller

import (
	"context"
	"slices"

	"allstop/internal/pb"
)

// describeNodes returns the registered nodes for a user. A node that is silent towards this controller
// is alive if another controller has a session with it: the fault is then in the path between the two.
func (c *controller) describeNodes(ctx context.Context) []*pb.NodeStatus {
	nodes := c.ListNodes()
	if countNodes(nodes, isAlive) == len(nodes) {
		return nodes
	}
	hasSession := map[string]bool{}
	for _, sessions := range c.fetchPeerSessions(ctx) {
		for _, name := range sessions.Nodes {
			hasSession[name] = true
		}
	}
	nodes = slices.Clone(nodes)
	for index, node := range nodes {
		if !isAlive(node) && hasSession[node.Record.Peer.Name] {
			nodes[index] = &pb.NodeStatus{Record: node.Record, Health: pb.NodeHealth_NODE_HEALTH_ALIVE}
		}
	}
	return nodes
}

// fetchPeerSessions returns the node sessions of the other controllers that answer in time, by controller name.
func (c *controller) fetchPeerSessions(ctx context.Context) map[string]*pb.NodeSessionList {
	return callPeers(ctx, c, func(ctx context.Context, _ string, client pb.ControllerServiceClient) (*pb.NodeSessionList, error) {
		return client.ListNodeSessions(ctx, &pb.Empty{})
	})
}

func isAlive(node *pb.NodeStatus) bool { return node.Health == pb.NodeHealth_NODE_HEALTH_ALIVE }

func countNodes(nodes []*pb.NodeStatus, matches func(*pb.NodeStatus) bool) int {
	count := 0
	for _, node := range nodes {
		if matches(node) {
			count++
		}
	}
	return count
}
