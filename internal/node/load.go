package node

import "allstop/internal/base/pb"

// This file is the node's part in placement and in fair shares: the load that its
// heartbeats report, and the shares in the controllers' replies.

// getLoad takes no lock of a build.
func (n *node) getLoad() *pb.NodeLoad {
	load := &pb.NodeLoad{
		SlotDemand: uint32(n.runner.GetSlotDemand()), FreeSlots: n.countFreeSlots(), UserDemands: map[string]float32{},
		Impairment: n.health.GetImpairment(),
	}
	for _, b := range n.listBuilds() {
		if count := b.threadCount.Load(); count > 0 {
			load.ThreadCount += uint32(count)
			load.BuildCount++
		}
		user, slotCount := b.commands.GetSlotDemand()
		if demand := float32(slotCount) + b.scheduler.MeasureCPUCount(); demand > 0 {
			load.UserDemands[user] += demand
		}
	}
	return load
}

func (n *node) handleShares(shares *pb.PoolShares) {
	n.runner.SetPoolShares(shares.GetHeavyUsers(), int(shares.GetLightDemandLimit()))
}

// countFreeSlots takes no lock of a build.
func (n *node) countFreeSlots() *pb.FreeSlots {
	count := n.runner.GetFreeSlots()
	for _, b := range n.listBuilds() {
		count -= b.executor.CountStagingJobs()
	}
	return &pb.FreeSlots{Count: uint32(max(count, 0)), Version: n.slotVersion.Add(1)}
}
