package epoch

import (
	"cmp"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

// The previous owner of a shard that was handed over has frozen it, and the successor starts from that same state, only after a
// directive that follows the handover. A report of the previous owner therefore stays true, and a published revision keeps it
// until the successor has reported.

// continues reports whether only handovers lie between earlier and the shard's present ownership.
func (e shardEntry) continues(earlier shardOwnership) bool {
	return e.shardOwnership != earlier && earlier.firstGeneration >= e.firstUnbrokenGeneration
}

// isHandedOver reports whether the present ownership began with a handover.
func (e shardEntry) isHandedOver() bool { return e.firstUnbrokenGeneration < e.firstGeneration }

// GetSequence returns pb.Assignment.directive_sequence for the nodes that the next SetTopology gives a shard.
func (c *Coordinator) GetSequence() uint64 {
	if c.phase == PhaseRunning && !c.started {
		return 0
	}
	// The first directive of a later term is a probe, which starts no shard.
	return max(c.sequence, 1)
}

// followHandovers lets a step go on on the successor of its shard, unless it is in a command that has ended.
// It adds the member that had the step to directed.
func (c *Coordinator) followHandovers(shards []ids.Shard, directed []*member) []*member {
	for _, id := range shards {
		switch s := c.step; {
		case s == nil || s.shard != id || !c.shards[id].continues(s.ownership):
		case s.runner.name == ids.ClientNode:
			s.ownership = c.shards[id].shardOwnership
		case s.request.Native == nil:
			directed = addMember(directed, c.membersByName[s.runner.name])
			s.ownership, s.runner = c.shards[id].shardOwnership, c.shards[id].owner
		}
	}
	return directed
}

// lacksHandedOverShard reports whether the member's report precedes the start of a shard that was handed over to it.
func (c *Coordinator) lacksHandedOverShard(m *member) bool {
	return slices.ContainsFunc(m.recoveredShards, func(id ids.Shard) bool {
		return c.shards[id].isHandedOver() && c.findShardReport(id, m.report) == nil
	})
}

// findSuccessor returns the member to which the shard has been handed over since the published revision, if that is in contact.
func (c *Coordinator) findSuccessor(id ids.Shard) *member {
	if m := c.findOwner(id); m != nil && m.isAlive() && c.shards[id].continues(c.stop.revision.ownerships[id]) {
		return m
	}
	return nil
}

// awaitsSuccessor reports whether the published revision shows the shard as stopped, and will do so again with the successor's report.
// It will not if it shows the successor as late, because only a refresh admits such a node.
func (c *Coordinator) awaitsSuccessor(id ids.Shard) bool {
	r, m := c.stop.revision, c.findSuccessor(id)
	if m == nil || r.Shards[id].State != stateStopped {
		return false
	}
	index := r.findNode(m.nodeIncarnation)
	return index < 0 || r.nodes[index].state == stateStopped
}

// getMovedState returns the state of a shard of the published revision whose ownership has changed since.
func (c *Coordinator) getMovedState(id ids.Shard) pb.ThreadState {
	switch shown := c.stop.revision.Shards[id].State; {
	case c.awaitsSuccessor(id):
		return shown
	case c.findSuccessor(id) != nil:
		return max(shown, stateUnconfirmed)
	}
	return stateLost
}

// hasHandedOverAll reports whether a node of the published revision has shards there, all of which await their successors.
func (c *Coordinator) hasHandedOverAll(nodeIndex uint32) (hasShard bool) {
	for id, shard := range c.stop.revision.Shards {
		if shard.Node != nodeIndex {
			continue
		}
		if hasShard = true; !c.awaitsSuccessor(ids.Shard(id)) {
			return false
		}
	}
	return hasShard
}

// IsHandingOver reports whether the published revision shows threads on a node that has handed them over, and cannot answer for them.
func (c *Coordinator) IsHandingOver() bool { return len(c.ListPreviousOwners()) > 0 }

// ListPreviousOwners returns the node of each shard for which IsHandingOver is true.
func (c *Coordinator) ListPreviousOwners() (names []ids.Node) {
	if c.phase != PhaseStopped {
		return nil
	}
	for id, ownership := range c.stop.revision.ownerships {
		if ownership != c.shards[id].shardOwnership && c.awaitsSuccessor(ids.Shard(id)) {
			names = append(names, ownership.owner.name)
		}
	}
	return names
}

func (r *revision) findNode(node nodeIncarnation) int {
	return slices.IndexFunc(r.nodes, func(other revisionNode) bool { return other.nodeIncarnation == node })
}

// admitSuccessor publishes a revision in which the shards that were handed over to m, and that it has reported as stopped, are on m.
func (c *Coordinator) admitSuccessor(m *member) {
	if c.phase != PhaseStopped || !slices.ContainsFunc(m.recoveredShards, func(id ids.Shard) bool { return c.shards[id].isHandedOver() }) {
		return
	}
	previous := c.stop.revision.ListThreads()
	r := &revision{ownerships: slices.Clone(c.stop.revision.ownerships), nodes: slices.Clone(c.stop.revision.nodes)}
	shards, index := slices.Clone(previous.Shards), r.findNode(m.nodeIncarnation)
	if index < 0 {
		index, r.nodes = len(r.nodes), append(r.nodes, revisionNode{})
	}
	r.nodes[index] = revisionNode{m.nodeIncarnation, m.labels, stateStopped, m.report}
	var admitted []ids.Shard
	for _, id := range m.recoveredShards {
		if int(id) < len(shards) && c.awaitsSuccessor(id) && c.findShardReport(id, m.report).IsStopped() {
			admitted, r.ownerships[id], shards[id] = append(admitted, id), c.shards[id].shardOwnership, c.describeShard(id, uint32(index), r.nodes[index])
			shards[id].HasRetainedMessages = r.nodes[index].hasRetainedMessages(id, shards[id])
		}
	}
	if len(admitted) == 0 {
		return
	}
	r.removeUnusedNodes(shards)
	c.mergeReports(r, shards, previous.Snapshot.Hits)
	r.keepHitCursors(c.stop.revision)
	c.numberRevision(r)
	// Even a shard without threads changes the snapshot's list of nodes.
	c.stop.revision, c.stop.lateNoticeSent = r, false
	c.emitStopped(r.Snapshot)
	for _, id := range admitted {
		c.announceHandover(previous.Shards[id].Report, previous.Snapshot.Nodes[previous.Shards[id].Node].Name, m.name)
	}
}

// removeUnusedNodes leaves r.nodes as mergeMembers would list them, so that a new coordinator recognizes the revision. It renumbers the nodes of shards.
func (r *revision) removeUnusedNodes(shards []snapshot.Shard) {
	all, isUsed := r.nodes, map[nodeIncarnation]bool{}
	for _, shard := range shards {
		isUsed[all[shard.Node].nodeIncarnation] = true
	}
	r.nodes = slices.DeleteFunc(slices.Clone(all), func(node revisionNode) bool { return !isUsed[node.nodeIncarnation] && node.name != ids.ClientNode })
	slices.SortStableFunc(r.nodes, func(a, b revisionNode) int { return cmp.Compare(a.name, b.name) })
	indexes := make(map[nodeIncarnation]uint32, len(r.nodes))
	for index, node := range r.nodes {
		indexes[node.nodeIncarnation] = uint32(index)
	}
	for id := range shards {
		shards[id].Node = indexes[all[shards[id].Node].nodeIncarnation]
	}
}

// announceHandover tells the sessions of the commands that the handover of a shard has ended. report may be nil.
func (c *Coordinator) announceHandover(report *snapshot.ShardReport, from, to ids.Node) {
	if report == nil {
		return
	}
	for _, thread := range report.Threads {
		if thread.Activity == pb.Activity_ACTIVITY_COMMAND && !thread.WaitsForSlot && !thread.IsOnClient {
			c.emitNotice("Thread %d (%s) has moved from %s to %s. Its frozen command starts again after the resume.", thread.Info.Id, thread.Info.Name, from, to)
		}
	}
}
