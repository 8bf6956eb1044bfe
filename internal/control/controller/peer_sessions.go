package controller

import (
	"context"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

// peerSessionInterval lets several polls fall between a node's becoming unreachable and its death.
const peerSessionInterval = 500 * time.Millisecond

// monitorPeerSessions asks the other controllers about each node that is silent towards this one, until ctx ends.
// One broken link must not make the nodes that follow this controller's view place replicas as if a node were dead.
func (c *controller) monitorPeerSessions(ctx context.Context) {
	for wakeup.SleepFor(ctx, peerSessionInterval) {
		isSilent, hasPeerSession := map[ids.Node]bool{}, map[ids.Node]bool{}
		for _, node := range c.ListNodes() {
			if !isAlive(node) {
				isSilent[node.Record.Peer.Name] = true
			}
		}
		var peerSessions *map[string]*pb.NodeSessionList
		if len(isSilent) > 0 {
			answers := c.fetchPeerSessions(ctx)
			for _, sessions := range answers {
				for _, name := range sessions.Nodes {
					if isSilent[name] {
						hasPeerSession[name], peerSessions = true, &answers
					}
				}
			}
		}
		c.peerSessions.Store(peerSessions)
		c.registry.SetPeerSessions(hasPeerSession)
	}
}

// HasBetterController implements coordinator.Pool. It predicts the decision of planHandovers.
func (c *controller) HasBetterController(build ids.Build, nodes []*pb.NodeStatus) bool {
	peerSessions := c.peerSessions.Load()
	if peerSessions == nil {
		return false
	}
	record, err := c.state.FindBuild(build)
	return err == nil && len(listSuccessors(record, markSilentAsDead(nodes), func() map[string]*pb.NodeSessionList { return *peerSessions })) > 0
}

func markSilentAsDead(nodes []*pb.NodeStatus) []*pb.NodeStatus {
	nodes = slices.Clone(nodes)
	for index, node := range nodes {
		if !isAlive(node) {
			nodes[index] = &pb.NodeStatus{Record: node.Record, Health: pb.NodeHealth_NODE_HEALTH_DEAD}
		}
	}
	return nodes
}

// artifactPool is the artifact.Pool of a controller, which has the health states that its nodes see.
type artifactPool struct{ *controller }

func (p artifactPool) ListNodes() []*pb.NodeStatus { return p.registry.ListPoolNodes() }
