package coordinator

import (
	"cmp"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// planner decides where shards go. It has no I/O; one goroutine owns it.
type planner struct {
	// maxNodeCount is the build's --max-nodes, or 0.
	maxNodeCount int
	// isLowPriority is that of the build.
	isLowPriority bool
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
	// handoverTimeouts holds the shards whose successors have reported that they make no progress.
	handoverTimeouts map[ids.Shard]handoverTimeout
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
	// now is the argument of repairShards.
	now time.Time
	// recoveryErrors holds, by shard, the last failure of an owner to recover it, or of a successor to take it over.
	recoveryErrors map[ids.Shard]recoveryError
	// hasBetterController is the result of Pool.HasBetterController.
	hasBetterController bool
	// unreadableShards lists the shards that have neither their state nor a read quorum of their log.
	unreadableShards []*pb.Shard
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
		handoverTimeouts: map[ids.Shard]handoverTimeout{},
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
	if owner.Record.Peer.EqualVT(record.Current.GetOwner()) && !record.Current.IsCopy {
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
	if p.now = now; p.waitsForController(now) {
		return
	}
	// A recovery adds to the load of all nodes. Moves would compete with it, and a change of backups would restart it.
	p.nodes.toleratesLag = slices.ContainsFunc(p.shards, p.isRecovering)
	for _, record := range p.shards[findMainShard(p.shards):] {
		current, changedCount := record.Current, len(p.changed)
		if p.handleUnreadableLog(record, readyGenerations[ids.Shard(record.Id)], now) {
			continue
		}
		if current.GetIsCopy() || p.nodes.isDead(current.GetOwner()) {
			if !p.reassignShard(record, cmp.Or(p.chooseReplacement(record), p.findDrainingBackup(record))) {
				p.repairOwnerlessLog(record, readyGenerations[ids.Shard(record.Id)])
			}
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

// isRecovering reports whether a live node is restoring the shard from the log of another.
func (p *plan) isRecovering(record *pb.Shard) bool {
	owner := record.Current.GetOwner()
	return owner != nil && !owner.EqualVT(record.Active.GetOwner()) && !p.nodes.isSilent(owner) && !record.Current.IsCopy
}

func (p *plan) activateIfReady(record *pb.Shard, readyGeneration uint32) {
	current := record.Current
	if current.GetGeneration() == record.Active.GetGeneration() || readyGeneration != current.Generation || !hasReadQuorum(current, p.nodes.isDead) {
		return
	}
	if current.IsCopy {
		p.activateCopy(record)
	} else {
		p.setLogs(record, current, current, record.Handover)
	}
}
