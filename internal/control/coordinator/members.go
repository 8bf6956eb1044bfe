package coordinator

import (
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/eventloop"
)

// member is a node that owns a shard of the build, or is to take one over.
type member struct {
	// eventSequence is that of the last events applied.
	eventSequence uint64
	// directiveSequence is as in pb.Assignment.
	directiveSequence uint64
	// heldReport waits for the log lines and logpoint outputs that precede it.
	heldReport *receivedReport
	// stopDirective is the last directive for which an epoch awaited the node's report; nil before the first.
	stopDirective *sentDirective
	// ended is set once the node has confirmed that the build's commands are dead.
	ended bool
	// survivors describes the processes that the node could not kill.
	survivors []string
	// cut is the node's part of the failure cut; nil until it has answered.
	cut *pb.StoredPart
	// partialCut is as in pb.NodeFrame. It is used if cut does not arrive in time.
	partialCut *pb.StoredPart
}

// HandleSessionStart brings node up to date. It is called before any frame of a new node session.
func (c *Coordinator) HandleSessionStart(node ids.Node) {
	c.loop.PostNodeEvent(node, eventloop.Control, func() { c.resendState(node) })
}

func (c *Coordinator) resendState(node ids.Node) {
	c.repeatLastLinesRequests(node)
	c.resetThreadListRequests(node)
	delete(c.fencedNodes, node)
	switch m := c.members[node]; {
	case c.end != nil:
	case m != nil:
		// The sequences of a restarted node are lower if its wall clock was set back.
		m.eventSequence, m.heldReport = 0, nil
		c.requestMissingCutPart(node, m)
		c.sendFrame(newAssignmentEncoder(c.shards).newFrame(node, c.record, m.directiveSequence), node)
		c.refreshTopology(c.pool.ListNodes())
		c.debug.HandleSessionStart(node, time.Now())
	case len(c.shards) > 0:
		c.revokeShards(node)
	}
}

// revokeShards stops a node that was fenced while it was out of contact from running its old shards.
func (c *Coordinator) revokeShards(node ids.Node) {
	c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_Assignment{Assignment: &pb.Assignment{RevokeShards: true}}}, node)
}

func (c *Coordinator) revokeShardsOfOtherNodes() {
	for _, status := range c.pool.ListNodes() {
		if name := status.Record.Peer.Name; c.members[name] == nil {
			c.revokeShards(name)
			if (status.IsAbsent || status.Health != pb.NodeHealth_NODE_HEALTH_ALIVE) && slices.Contains(c.record.FencedOwners, string(name)) {
				c.fencedNodes[name] = true
			}
		}
	}
}

// publishShards adopts a shard table that Raft holds, and notifies the nodes and the debug server.
func (c *Coordinator) publishShards(shards []*pb.Shard) {
	c.discardRetiredThreads(shards)
	var changed []*pb.Shard
	owners, formerOwners := map[ids.Node]bool{}, map[ids.Node]bool{}
	// Other nodes only route envelopes to a shard, so a change of its backups or its activation is sent only to its owners.
	hasNewRoute, changedOwners, newOwners := false, map[ids.Node]bool{}, map[ids.Node]bool{}
	for index, record := range shards {
		if index >= len(c.shards) || c.shards[index] != record {
			var previous *pb.Shard
			if index < len(c.shards) {
				previous = c.shards[index]
			}
			changed = append(changed, record)
			for _, name := range append(listShardNodes(previous), listShardNodes(record)...) {
				changedOwners[name] = true
			}
			if owner := record.Current.GetOwner(); previous == nil || !previous.Current.GetOwner().EqualVT(owner) {
				hasNewRoute, newOwners[owner.GetName()] = true, true
			}
			// Only the activation of a log makes the owner send its passive state again.
			if previous == nil || previous.Current != record.Current || previous.Active != record.Active {
				c.termination.updateShard(record)
			}
		}
		if index < len(c.shards) {
			if previous := c.shards[index].Current.GetOwner(); previous != nil && record.Current.GetFollowsCrash() && previous.EqualVT(record.Active.GetOwner()) && !previous.EqualVT(record.Current.Owner) {
				c.trace.AddNodeLoss(previous.Name)
			}
			if previous := c.shards[index].Active.GetOwner(); previous != nil && !previous.EqualVT(record.Active.GetOwner()) {
				formerOwners[previous.Name] = true
			}
		}
		for _, name := range listShardNodes(record) {
			owners[name] = true
		}
	}
	c.termination.retireShards(findMainShard(shards))
	c.shards, c.nodes = shards, newNodeIndex(c.pool.ListNodes())
	changes, table := newAssignmentEncoder(changed), newAssignmentEncoder(shards)
	// updateTopology sends each of newOwners a later directive.
	sendAssignment := func(encoder *assignmentEncoder, name ids.Node, m *member, build *pb.BuildRecord) {
		if newOwners[name] {
			m.directiveSequence = c.debug.GetSequence()
		}
		c.sendFrame(encoder.newFrame(name, build, m.directiveSequence), name)
	}
	for name := range formerOwners {
		if c.members[name] == nil && !owners[name] {
			// The node has left the build, but keeps the state of its shards until they are active elsewhere.
			c.sendFrame(changes.newFrame(name, nil, 0), name)
		}
	}
	for name, m := range c.members {
		if hasNewRoute || changedOwners[name] || formerOwners[name] {
			sendAssignment(changes, name, m, nil)
		}
		if !owners[name] {
			delete(c.members, name)
			if c.nodes.byName[name].GetHealth() != pb.NodeHealth_NODE_HEALTH_ALIVE {
				c.fencedNodes[name] = true
			}
		}
	}
	for name := range owners {
		if c.members[name] == nil {
			c.members[name] = &member{}
			sendAssignment(table, name, c.members[name], c.record)
		}
	}
	c.slots.setShards(shards)
	c.slots.applyHeartbeats(c.nodes)
	c.updateTopology()
	// The lines of a shard that has left a node no longer hold its report.
	for name, m := range c.members {
		c.releaseReport(name, m)
	}
}

// refreshTopology gives the debug server the health states in nodes, unless it has them.
func (c *Coordinator) refreshTopology(nodes []*pb.NodeStatus) {
	if !slices.EqualFunc(c.nodes.all, nodes, func(left, right *pb.NodeStatus) bool {
		return left.Health == right.Health && left.Record.Peer.EqualVT(right.Record.Peer)
	}) {
		c.nodes = newNodeIndex(nodes)
		c.updateTopology()
	}
}
