package epoch

import (
	"fmt"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

const (
	stateStopped     = pb.ThreadState_THREAD_STATE_STOPPED
	stateUnconfirmed = pb.ThreadState_THREAD_STATE_UNCONFIRMED
	stateLost        = pb.ThreadState_THREAD_STATE_LOST
)

// revision is a snapshot.Revision with the protocol state behind it. It is immutable once it is published.
type revision struct {
	*snapshot.Revision
	// nodes is parallel to Snapshot.Nodes, and ownerships to Shards.
	nodes      []revisionNode
	ownerships []shardOwnership
	// hitCursors covers the hits in the nodes' reports, stale ones included, up to the first that is not withdrawn although its shard has left its node.
	hitCursors []*pb.HitCursor
}

type revisionNode struct {
	nodeIncarnation
	labels map[string]string
	state  pb.ThreadState
	// report is the one that the revision shows. It stays if the node falls silent.
	report *snapshot.Report
}

// GetRevision returns the published revision; nil outside PhaseStopped. The first call after a stopped event
// with a summary lists the threads, so a caller sends that event first.
func (c *Coordinator) GetRevision() *snapshot.Revision {
	if c.phase != PhaseStopped {
		return nil
	}
	return c.stop.revision.ListThreads()
}

// GetRunCount returns the run count in the report that the published revision shows for a stopped node.
func (c *Coordinator) GetRunCount(nodeIndex uint32) uint64 {
	return c.stop.revision.nodes[nodeIndex].report.RunCount
}

// GetStopTime returns the time at which the published epoch opened.
func (c *Coordinator) GetStopTime() time.Time {
	return time.Unix(0, c.stop.revision.Snapshot.Timing.OpenUnixNs)
}

// mergeMembers merges the members' present reports. A shard takes the state of its owner: stopped if that has
// reported, and otherwise unconfirmed, unreachable or lost. snapshot.NewRevision derives completeness from those states.
func (c *Coordinator) mergeMembers(publishedHits []*pb.Hit) *revision {
	r := &revision{ownerships: make([]shardOwnership, len(c.shards)), nodes: make([]revisionNode, 0, len(c.members))}
	indexes := make(map[nodeIncarnation]uint32, len(c.members))
	for _, m := range c.members {
		node := revisionNode{m.nodeIncarnation, m.labels, stateStopped, m.report}
		if m.report == nil {
			node.state = m.getSilentState()
		}
		indexes[m.nodeIncarnation] = uint32(len(r.nodes))
		r.nodes = append(r.nodes, node)
	}
	shards := make([]snapshot.Shard, len(c.shards))
	for id, entry := range c.shards {
		r.ownerships[id] = entry.shardOwnership
		index, found := indexes[entry.owner]
		if !found {
			index = uint32(len(r.nodes))
			indexes[entry.owner] = index
			r.nodes = append(r.nodes, revisionNode{nodeIncarnation: entry.owner, state: stateLost})
		}
		shards[id] = c.describeShard(ids.Shard(id), index, r.nodes[index])
		c.listKnownThreads(ids.Shard(id), &shards[id])
	}
	c.mergeReports(r, shards, publishedHits)
	return r
}

func (c *Coordinator) buildFirstRevision() *revision {
	if hit := c.stop.record.GetEndedThreadHit(); hit != nil && c.stop.continuesRecord {
		return c.mergeMembers([]*pb.Hit{hit})
	}
	return c.mergeMembers(nil)
}

// listKnownThreads takes the threads of a shard without a report from the thread table.
func (c *Coordinator) listKnownThreads(id ids.Shard, shard *snapshot.Shard) {
	if shard.Report == nil {
		shard.KnownThreads, shard.IsUnlisted = c.config.Threads.ListShardThreads(id), c.LacksThreadList(id)
		if shard.IsUnlisted && shard.State != stateStopped {
			shard.KnownThreads = append(shard.KnownThreads, c.config.Threads.ListInheritedThreads(id)...)
		}
	}
}

func (r *revision) listUnlistedNodes() (names []ids.Node) {
	for _, shard := range r.Shards {
		if shard.IsUnlisted && shard.State != stateStopped {
			names = append(names, r.nodes[shard.Node].name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// describeShard finds the shard in its owner's report. If the report lacks it, a shard of the first generation counts as
// stopped, because it has never been open. One of a later generation is still being recovered, and so is lost,
// unless it was handed over.
func (c *Coordinator) describeShard(id ids.Shard, nodeIndex uint32, node revisionNode) snapshot.Shard {
	shard := snapshot.Shard{Node: nodeIndex, State: node.state, IsUnplaced: node.name == ""}
	if node.report == nil {
		return shard
	}
	if shard.Report = c.findShardReport(id, node.report); shard.Report == nil && c.shards[id].isHandedOver() {
		shard.State = stateUnconfirmed
	} else if shard.Report == nil && c.shards[id].generation > 1 {
		shard.State = stateLost
	}
	return shard
}

// findShardReport returns nil unless report has the shard as of its present ownership.
func (c *Coordinator) findShardReport(id ids.Shard, report *snapshot.Report) *snapshot.ShardReport {
	if found := report.FindShard(id); found != nil && found.Generation >= c.shards[id].firstGeneration {
		return found
	}
	return nil
}

// mergeReports completes r, except for its threads. The hits in publishedHits stay, whatever has become of their breakpoints and nodes.
func (c *Coordinator) mergeReports(r *revision, shards []snapshot.Shard, publishedHits []*pb.Hit) {
	var hits []*pb.Hit
	edited := indexEditedBreakpoints(c.breakpoints)
	nodes, storage := make([]*pb.SnapshotNode, len(r.nodes)), make([]pb.SnapshotNode, len(r.nodes))
	for index, node := range r.nodes {
		nodes[index] = &storage[index]
		storage[index].Name, storage[index].Labels, storage[index].State = node.name, node.labels, node.state
		if node.getLastHitID() == 0 {
			continue
		}
		seenID := max(c.consumedHits[node.nodeIncarnation], c.stop.revision.findCursor(node.nodeIncarnation))
		for _, hit := range node.report.Hits {
			hit = edited.updateBreakpointIDs(hit)
			isNew := hit.Id > seenID && !hit.IsWithdrawn && c.isHitCurrent(hit) && !c.isHitRepeated(hit)
			if isNew && isHitDeparted(hit, node.report, uint32(index), shards) {
				// A cursor cannot skip a hit, so the node's later hits wait for the next epoch.
				break
			}
			if seenID = max(seenID, hit.Id); isNew && (node.name == ids.ClientNode || isHitOnNode(hit, node.report, uint32(index), shards)) {
				hits = append(hits, c.dropCancelledStep(hit))
			}
		}
		r.hitCursors = append(r.hitCursors, &pb.HitCursor{Node: node.name, Incarnation: node.incarnation, HitId: seenID})
	}
	r.Revision = snapshot.NewRevision(shards, mergeHits(publishedHits, hits))
	r.addClient()
	r.Snapshot.UnlistedNodes = r.listUnlistedNodes()
	r.Snapshot.Build, r.Snapshot.Nodes, r.Snapshot.RunDigest = c.config.Build, nodes, r.computeRunDigest()
}

// dropCancelledStep keeps a hit that is current for another reason from appearing to complete a step.
func (c *Coordinator) dropCancelledStep(hit *pb.Hit) *pb.Hit {
	if hit.StepId != 0 && hit.StepId != c.stop.stepID {
		hit = hit.CloneVT()
		hit.StepId = 0
	}
	return hit
}

// getLastHitID returns 0 if the node has no report or no hit.
func (n revisionNode) getLastHitID() uint64 {
	if n.report == nil || len(n.report.Hits) == 0 {
		return 0
	}
	return n.report.Hits[len(n.report.Hits)-1].Id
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
		if shard := shards[reported.Shard]; shard.Node == nodeIndex && shard.State == stateStopped && shard.Report.HasThread(ids.Thread(hit.Thread)) {
			return true
		}
	}
	return false
}

// emitStopped announces the published revision with shown, which is its snapshot or its summary.
func (c *Coordinator) emitStopped(shown *pb.Snapshot) {
	c.effects.Events = append(c.effects.Events, &pb.DebugEvent{Kind: &pb.DebugEvent_Stopped{Stopped: shown}})
}

func (c *Coordinator) emitNotice(format string, arguments ...any) {
	c.effects.Events = append(c.effects.Events, &pb.DebugEvent{Kind: &pb.DebugEvent_Notice{Notice: fmt.Sprintf(format, arguments...)}})
}
