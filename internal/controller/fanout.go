package controller

import (
	"cmp"
	"context"

	"allstop/internal/fanout"
	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/transport"
)

// The values of Config.FanOut.
const (
	// FanOutFlat makes a coordinator send every directive itself.
	FanOutFlat = "flat"
	// FanOutTree divides the packets of a large build's stop between all controllers, at the cost of two
	// more hops. It gains where the network interface of the coordinator's machine limits the stop, and
	// loses on one host or between distant controllers. See journal/fan-out.md.
	FanOutTree = "tree"
)

func (c *controller) newTree() *fanout.Tree {
	return fanout.NewTree(fanout.TreeConfig{
		MinNodeCount: cmp.Or(c.config.TreeMinNodeCount, fanout.DefaultMinNodeCount),
		Dialer:       c.dialer,
		ListPeers:    c.listRelayTargets,
		HandleAnswer: c.handleRelayedFrame,
	})
}

func (c *controller) runTree(ctx context.Context) {
	if c.config.FanOut == FanOutTree {
		c.tree.MaintainLinks(ctx)
	}
}

func (c *controller) listRelayTargets() []transport.Target {
	status, _ := c.raft.GetStatus()
	var targets []transport.Target
	for _, member := range c.listReadyPeers(status) {
		targets = append(targets, transport.Target{Address: member.Address, Role: identity.RoleController, Name: member.Name})
	}
	return targets
}

// handleRelayedFrame drops frames until the coordinators know the incarnation of the node's session.
func (c *controller) handleRelayedFrame(node string, frame *pb.NodeFrame) {
	if c.registry.IsSessionStarted(node) {
		c.coordinators.handleRelayedFrame(node, frame)
	}
}

// handleNodeFrame passes frame to a coordinator, either here or on the controller that it names.
func (c *controller) handleNodeFrame(node string, frame *pb.NodeFrame) {
	if frame.GetRelayTarget() != "" {
		c.relay.ForwardAnswer(node, frame)
	} else {
		c.coordinators.handleFrame(node, frame)
	}
}
