package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestDepartedNodeStaysRegisteredOnlyWhileBuildsMayNeedIt(t *testing.T) {
	newNode := func(name ids.Node, health pb.NodeHealth, departure pb.Departure, slotCount uint32, labels map[string]string) *pb.NodeStatus {
		record := &pb.NodeRecord{Peer: &pb.Peer{Name: name}, Departure: departure, Draining: departure != 0, Slots: slotCount, Labels: labels}
		return &pb.NodeStatus{Record: record, Health: health}
	}
	const alive, dead, complete = pb.NodeHealth_NODE_HEALTH_ALIVE, pb.NodeHealth_NODE_HEALTH_DEAD, pb.Departure_DEPARTURE_COMPLETE
	nodes := []*pb.NodeStatus{
		newNode("in service", alive, 0, 2, nil), newNode("crashed", dead, 0, 2, nil), newNode("exiting", alive, complete, 2, nil),
		newNode("departed", dead, complete, 2, nil),
		newNode("last with its label", dead, complete, 2, map[string]string{"os": "macos"}), newNode("largest", dead, complete, 4, nil),
		newNode("timed out", dead, pb.Departure_DEPARTURE_BEGUN, 2, nil), newNode("spot", dead, 0, 2, map[string]string{"spot": "true"}),
	}
	startTime := time.Unix(1, 0)
	removable, absences := absenceTracker(nil).listRemovableNodes(nodes, startTime)
	require.Equal(t, nodes[3:4], removable)
	removable, _ = absences.listRemovableNodes(nodes, startTime.Add(absenceTimeout))
	require.Equal(t, nodes[3:], removable)
}
