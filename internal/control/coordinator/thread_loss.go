package coordinator

import (
	"log/slog"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
	"allstop/internal/threads/shard"
)

// The client of a Ninja or test build knows all that its threads are to do, so the loss of a shard does not fail such a build. One write to
// Raft retires all its shards, and adds one in which main starts again. journal/lost-threads.md has the reasons.
//
// Invariants:
//   - The retired shards are a prefix of the table, and main is in the next.
//   - A retired shard has no log and never gets an owner, and no other shard has exchanged an envelope with it.
//   - No shard is retired during an epoch, so a debugger keeps the threads that have survived until the resume.

func (c *Coordinator) restartsLostThreads() bool {
	return c.client != nil && c.record.Options.GetRestartsLostThreads()
}

// findMainShard returns len(shards) if all are retired.
func findMainShard(shards []*pb.Shard) ids.Shard {
	if index := slices.IndexFunc(shards, func(record *pb.Shard) bool { return !record.IsRetired }); index >= 0 {
		return ids.Shard(index)
	}
	return ids.Shard(len(shards))
}

// recordLostState reports whether a restart of the threads answers the fatal error of events.
func (c *Coordinator) recordLostState(events *pb.BuildEvents) bool {
	if !c.restartsLostThreads() || !events.IsStateLost {
		return false
	}
	c.client.hasLostState.Store(true)
	c.placementSignal.NotifyReceiver()
	return true
}

// restartLostThreads replaces the wait for an unrecoverable shard, and the failure after it.
func (p *plan) restartLostThreads(hasLostState, isInEpoch bool) {
	if !hasLostState && len(p.unrecoverableTimes) == 0 {
		return
	}
	p.fatalError = ""
	if isInEpoch {
		p.waitingReason = "threads are lost, so those of the unfinished edges or tests start again after the resume"
		return
	}
	previousCounts := p.shardCounts
	p.shardCounts = map[ids.Node]int{}
	owner := p.chooseOwner(nil)
	if owner == nil || len(p.nodes.chooseBackups(owner, nil)) == 0 {
		p.shardCounts, p.waitingReason = previousCounts, "threads are lost, and start again once two nodes are alive"
		return
	}
	p.changed, p.waitingReason = nil, ""
	for _, record := range p.shards[findMainShard(p.shards):] {
		p.setShard(&pb.Shard{Id: record.Id, IsRetired: true})
	}
	p.addShard(nil, owner)
	clear(p.unrecoverableTimes)
}

// discardRetiredThreads must precede the adoption of shards. It forgets the failures too, which the client repeats through main.
func (c *Coordinator) discardRetiredThreads(shards []*pb.Shard) {
	previousMain, main := findMainShard(c.shards), findMainShard(shards)
	if len(c.shards) == 0 || main == previousMain {
		return
	}
	slog.Warn("threads are lost, so main starts again", "build", c.record.Id, "shard", main)
	c.client.hasLostState.Store(false)
	c.threads.DiscardLiveThreads()
	c.threads.PlaceThread(shard.NewMainInfo(main), main)
	c.backupListings, c.termination.failures, c.termination.mainResult = snapshot.BackupListings{}, newFailureList(), nil
	c.trace.AddTruncation()
	notice := c.log.newNotice(uint32(previousMain), c.shards[previousMain].Active.Owner.Name, "threads are lost, so those of the unfinished edges or tests start again")
	c.appendLines(c.debug.AdmitLines([]*pb.LogLine{notice}))
	for id := previousMain; id < main; id++ {
		c.debug.HandleShardState(id, time.Now())
	}
}

// retireShards makes the shards before main passive, with no envelope sent or accepted.
func (t *terminationDetector) retireShards(main ids.Shard) {
	for id := range main {
		t.setPassive(id, &pb.PassiveState{})
	}
}

// listShardsForStops returns the table in which each retired shard is one that the member owner has never opened, and so reports as empty.
// The client suits a live stop, since it is a member for the whole build.
func (c *Coordinator) listShardsForStops(owner *pb.Peer) []*pb.Shard {
	shards, unopened := slices.Clone(c.shards), &pb.LogConfiguration{Generation: 1, Owner: owner}
	for id := range findMainShard(shards) {
		shards[id] = &pb.Shard{Id: uint32(id), Current: unopened}
	}
	return shards
}

// listShardsForCut is listShardsForStops for a failure cut, whose shards belong to nodes.
func (c *Coordinator) listShardsForCut() []*pb.Shard {
	if main := findMainShard(c.shards); main != ids.MainShard {
		return c.listShardsForStops(c.shards[main].Current.Owner)
	}
	return c.shards
}
