package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestPoolIsOverloadedUnlessSaturationIsRare(t *testing.T) {
	for name, test := range map[string]struct {
		idleCount, busyCount, saturatedCount, laggingCount, deadCount int
		expected                                                      bool
	}{
		"no node":                 {},
		"one of two":              {idleCount: 1, saturatedCount: 1},
		"the only node":           {saturatedCount: 1, expected: true},
		"nodes on one busy host":  {busyCount: 4, saturatedCount: 1, expected: true},
		"few slow machines":       {idleCount: 380, busyCount: 70, saturatedCount: 20, laggingCount: 10},
		"many nodes already left": {idleCount: 449, saturatedCount: 1, laggingCount: 30, expected: true},
		"a zone is lost":          {idleCount: 295, saturatedCount: 25, deadCount: 160, expected: true},
	} {
		var nodes []*pb.NodeStatus
		addNodes := func(count int, usage float32, health pb.NodeHealth, impairment *pb.Impairment) {
			for range count {
				nodes = append(nodes, &pb.NodeStatus{Record: &pb.NodeRecord{}, Health: health, Load: &pb.NodeLoad{CpuUsage: usage}, Impairment: impairment})
			}
		}
		const alive = pb.NodeHealth_NODE_HEALTH_ALIVE
		addNodes(test.idleCount, 0.6, alive, nil)
		addNodes(test.busyCount, 0.85, alive, nil)
		addNodes(test.saturatedCount, 0.97, alive, nil)
		addNodes(test.laggingCount, 0.1, alive, &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_LAG})
		addNodes(test.deadCount, 0.1, pb.NodeHealth_NODE_HEALTH_DEAD, nil)
		require.Equal(t, test.expected, new(shareTracker).updateShares(nodes, time.Second).GetIsOverloaded(), name)
	}
}
