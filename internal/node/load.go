package node

import "allstop/internal/base/pb"

// This file is the node's part in placement and in fair shares: the load that its
// heartbeats report, and the shares in the controllers' replies.

// getLoad takes no lock of a build.
func (n *node) getLoad() *pb.NodeLoad {
	load := &pb.NodeLoad{FreeSlots: n.countFreeSlots(), UserDemands: map[string]float32{}, Impairment: n.health.GetImpairment(), CpuUsage: n.health.GetCPUUsage()}
	load.CopyProtection = n.artifacts.GetCopyProtection()
	for _, b := range n.listBuilds() {
		use, threadCount := b.commands.GetSlotUse(), uint32(max(b.threadCount.Load(), 0))
		slotCount, buildCount := uint32(use.RunningCount+use.QueuedCount+use.YieldedCount), min(threadCount, 1)
		load.SlotDemand, load.ThreadCount, load.BuildCount = load.SlotDemand+slotCount, load.ThreadCount+threadCount, load.BuildCount+buildCount
		if slotCount > 0 {
			load.SlotUses = append(load.SlotUses, &pb.SlotUse{
				Build: b.id, RunningCount: uint32(use.RunningCount), QueuedCount: uint32(use.QueuedCount), YieldedCount: uint32(use.YieldedCount),
			})
		}
		if use.IsLowPriority {
			load.LowSlotDemand, load.LowBuildCount = load.LowSlotDemand+slotCount, load.LowBuildCount+buildCount
		} else if demand := float32(slotCount) + b.scheduler.MeasureCPUCount(); demand > 0 {
			load.UserDemands[use.User] += demand
		}
	}
	return load
}

func (n *node) handleShares(shares *pb.PoolShares) {
	n.runner.SetPoolShares(shares.GetHeavyUsers(), int(shares.GetLightDemandLimit()))
	n.health.SetPoolOverloaded(shares.GetIsOverloaded())
}

// countUnclaimedSlots is command.Runner.CountFreeSlots without the slots that threads are about to ask for. The counts can be negative.
// It takes no lock of a build.
func (n *node) countUnclaimedSlots() (freeCount, availableCount int) {
	freeCount, availableCount = n.runner.CountFreeSlots()
	for _, b := range n.listBuilds() {
		claimedCount := b.executor.CountStagingJobs() + b.balancer.reserved.countReservations()
		if freeCount -= claimedCount; claimedCount > 0 && !b.commands.GetSlotUse().IsLowPriority {
			availableCount -= claimedCount
		}
	}
	return freeCount, availableCount
}

// countFreeSlots takes no lock of a build.
func (n *node) countFreeSlots() *pb.FreeSlots {
	freeCount, availableCount := n.countUnclaimedSlots()
	freeCount = max(freeCount, 0)
	return &pb.FreeSlots{Count: uint32(freeCount), YieldableCount: uint32(max(availableCount-freeCount, 0)), Version: n.slotVersion.Add(1)}
}
