package membership

import "allstop/internal/base/pb"

// journal/saturated-nodes.md has the measurements behind these values.
const (
	// SaturatedCPUUsage is the NodeLoad.CpuUsage above which a node is saturated.
	SaturatedCPUUsage = 0.9
	// busyCPUUsage is lower by a margin, so that nodes which share their cores are all busy before one of them is saturated.
	busyCPUUsage = 0.8
	// saturatedDivisor bounds the capacity that the pool gives up for complete stops.
	saturatedDivisor = 16
)

// isOverloaded reports whether most workers are busy, or more than one in saturatedDivisor is saturated or lags.
// A move would then only saturate another node.
func isOverloaded(nodes []*pb.NodeStatus) bool {
	var workerCount, busyCount, saturatedCount int
	for _, node := range nodes {
		if node.Load == nil || node.Health != pb.NodeHealth_NODE_HEALTH_ALIVE || node.Record.Router || node.Record.Draining {
			continue
		}
		workerCount++
		busyCount += countTrue(node.Load.CpuUsage > busyCPUUsage)
		saturatedCount += countTrue(node.Load.CpuUsage > SaturatedCPUUsage || node.Impairment.GetKind() == pb.ImpairmentKind_IMPAIRMENT_KIND_LAG)
	}
	return 2*busyCount > workerCount || saturatedCount > (workerCount+saturatedDivisor-1)/saturatedDivisor
}
