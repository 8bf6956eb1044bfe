package membership

import "allstop/internal/base/pb"

// A series that appears with its first sample has no increase, so an alert would miss that sample.
func init() {
	for _, health := range []pb.NodeHealth{pb.NodeHealth_NODE_HEALTH_ALIVE, pb.NodeHealth_NODE_HEALTH_UNREACHABLE, pb.NodeHealth_NODE_HEALTH_DEAD} {
		healthChangeCount.WithLabelValues(FormatHealth(health))
	}
}
