package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

const (
	// placementInterval paces the rounds that nothing triggers: timeouts, and work that a stop has deferred.
	placementInterval = 250 * time.Millisecond
	// threadIDBlockSize is the number of thread ids that one write to Raft reserves.
	threadIDBlockSize = 1 << 16
	maxLeaseSize      = 4096
)

type leaseRequest struct {
	*pb.LeaseRequest
	node ids.Node
}

// placer runs the placement rounds, which are the only writers of the shard table.
type placer struct {
	c         *Coordinator
	planner   *planner
	workspace workspaceWait
	// The thread ids above lastThreadID and up to threadIDLimit are reserved and unused.
	lastThreadID, threadIDLimit ids.Thread
}

func (c *Coordinator) runPlacement(ctx context.Context) {
	p := &placer{
		c:             c,
		planner:       newPlanner(int(c.record.Options.GetMaxNodes())),
		lastThreadID:  max(ids.Thread(c.record.ThreadIdLimit), ids.MainThread),
		threadIDLimit: ids.Thread(c.record.ThreadIdLimit),
	}
	p.planner.waitsForLabels, p.planner.isLowPriority = c.restartsLostThreads(), c.record.Options.GetIsLowPriority()
	p.workspace.startSearch(ctx, c)
	ticks := time.Tick(placementInterval)
	for p.runRound(ctx) == nil {
		if !c.placementSignal.WaitForNotification(ctx, ticks) {
			return
		}
	}
}

// activateReadyShards replaces runPlacement in an ending build, and starts no new generation. It returns when ctx or the term ends.
func (c *Coordinator) activateReadyShards(ctx context.Context) {
	p := &placer{c: c, planner: newPlanner(0)}
	for {
		var plan *plan
		c.loop.RunEvent(func() {
			plan = p.planner.newPlan(c.shards, c.pool.ListNodes())
			for _, record := range c.shards {
				plan.activateIfReady(record, c.readyGenerations[ids.Shard(record.Id)])
			}
		})
		if p.commitPlan(ctx, plan) != nil || !c.placementSignal.WaitForNotification(ctx, nil) {
			return
		}
	}
}

// runRound makes at most one write to Raft, however many shards it changes and leases it grants.
func (p *placer) runRound(ctx context.Context) error {
	c := p.c
	var plan *plan
	var requests []leaseRequest
	var readyGenerations map[ids.Shard]uint32
	var shortages []shortage
	var isInEpoch bool
	c.loop.RunEvent(func() {
		nodes := c.pool.ListNodes()
		c.refreshTopology(nodes)
		plan, isInEpoch = p.planner.newPlan(c.shards, nodes), c.debug.IsInEpoch()
		requests, readyGenerations, plan.recoveryErrors = c.leaseRequests, maps.Clone(c.readyGenerations), maps.Clone(c.recoveryErrors)
		c.leaseRequests, c.nodes = nil, plan.nodes
		plan.isStopping = isInEpoch && !c.debug.IsStopped()
		plan.resetDiskEvictions(c.threads.ListShardThreads)
		plan.findEmptyShards(c.threads.ListShardThreads)
		c.checkTermination(c.debug.IsStopped())
		c.slots.applyHeartbeats(plan.nodes)
		c.balanceThreads()
		c.requestThreadLists()
		if !isInEpoch {
			shortages = c.slots.listShortages()
		}
	})

	plan.hasBetterController = c.pool.HasBetterController(c.record.Id, plan.nodes.all)
	requests = slices.DeleteFunc(requests, plan.acceptRequirement)
	if reason := p.workspace.getWaitingReason(plan.nodes.all); reason != "" {
		if len(plan.shards) == 0 {
			plan.addShard(nil, nil)
		}
		plan.waitingReason = reason
	} else {
		plan.repairShards(readyGenerations, isInEpoch, time.Now())
	}
	if c.restartsLostThreads() {
		plan.restartLostThreads(c.client.hasLostState.Load(), isInEpoch)
	}
	if plan.fatalError != "" {
		c.loop.RunEvent(func() { plan.fatalError += describeLoss(plan.unreadableShards, c.threads.ListShardThreads) })
		slog.Error("a shard is unrecoverable", "build", c.record.Id, "error", plan.fatalError)
		c.failBuild(plan.fatalError)
		return nil
	}
	if len(plan.shards) == 0 {
		plan.addShard(nil, plan.chooseOwner(nil))
	}
	leases := make([]*pb.Lease, len(requests))
	for index, request := range requests {
		if p.lastThreadID > math.MaxInt32-2*threadIDBlockSize {
			c.failBuild(fmt.Sprintf("the build has used %d thread ids; the limit is %d", p.lastThreadID, math.MaxInt32-2*threadIDBlockSize))
			return nil
		}
		leases[index] = p.grantLease(plan, request.LeaseRequest)
	}
	// The shortages do not count the slots that the changes of this round add.
	if len(plan.changed) == 0 {
		for _, demand := range shortages {
			plan.growShards(demand)
		}
	}
	if err := p.commitPlan(ctx, plan); err != nil {
		if ctx.Err() == nil {
			c.failBuild(fmt.Sprintf("update the build's record: %v", err))
		}
		return err
	}
	c.loop.RunEvent(func() {
		for index, request := range requests {
			c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_Lease{Lease: leases[index]}}, request.node)
		}
		c.waitingReason = plan.waitingReason
	})
	return nil
}

func (p *placer) grantLease(plan *plan, request *pb.LeaseRequest) *pb.Lease {
	lease := &pb.Lease{Id: request.Id, FirstThreadId: uint32(p.lastThreadID + 1)}
	lease.Shards, lease.Error = plan.placeThreads(request.Selector, int(min(max(request.Count, 1), maxLeaseSize)))
	p.lastThreadID += ids.Thread(max(len(lease.Shards), 1))
	return lease
}

func (p *placer) commitPlan(ctx context.Context, plan *plan) error {
	update := &pb.BuildUpdate{Shards: plan.changed}
	if p.lastThreadID > p.threadIDLimit {
		update.ThreadIdLimit = uint32(p.lastThreadID + threadIDBlockSize)
	}
	if len(update.Shards) == 0 && update.ThreadIdLimit == 0 {
		return nil
	}
	startTime := time.Now()
	if err := p.c.updateBuild(ctx, update); err != nil {
		return err
	}
	commitDuration := time.Since(startTime)
	p.threadIDLimit = max(p.threadIDLimit, ids.Thread(update.ThreadIdLimit))
	for _, record := range plan.changed {
		if current, active := record.Current, record.Active; current.GetGeneration() != active.GetGeneration() {
			reassignmentCount.Inc()
			slog.Info("shard reassigned", "build", p.c.record.Id, "shard", record.Id, "generation", current.Generation,
				"from", active.Owner.Name, "to", current.Owner.Name)
		} else if log := record.Handover.GetLog(); log != nil {
			reassignmentCount.Inc()
			slog.Info("shard handover planned", "build", p.c.record.Id, "shard", record.Id, "generation", log.Generation,
				"from", current.Owner.Name, "to", log.Owner.Name)
		}
	}
	if len(plan.changed) > 0 {
		p.c.loop.RunEvent(func() { p.c.publishShards(plan.shards) })
		plan.logRound(p.c.record.Id, commitDuration)
		// A shard that was activated in this round may need another backup.
		p.c.placementSignal.NotifyReceiver()
	}
	return nil
}

// logRound shows the progress of a recovery. It logs nothing for a round that only adds shards.
func (p *plan) logRound(build ids.Build, commitDuration time.Duration) {
	if p.now.IsZero() || !slices.ContainsFunc(p.changed, func(record *pb.Shard) bool { return record.Current.GetGeneration() > 1 }) {
		return
	}
	var recoveringCount, copyingCount int
	for _, record := range p.shards {
		isSameOwner := record.Current.GetOwner().EqualVT(record.Active.GetOwner())
		recoveringCount += countTrue(!isSameOwner)
		copyingCount += countTrue(isSameOwner && record.Current.GetGeneration() != record.Active.GetGeneration())
	}
	slog.Info("placement round", "build", build, "changed_count", len(p.changed), "recovering_count", recoveringCount, "copying_count", copyingCount,
		"commit_ms", commitDuration.Milliseconds(), "duration_ms", time.Since(p.now).Milliseconds())
}
