package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// unrecoverableTimeout is how long a build waits for a node or a backup to return when a shard has lost both.
const unrecoverableTimeout = 30 * time.Second

// planner decides where shards go. It has no I/O; one goroutine owns it.
type planner struct {
	// maxNodeCount is the build's --max-nodes, or 0.
	maxNodeCount int
	// waitsForLabels is set if the client has checked the labels of the threads, so that only a loss can leave them without a registered node.
	waitsForLabels bool
	// cursors holds, for each selector, the position of the round robin over its shards.
	cursors map[string]int
	// unrecoverableTimes holds since when a shard has lacked both its owner and a read quorum of backups.
	unrecoverableTimes map[ids.Shard]time.Time
	// evictionCounts holds how often each shard has left a full disk or a lagging node.
	evictionCounts map[evictionKey]int
	// requirements holds what the threads of each shard have needed of an owner that lacked it.
	requirements map[ids.Shard]requirement
	// evictedThreads holds the threads that each shard had when it was last on a full disk.
	evictedThreads map[ids.Shard]map[uint32]bool
	isolation      isolationTracker
}

// plan is one round's change to the shard table.
type plan struct {
	*planner
	nodes  nodeIndex
	shards []*pb.Shard
	// changed lists the new and replaced entries of shards.
	changed []*pb.Shard
	// shardCounts holds the number of shards on each node that has any.
	shardCounts map[ids.Node]int
	// rotations holds the shards of each selector that cannot grow further in this round.
	rotations map[string][]uint32
	// emptyShards holds the shards that must leave their owners, and have no known thread.
	emptyShards map[uint32]bool
	// isStopping is set while a stop collects its reports.
	isStopping bool
	// recoveryErrors holds, by shard, the last failure of an owner to recover it.
	recoveryErrors map[ids.Shard]recoveryError
	// poolNodes is the pool as all controllers together hear it.
	poolNodes []*pb.NodeStatus
	// waitingReason explains why some shard cannot run, and fatalError why it never will.
	waitingReason, fatalError string
}

// recoveryError explains why the owner of generation could not read the active log.
type recoveryError struct {
	generation uint32
	text       string
}

func newPlanner(maxNodeCount int) *planner {
	return &planner{
		maxNodeCount: maxNodeCount, cursors: map[string]int{}, unrecoverableTimes: map[ids.Shard]time.Time{},
		evictionCounts: map[evictionKey]int{}, evictedThreads: map[ids.Shard]map[uint32]bool{}, requirements: map[ids.Shard]requirement{},
	}
}

func (p *planner) newPlan(shards []*pb.Shard, nodes []*pb.NodeStatus) *plan {
	result := &plan{planner: p, nodes: newNodeIndex(nodes), shards: slices.Clone(shards), shardCounts: make(map[ids.Node]int, len(shards)), rotations: map[string][]uint32{}}
	for _, record := range shards {
		if owner := record.Current.GetOwner(); owner != nil && result.nodes.findStatus(owner) != nil {
			result.shardCounts[owner.Name]++
		}
		if successor := record.Handover.GetLog().GetOwner(); successor != nil && result.nodes.findStatus(successor) != nil {
			result.shardCounts[successor.Name]++
		}
	}
	return result
}

func (p *plan) setShard(record *pb.Shard) {
	if int(record.Id) == len(p.shards) {
		p.shards = append(p.shards, record)
	}
	p.shards[record.Id] = record
	p.changed = append(p.changed, record)
}

// addShard creates a shard on owner, or on no node if that is nil or cannot have a backup.
func (p *plan) addShard(selector map[string]string, owner *pb.NodeStatus) uint32 {
	record := &pb.Shard{Id: uint32(len(p.shards)), Selector: selector}
	if !p.reassignShard(record, owner) {
		p.setShard(record)
	}
	return record.Id
}

// reassignShard starts a new generation of the shard's log with owner. It returns false, and notes why, if it cannot.
func (p *plan) reassignShard(record *pb.Shard, owner *pb.NodeStatus) bool {
	if owner == nil {
		p.waitForNode(record.Selector)
		return false
	}
	var present []*pb.Peer
	if owner.Record.Peer.EqualVT(record.Current.GetOwner()) {
		present = record.Current.Backups
	}
	backups := p.nodes.chooseBackups(owner, present)
	if len(backups) == 0 {
		p.waitingReason = "waiting for a second live node to replicate to"
		return false
	}
	if slices.EqualFunc(backups, present, (*pb.Peer).EqualVT) {
		return true
	}
	current := &pb.LogConfiguration{Generation: getNextGeneration(record), Owner: owner.Record.Peer, Backups: backups}
	current.FollowsCrash = record.Active != nil && p.nodes.isDead(record.Active.Owner)
	// The first generation starts from nothing, so it is active at once.
	p.setLogs(record, current, cmp.Or(record.Active, current), renewHandover(record, current))
	if present == nil {
		p.shardCounts[current.Owner.Name]++
	}
	return true
}

// repairShards activates the generations that are ready, moves shards off dead, draining and impaired nodes,
// and replaces failed backups. Only a drain moves a shard of a stopped build, since a move ends its frozen commands.
func (p *plan) repairShards(readyGenerations map[ids.Shard]uint32, isStopped bool, now time.Time) {
	if p.waitsForHandover(now) {
		return
	}
	for _, record := range p.shards[findMainShard(p.shards):] {
		current, changedCount := record.Current, len(p.changed)
		if p.handleUnreadableLog(record, readyGenerations[ids.Shard(record.Id)], now) {
			continue
		}
		delete(p.unrecoverableTimes, ids.Shard(record.Id))
		if p.nodes.isDead(current.GetOwner()) {
			p.reassignShard(record, p.chooseReplacement(record))
			continue
		}
		owner := p.nodes.findStatus(current.Owner)
		if owner.Health != pb.NodeHealth_NODE_HEALTH_ALIVE {
			continue
		}
		isActive := current.Generation == record.Active.Generation
		switch {
		case record.Handover != nil:
			p.advanceHandover(record, owner, readyGenerations[ids.Shard(record.Id)])
		case !isActive, owner.Record.Draining && p.drainShard(record, owner):
		case !isStopped && !slices.ContainsFunc(current.Backups, p.nodes.isSilent):
			// A silent backup is replaced first, so that the next owner can seal the log although another one fails.
			p.evictShard(record, owner)
		}
		if len(p.changed) == changedCount {
			p.activateIfReady(record, readyGenerations[ids.Shard(record.Id)])
		}
		if len(p.changed) == changedCount {
			p.reassignShard(record, owner)
		}
	}
}

func (p *plan) activateIfReady(record *pb.Shard, readyGeneration uint32) {
	current := record.Current
	if current.GetGeneration() != record.Active.GetGeneration() && readyGeneration == current.Generation && hasReadQuorum(current.Backups, p.nodes.isDead) {
		p.setLogs(record, current, current, record.Handover)
	}
}

// handleUnreadableLog returns true if the shard needs its active log, and cannot get it because no
// read quorum is left: the failed backups may hold the only copies of a released effect. The active
// generation's owner needs no log, since it keeps the state, so the shard goes back to it.
func (p *plan) handleUnreadableLog(record *pb.Shard, readyGeneration uint32, now time.Time) bool {
	current, active := record.Current, record.Active
	if active == nil {
		return false
	}
	failure := p.recoveryErrors[ids.Shard(record.Id)]
	isOwnerDead, hasMoved := p.nodes.isDead(current.Owner), !current.Owner.EqualVT(active.Owner)
	hasFailed := failure.generation == current.Generation && !isOwnerDead
	needsLog := isOwnerDead || hasMoved && readyGeneration != current.Generation
	previousOwner := p.nodes.findStatus(active.Owner)
	switch {
	case !hasFailed && (hasReadQuorum(active.Backups, p.nodes.isDead) || !needsLog):
		return false
	case hasMoved && !p.nodes.isSilent(active.Owner):
		delete(p.unrecoverableTimes, ids.Shard(record.Id))
		p.reassignShard(record, previousOwner)
	case hasFailed:
		p.waitForReturn(ids.Shard(record.Id), string(active.Owner.Name), hasMoved && previousOwner != nil, failure.text, now)
	case isOwnerDead:
		var deadNames []ids.Node
		for _, backup := range active.Backups {
			if p.nodes.isDead(backup) {
				deadNames = append(deadNames, backup.Name)
			}
		}
		reason := fmt.Sprintf("cannot recover the threads of %s: %d of its %d backups (%s) failed too, so their event log cannot be proved complete",
			active.Owner.Name, len(deadNames), len(active.Backups), ids.JoinNodes(deadNames))
		canReturn := previousOwner != nil || hasReadQuorum(active.Backups, func(backup *pb.Peer) bool { return p.nodes.findStatus(backup) == nil })
		p.waitForReturn(ids.Shard(record.Id), fmt.Sprintf("%s or its backups (%s)", active.Owner.Name, ids.JoinNodes(deadNames)), canReturn, reason, now)
	default:
		// The new owner may have sealed the log before the backup failed.
		return false
	}
	return true
}

// waitForReturn fails the build with reason once nodeNames cannot return or have not within unrecoverableTimeout.
func (p *plan) waitForReturn(shardID ids.Shard, nodeNames string, canReturn bool, reason string, now time.Time) {
	if p.unrecoverableTimes[shardID].IsZero() {
		p.unrecoverableTimes[shardID] = now
	}
	p.waitingReason = "waiting for " + nodeNames + " to return"
	if !canReturn || now.Sub(p.unrecoverableTimes[shardID]) >= unrecoverableTimeout {
		p.fatalError = reason
	}
}
