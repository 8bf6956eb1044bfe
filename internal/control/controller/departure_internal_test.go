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

func TestNodesOfAShutDownPoolStayRegistered(t *testing.T) {
	var nodes []*pb.NodeStatus
	for _, name := range []ids.Node{"first", "second"} {
		record := &pb.NodeRecord{Peer: &pb.Peer{Name: name}, Departure: pb.Departure_DEPARTURE_BEGUN, Draining: true}
		nodes = append(nodes, &pb.NodeStatus{Record: record, Health: pb.NodeHealth_NODE_HEALTH_DEAD})
	}
	var absences absenceTracker
	now := time.Unix(1, 0)
	listRemovableAfter := func(duration time.Duration) (removable []*pb.NodeStatus) {
		now = now.Add(duration)
		removable, absences = absences.listRemovableNodes(nodes, now)
		return removable
	}
	require.Empty(t, listRemovableAfter(0))
	require.Empty(t, listRemovableAfter(2*absenceTimeout))

	nodes[0] = &pb.NodeStatus{Record: &pb.NodeRecord{Peer: nodes[0].Record.Peer}, Health: pb.NodeHealth_NODE_HEALTH_ALIVE}
	require.Empty(t, listRemovableAfter(absenceTimeout/2))
	require.Equal(t, nodes[1:], listRemovableAfter(absenceTimeout/2))
}

func TestRouterThatCouldNotRejoinStaysRegisteredForARestart(t *testing.T) {
	for otherZone, expectedCount := range map[string]int{"a": 0, "b": 1} {
		newRouter := func(name ids.Node, zone string, health pb.NodeHealth, departure pb.Departure) *pb.NodeStatus {
			record := &pb.NodeRecord{Peer: &pb.Peer{Name: name}, Router: true, Departure: departure, Labels: map[string]string{"zone": zone}}
			return &pb.NodeStatus{Record: record, Health: health}
		}
		removable, _ := absenceTracker(nil).listRemovableNodes([]*pb.NodeStatus{
			newRouter("departed", "a", pb.NodeHealth_NODE_HEALTH_DEAD, pb.Departure_DEPARTURE_COMPLETE),
			newRouter("other", otherZone, pb.NodeHealth_NODE_HEALTH_ALIVE, pb.Departure_DEPARTURE_UNSPECIFIED),
		}, time.Unix(1, 0))
		require.Len(t, removable, expectedCount)
	}
}
