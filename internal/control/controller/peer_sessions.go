package controller

import (
	"context"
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
		if len(isSilent) > 0 {
			for _, sessions := range c.fetchPeerSessions(ctx) {
				for _, name := range sessions.Nodes {
					if isSilent[name] {
						hasPeerSession[name] = true
					}
				}
			}
		}
		c.registry.SetPeerSessions(hasPeerSession)
	}
}

// ListPoolNodes implements coordinator.Pool.
func (c *controller) ListPoolNodes() []*pb.NodeStatus { return c.registry.ListPoolNodes() }

// artifactPool is the artifact.Pool of a controller, which has the health states that its nodes see.
type artifactPool struct{ *controller }

func (p artifactPool) ListNodes() []*pb.NodeStatus { return p.registry.ListPoolNodes() }
