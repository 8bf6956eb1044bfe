package controller

import (
	"context"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// describeNodes returns the registered nodes for a user. A node that is silent towards this controller is
// alive if another controller has a session with it, since the fault is then in the network between the
// two. If no controller has a session, the other controllers' health states apply while this one has no
// evidence of its own, as after it has started or regained its quorum. A node that all others have declared
// dead is dead, even before this controller's timeout.
func (c *controller) describeNodes(ctx context.Context) []*pb.NodeStatus {
	nodes := c.ListNodes()
	if countNodes(nodes, isConnected) == len(nodes) {
		return nodes
	}
	return mergeHealthStates(nodes, c.fetchPeerSessions(ctx))
}

func mergeHealthStates(nodes []*pb.NodeStatus, peerSessions map[string]*pb.NodeSessionList) []*pb.NodeStatus {
	hasSession, healthStates, deadCounts := map[ids.Node]bool{}, map[ids.Node]pb.NodeHealth{}, map[ids.Node]int{}
	for _, sessions := range peerSessions {
		for _, name := range sessions.Nodes {
			hasSession[name] = true
		}
		for name, health := range sessions.HealthStates {
			healthStates[ids.Node(name)] = max(healthStates[ids.Node(name)], health)
			if health == pb.NodeHealth_NODE_HEALTH_DEAD {
				deadCounts[ids.Node(name)]++
			}
		}
	}
	nodes = slices.Clone(nodes)
	for index, node := range nodes {
		name := node.Record.Peer.Name
		if health, hasHealth := healthStates[name]; !isAlive(node) && hasSession[name] {
			nodes[index] = &pb.NodeStatus{Record: node.Record, Health: pb.NodeHealth_NODE_HEALTH_ALIVE}
		} else if hasHealth && !isConnected(node) && !hasSession[name] && (isAlive(node) || deadCounts[name] == len(peerSessions)) {
			nodes[index] = &pb.NodeStatus{Record: node.Record, Health: health}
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

func isConnected(node *pb.NodeStatus) bool { return isAlive(node) && node.Load != nil }

func countNodes(nodes []*pb.NodeStatus, matches func(*pb.NodeStatus) bool) int {
	count := 0
	for _, node := range nodes {
		if matches(node) {
			count++
		}
	}
	return count
}
