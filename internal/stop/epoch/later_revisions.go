package epoch

import (
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

// Apart from a handover, a published stop changes in two ways. A user's refresh admits the reports that arrived late, and a node's failure marks its
// threads as unreachable or lost. Such a revision has the nodes and shards of the one before, in the same order,
// unless a refresh follows shards that have been recovered or added during the stop.

// RefreshStop publishes a revision that admits the late reports, if there is a stop and that shows anything new.
func (c *Coordinator) RefreshStop() {
	if c.phase != PhaseStopped {
		return
	}
	previous := c.stop.revision
	if r := c.buildRelocatedRevision(); r != nil {
		c.publishRevision(r)
		return
	}
	nodes := slices.Clone(previous.nodes)
	for index, node := range previous.nodes {
		if m := c.membersByName[node.name]; m != nil && previous.isImprovedBy(&node, m) {
			nodes[index].state, nodes[index].report = stateStopped, m.report
		}
	}
	for {
		r := c.buildNextRevision(nodes)
		if !rejectViolators(r, previous, nodes) {
			c.publishRevision(r)
			return
		}
	}
}

// announceRecovery tells the sessions once all lost shards have been recovered, and every member has reported its threads as stopped.
func (c *Coordinator) announceRecovery() {
	isPending := func(m *member) bool {
		return m.report == nil || m.report.UnconfirmedCount > 0 || c.lacksRecoveredShard(m)
	}
	if c.phase != PhaseStopped || c.stop.revision.Snapshot.Complete || c.stop.lateNoticeSent || slices.ContainsFunc(c.members, isPending) {
		return
	}
	hasLostShard := false
	for id, shard := range c.stop.revision.Shards {
		if shard.State == stateLost && !shard.IsUnplaced {
			if hasLostShard = true; c.findOwner(ids.Shard(id)) == nil {
				return
			}
		}
	}
	if hasLostShard {
		c.stop.lateNoticeSent = true
		c.emitNotice("The lost threads have been recovered. Use refresh to see them.")
	}
}

// buildRelocatedRevision merges the present reports of the present owners, if the shard table has changed since a partial
// revision. It returns nil if it has not, or unless those reports form a complete cut.
func (c *Coordinator) buildRelocatedRevision() *revision {
	previous := c.stop.revision.ListThreads()
	isRelocated := func(shard ids.Shard) bool { return c.stop.revision.ownerships[shard] != c.shards[shard].shardOwnership }
	hasChanged := len(c.shards) > len(previous.Shards)
	for shard := range previous.Shards {
		hasChanged = hasChanged || isRelocated(ids.Shard(shard))
	}
	if previous.Snapshot.Complete || !hasChanged {
		return nil
	}
	r := c.mergeMembers(previous.Snapshot.Hits)
	if !r.Snapshot.Complete || len(r.Violations) > 0 {
		return nil
	}
	r.keepHitCursors(c.stop.revision)
	c.numberRevision(r)
	return r
}

// keepHitCursors adds the cursors of previous for the nodes that r no longer has.
func (r *revision) keepHitCursors(previous *revision) {
	for _, cursor := range previous.hitCursors {
		if r.findCursor(nodeIncarnation{cursor.Node, cursor.Incarnation}) == 0 {
			r.hitCursors = append(r.hitCursors, cursor)
		}
	}
}

// rejectViolators takes the newly admitted reports that break the cut out of nodes, and reports whether there were any.
func rejectViolators(r, previous *revision, nodes []revisionNode) (rejected bool) {
	for _, violation := range r.Violations {
		for _, shard := range []ids.Shard{violation.FromShard, violation.ToShard} {
			index := r.Shards[shard].Node
			if old := previous.nodes[index]; nodes[index].report != old.report || nodes[index].state != old.state {
				nodes[index], rejected = old, true
			}
		}
	}
	return rejected
}

// isImprovedBy reports whether a refresh should show the member's report for node.
func (r *revision) isImprovedBy(node *revisionNode, m *member) bool {
	return m.nodeIncarnation == node.nodeIncarnation && m.report != nil &&
		(node.state != stateStopped || m.report.UnconfirmedCount < node.report.UnconfirmedCount || r.addsRecoveredShard(node, m.report)) && !r.usesAddedShard(m.report)
}

// addsRecoveredShard reports whether a later report of node has a shard that node was still restoring when r was merged.
func (r *revision) addsRecoveredShard(node *revisionNode, report *snapshot.Report) bool {
	return report != node.report && slices.ContainsFunc(report.Shards, func(shard *pb.ShardReport) bool {
		if int(shard.Shard) >= len(r.Shards) {
			return false
		}
		shown := r.Shards[shard.Shard]
		return shown.State != stateStopped && shown.Report == nil && r.nodes[shown.Node].nodeIncarnation == node.nodeIncarnation
	})
}

// usesAddedShard reports whether a late node runs a thread, or may have spawned one, in a shard that was added after the
// first revision. Only buildRelocatedRevision adds shards, so any other revision with that report would omit the thread, and consume its hit unseen.
func (r *revision) usesAddedShard(report *snapshot.Report) bool {
	return slices.ContainsFunc(report.Shards, func(shard *pb.ShardReport) bool {
		return int(shard.Shard) >= len(r.Shards) && len(shard.Threads) > 0 ||
			slices.ContainsFunc(shard.Sent[min(len(r.Shards), len(shard.Sent)):], func(count uint64) bool { return count > 0 })
	})
}

func (c *Coordinator) announceLateReport(m *member, now time.Time) {
	if c.phase != PhaseStopped || c.stop.lateNoticeSent {
		return
	}
	r := c.stop.revision
	for shard, ownership := range r.ownerships {
		if ownership == c.shards[shard].shardOwnership && r.isImprovedBy(&r.nodes[r.Shards[shard].Node], m) {
			c.stop.lateNoticeSent = true
			c.emitNotice("Node %s has confirmed the stop late, after %d ms, of which %d ms passed on the node. Use refresh to see its threads.",
				m.name, now.Sub(c.stop.openTime).Milliseconds(), time.Duration(m.report.TotalNs).Milliseconds())
			return
		}
	}
}

// reviseSilentShards publishes a revision if a node has fallen silent or lost a shard, or if the threads of such a shard have become known.
func (c *Coordinator) reviseSilentShards() {
	if c.phase != PhaseStopped {
		return
	}
	previous := c.stop.revision
	nodes, changed := slices.Clone(previous.nodes), false
	for index, node := range nodes {
		state := stateLost
		if m := c.membersByName[node.name]; m != nil && m.nodeIncarnation == node.nodeIncarnation {
			state = m.getSilentState()
		}
		if state != stateUnconfirmed && state > node.state && !c.hasHandedOverAll(uint32(index)) {
			nodes[index].state, changed = state, true
		}
	}
	for shard, ownership := range previous.ownerships {
		changed = changed || ownership != c.shards[shard].shardOwnership && previous.Shards[shard].State != c.getMovedState(ids.Shard(shard)) ||
			c.isNewlyListed(ids.Shard(shard), previous.Shards[shard])
	}
	if changed {
		c.publishRevision(c.buildNextRevision(nodes))
	}
}

// buildNextRevision merges the published revision again, with nodes in place of its own. Shards that have moved are lost, unless they were handed over.
func (c *Coordinator) buildNextRevision(nodes []revisionNode) *revision {
	previous := c.stop.revision
	r := &revision{ownerships: previous.ownerships, nodes: nodes}
	shards := slices.Clone(previous.Shards)
	hasNewReport := !slices.EqualFunc(nodes, previous.nodes, func(a, b revisionNode) bool { return a.report == b.report })
	for id, old := range previous.Shards {
		switch node := nodes[old.Node]; {
		case r.ownerships[id] != c.shards[id].shardOwnership:
			shards[id].State = c.getMovedState(ids.Shard(id))
		case node.report == previous.nodes[old.Node].report:
			shards[id].State = max(old.State, node.state)
		default:
			shards[id] = c.describeShard(ids.Shard(id), old.Node, node)
		}
		shards[id].HasRetainedMessages = nodes[old.Node].hasRetainedMessages(ids.Shard(id), shards[id])
		// A late node may have spawned on the shard since the last listing.
		if hasNewReport || c.isNewlyListed(ids.Shard(id), shards[id]) {
			c.listKnownThreads(ids.Shard(id), &shards[id])
		}
	}
	c.mergeReports(r, shards, previous.ListThreads().Snapshot.Hits)
	r.keepHitCursors(previous)
	c.numberRevision(r)
	return r
}

// numberRevision makes r the successor of the published revision.
func (c *Coordinator) numberRevision(r *revision) {
	last, next := c.stop.revision.Snapshot, r.ListThreads().Snapshot
	next.Epoch, next.Revision, next.PausedBy = last.Epoch, last.Revision+1, last.PausedBy
	next.ClockNs, next.Timing, next.StepCancelled = last.ClockNs, last.Timing, last.StepCancelled
}

// isNewlyListed reports whether the thread table has learned threads of an unreachable or lost shard that the published revision
// lacks, or the first list of any shard that has not reported. The event of a spawn can arrive after the report of the parent's node, or only with the recovery of the shard.
func (c *Coordinator) isNewlyListed(id ids.Shard, shard snapshot.Shard) bool {
	if shard.State == stateStopped || shard.Report != nil {
		return false
	}
	if shard.IsUnlisted && !c.LacksThreadList(id) {
		return true
	}
	return (shard.IsUnlisted || shard.State > stateUnconfirmed) && slices.ContainsFunc(c.config.Threads.ListShardThreads(id), func(info *pb.ThreadInfo) bool {
		return c.stop.revision.FindThread(ids.Thread(info.Id)) == nil
	})
}

// publishRevision replaces the published revision. It keeps the old snapshot, and so its number, if users would see no change.
func (c *Coordinator) publishRevision(r *revision) {
	previous := c.stop.revision
	c.stop.revision, c.stop.lateNoticeSent = r, false
	if needsNewRevision(r.Snapshot, previous.Snapshot) || r.CountUnavailableMessages() != previous.CountUnavailableMessages() {
		c.emitStopped(r.Snapshot)
	} else {
		r.Snapshot = previous.Snapshot
	}
}

// needsNewRevision reports whether next changes a thread or a hit of previous, or completes the stop.
// A complete stop stays complete if a node fails whose report has proved that it has no thread.
func needsNewRevision(next, previous *pb.Snapshot) bool {
	return next.Complete && !previous.Complete || !slices.EqualFunc(next.Threads, previous.Threads, (*pb.SnapshotThread).EqualVT) ||
		!slices.Equal(next.UnlistedNodes, previous.UnlistedNodes) || !slices.EqualFunc(next.Hits, previous.Hits, (*pb.Hit).EqualVT)
}
