package epoch

import (
	"fmt"
	"slices"
	"time"

	"allstop/internal/ids"
	"allstop/internal/pb"
	"allstop/internal/snapshot"
)

const (
	stateStopped     = pb.ThreadState_THREAD_STATE_STOPPED
	stateUnconfirmed = pb.ThreadState_THREAD_STATE_UNCONFIRMED
	stateLost        = pb.ThreadState_THREAD_STATE_LOST
)

// view is a revision with the protocol state behind it. It is immutable once it is published.
type view struct {
	*snapshot.Revision
	// nodes is parallel to Snapshot.Nodes, and ownerships to Shards.
	nodes      []viewNode
	ownerships []shardOwnership
	// hitCursors covers every hit in the nodes' reports, stale ones included.
	hitCursors []*pb.HitCursor
}

type viewNode struct {
	nodeRun
	labels map[string]string
	state  pb.ThreadState
	// report is the one that the view shows. It stays if the node falls silent.
	report *snapshot.Report
}

// GetRevision returns the published revision; nil outside PhaseStopped. The first call after a stopped event
// with a summary lists the threads, so a caller sends that event first.
func (c *Coordinator) GetRevision() *snapshot.Revision {
	if c.phase != PhaseStopped {
		return nil
	}
	return c.stop.view.ListThreads()
}

// GetRunCount returns the run count in the report that the published revision shows for a stopped node.
func (c *Coordinator) GetRunCount(nodeIndex uint32) uint64 {
	return c.stop.view.nodes[nodeIndex].report.RunCount
}

// GetStopTime returns the time at which the published epoch opened.
func (c *Coordinator) GetStopTime() time.Time {
	return time.Unix(0, c.stop.view.Snapshot.Timing.OpenUnixNs)
}

// RefreshStop publishes a revision that admits the late reports, if there is a stop and that shows anything new.
func (c *Coordinator) RefreshStop() {
	if c.phase != PhaseStopped {
		return
	}
	previous := c.stop.view
	nodes := slices.Clone(previous.nodes)
	for index, node := range previous.nodes {
		if m := c.membersByName[node.name]; m != nil && previous.isImprovedBy(&node, m) {
			nodes[index].state, nodes[index].report = stateStopped, m.report
		}
	}
	for {
		v := c.reviseView(nodes)
		if !rejectViolators(v, previous, nodes) {
			c.publishRevision(v)
			return
		}
	}
}

// rejectViolators takes the newly admitted reports that break the cut out of nodes, and reports whether there were any.
func rejectViolators(v, previous *view, nodes []viewNode) (rejected bool) {
	for _, violation := range v.Violations {
		for _, shard := range []uint32{violation.FromShard, violation.ToShard} {
			index := v.Shards[shard].Node
			if old := previous.nodes[index]; nodes[index].report != old.report || nodes[index].state != old.state {
				nodes[index], rejected = old, true
			}
		}
	}
	return rejected
}

// isImprovedBy reports whether a refresh should show the member's report for node.
func (v *view) isImprovedBy(node *viewNode, m *member) bool {
	return m.nodeRun == node.nodeRun && m.report != nil &&
		(node.state != stateStopped || m.report.UnconfirmedCount < node.report.UnconfirmedCount) && !v.usesAddedShard(m.report)
}

// usesAddedShard reports whether a late node runs a thread, or may have spawned one, in a shard that was added after the
// first revision. No revision can add a shard, so one with that report would omit the thread, and consume its hit unseen.
func (v *view) usesAddedShard(report *snapshot.Report) bool {
	return slices.ContainsFunc(report.Shards, func(shard *pb.ShardReport) bool {
		return int(shard.Shard) >= len(v.Shards) && len(shard.Threads) > 0 ||
			slices.ContainsFunc(shard.Sent[min(len(v.Shards), len(shard.Sent)):], func(count uint64) bool { return count > 0 })
	})
}

func (c *Coordinator) announceLateReport(m *member) {
	if c.phase != PhaseStopped || c.stop.lateNoticeSent {
		return
	}
	v := c.stop.view
	for shard, ownership := range v.ownerships {
		if ownership == c.shards[shard].shardOwnership && v.isImprovedBy(&v.nodes[v.Shards[shard].Node], m) {
			c.stop.lateNoticeSent = true
			c.emitNotice("Node %s has confirmed the stop late. Use refresh to see its threads.", m.name)
			return
		}
	}
}

// reviseSilentShards publishes a revision if a node has fallen silent or lost a shard, or if the threads of such a shard have become known.
func (c *Coordinator) reviseSilentShards() {
	if c.phase != PhaseStopped {
		return
	}
	previous := c.stop.view
	nodes, changed := slices.Clone(previous.nodes), false
	for index, node := range nodes {
		state := stateLost
		if m := c.membersByName[node.name]; m != nil && m.nodeRun == node.nodeRun {
			state = m.getSilentState()
		}
		if state != stateUnconfirmed && state > node.state {
			nodes[index].state, changed = state, true
		}
	}
	for shard, ownership := range previous.ownerships {
		changed = changed || ownership != c.shards[shard].shardOwnership && previous.Shards[shard].State != stateLost ||
			c.isNewlyListed(ids.Shard(shard), previous.Shards[shard])
	}
	if changed {
		c.publishRevision(c.reviseView(nodes))
	}
}

// buildView merges the members' present reports.
func (c *Coordinator) buildView() *view {
	v := &view{ownerships: make([]shardOwnership, len(c.shards)), nodes: make([]viewNode, 0, len(c.members))}
	indexes := make(map[nodeRun]uint32, len(c.members))
	for _, m := range c.members {
		node := viewNode{m.nodeRun, m.labels, stateStopped, m.report}
		if m.report == nil {
			node.state = m.getSilentState()
		}
		indexes[m.nodeRun] = uint32(len(v.nodes))
		v.nodes = append(v.nodes, node)
	}
	shards := make([]snapshot.Shard, len(c.shards))
	for id, entry := range c.shards {
		v.ownerships[id] = entry.shardOwnership
		index, found := indexes[entry.owner]
		if !found {
			index = uint32(len(v.nodes))
			indexes[entry.owner] = index
			v.nodes = append(v.nodes, viewNode{nodeRun: entry.owner, state: stateLost})
		}
		shards[id] = c.describeShard(ids.Shard(id), index, v.nodes[index])
		c.listKnownThreads(ids.Shard(id), &shards[id])
	}
	c.mergeView(v, shards, nil)
	return v
}

// reviseView merges the published view again, with nodes in place of its own. Shards that have moved are lost.
func (c *Coordinator) reviseView(nodes []viewNode) *view {
	previous := c.stop.view
	v := &view{ownerships: previous.ownerships, nodes: nodes}
	shards := slices.Clone(previous.Shards)
	hasNewReport := !slices.EqualFunc(nodes, previous.nodes, func(a, b viewNode) bool { return a.report == b.report })
	for id, old := range previous.Shards {
		switch node := nodes[old.Node]; {
		case v.ownerships[id] != c.shards[id].shardOwnership:
			shards[id].State = stateLost
		case node.report == previous.nodes[old.Node].report:
			shards[id].State = max(old.State, node.state)
		default:
			shards[id] = c.describeShard(ids.Shard(id), old.Node, node)
		}
		// A late node may have spawned on the shard since the last listing.
		if hasNewReport || c.isNewlyListed(ids.Shard(id), shards[id]) {
			c.listKnownThreads(ids.Shard(id), &shards[id])
		}
	}
	last := previous.ListThreads().Snapshot
	c.mergeView(v, shards, last.Hits)
	next := v.ListThreads().Snapshot
	next.Epoch, next.Revision, next.PausedBy = last.Epoch, last.Revision+1, last.PausedBy
	next.ClockNs, next.Timing, next.StepCancelled = last.ClockNs, last.Timing, last.StepCancelled
	return v
}

// listKnownThreads takes the threads of a shard without a report from the thread table.
func (c *Coordinator) listKnownThreads(id ids.Shard, shard *snapshot.Shard) {
	if shard.Report == nil {
		shard.KnownThreads, shard.IsUnlisted = c.config.Threads.ListShardThreads(id), c.unlistedShards[id]
	}
}

// isNewlyListed reports whether the thread table has learned the threads of an unreachable or lost shard since they were listed.
func (c *Coordinator) isNewlyListed(id ids.Shard, shard snapshot.Shard) bool {
	return shard.IsUnlisted && shard.State > stateUnconfirmed && !c.unlistedShards[id]
}

func (v *view) listUnlistedNodes() (names []string) {
	for _, shard := range v.Shards {
		if shard.IsUnlisted && shard.State != stateStopped {
			names = append(names, v.nodes[shard.Node].name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// describeShard finds the shard in its owner's report. If the report lacks it, a shard of the first generation counts as
// stopped, because it has never been open. One of a later generation is still being recovered, and so is lost.
func (c *Coordinator) describeShard(id ids.Shard, nodeIndex uint32, node viewNode) snapshot.Shard {
	shard := snapshot.Shard{Node: nodeIndex, State: node.state}
	if node.report == nil {
		return shard
	}
	if report := node.report.FindShard(uint32(id)); report != nil && report.Generation >= c.shards[id].firstGeneration {
		shard.Report = report
	} else if c.shards[id].generation > 1 {
		shard.State = stateLost
	}
	return shard
}

// mergeView completes v, except for its threads. The hits in publishedHits stay, whatever has become of their breakpoints and nodes.
func (c *Coordinator) mergeView(v *view, shards []snapshot.Shard, publishedHits []*pb.Hit) {
	hits := slices.Clone(publishedHits)
	nodes, storage := make([]*pb.SnapshotNode, len(v.nodes)), make([]pb.SnapshotNode, len(v.nodes))
	for index, node := range v.nodes {
		nodes[index] = &storage[index]
		storage[index].Name, storage[index].Labels, storage[index].State = node.name, node.labels, node.state
		if node.report == nil || len(node.report.Hits) == 0 {
			continue
		}
		reported := node.report.Hits
		v.hitCursors = append(v.hitCursors, &pb.HitCursor{Node: node.name, Incarnation: node.incarnation, HitId: reported[len(reported)-1].Id})
		seenID := max(c.consumedHits[node.nodeRun], c.stop.getPublishedHitID(index))
		for _, hit := range reported {
			if hit.Id > seenID && c.isHitCurrent(hit) && isHitOnNode(hit, node.report, uint32(index), shards) {
				hits = append(hits, c.dropCancelledStep(hit))
			}
		}
	}
	v.Revision = snapshot.NewRevision(shards, hits)
	v.Snapshot.Build, v.Snapshot.Nodes, v.Snapshot.RunDigest = c.config.Build, nodes, v.computeRunDigest()
}

// dropCancelledStep keeps a hit that is current for another reason from appearing to complete a step.
func (c *Coordinator) dropCancelledStep(hit *pb.Hit) *pb.Hit {
	if hit.StepId != 0 && hit.StepId != c.stop.stepID {
		hit = hit.CloneVT()
		hit.StepId = 0
	}
	return hit
}

// getPublishedHitID returns the last hit in the node's report that the published view shows.
func (s *stop) getPublishedHitID(nodeIndex int) uint64 {
	if s.view == nil || s.view.nodes[nodeIndex].report == nil {
		return 0
	}
	if hits := s.view.nodes[nodeIndex].report.Hits; len(hits) > 0 {
		return hits[len(hits)-1].Id
	}
	return 0
}

// isHitOnNode is false for the hit of a thread whose shard has left the node.
func isHitOnNode(hit *pb.Hit, report *snapshot.Report, nodeIndex uint32, shards []snapshot.Shard) bool {
	if hit.Reason == pb.HitReason_HIT_REASON_STEP_ENDED {
		return true
	}
	for _, reported := range report.Shards {
		if int(reported.Shard) >= len(shards) {
			continue
		}
		if shard := shards[reported.Shard]; shard.Node == nodeIndex && shard.State == stateStopped && shard.Report.HasThread(hit.Thread) {
			return true
		}
	}
	return false
}

// publishRevision replaces the published view, under the same revision if no thread has changed.
func (c *Coordinator) publishRevision(v *view) {
	previous := c.stop.view
	c.stop.lateNoticeSent = false
	if !needsNewRevision(v.Snapshot, previous.Snapshot) {
		v.Snapshot = previous.Snapshot
		c.stop.view = v
		return
	}
	c.publishView(v, v.Snapshot)
}

// needsNewRevision reports whether next changes a thread or a hit of previous, or completes the stop.
// A complete stop stays complete if a node fails whose report has proved that it has no thread.
func needsNewRevision(next, previous *pb.Snapshot) bool {
	return next.Complete && !previous.Complete || !slices.EqualFunc(next.Threads, previous.Threads, (*pb.SnapshotThread).EqualVT) ||
		!slices.EqualFunc(next.Hits, previous.Hits, (*pb.Hit).EqualVT)
}

// publishView announces v with shown, which is its snapshot or its summary.
func (c *Coordinator) publishView(v *view, shown *pb.Snapshot) {
	c.stop.view = v
	c.effects.Events = append(c.effects.Events, &pb.DebugEvent{Kind: &pb.DebugEvent_Stopped{Stopped: shown}})
}

func (c *Coordinator) emitNotice(format string, arguments ...any) {
	c.effects.Events = append(c.effects.Events, &pb.DebugEvent{Kind: &pb.DebugEvent_Notice{Notice: fmt.Sprintf(format, arguments...)}})
}
