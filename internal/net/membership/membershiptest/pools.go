// Package membershiptest generates pools, and lists the failures that the manual promises they tolerate.
package membershiptest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

var zones = []string{"a", "a", "a", "b", "c"}

// DrawStatus gives node random labels, and sometimes an impairment or a drain.
func DrawStatus(random *rand.Rand, node *pb.NodeStatus) {
	node.Record.Labels = map[string]string{membership.ZoneLabel: zones[random.IntN(len(zones))], membership.SpotLabel: fmt.Sprint(random.IntN(2) == 0)}
	switch random.IntN(12) {
	case 0:
		node.Record.Draining = true
	case 1:
		node.Impairment = &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_DISK}
	case 2:
		node.Impairment = &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_LAG}
	case 3:
		node.Impairment = &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_MEMORY}
	}
}

// DrawLeavingNodes returns the indexes of a random number of nodes that get SIGTERM together. At least two nodes with a working disk stay in service.
func DrawLeavingNodes(random *rand.Rand, nodes []*pb.NodeStatus) (indexes []int) {
	stayingCount := 0
	for _, index := range random.Perm(len(nodes)) {
		if stayingCount < 2 && isInService(nodes[index]) {
			stayingCount++
		} else {
			indexes = append(indexes, index)
		}
	}
	if stayingCount < 2 {
		return nil
	}
	// More than half of the draws leave only those two, since a smaller group rarely has all copies of anything.
	return indexes[:min(len(indexes), 1+random.IntN(2*len(indexes)))]
}

// MarkAsLeaving changes node as the controllers do when its agent has announced its departure.
func MarkAsLeaving(node *pb.NodeStatus) {
	node.Record.Draining, node.Record.Departure = true, pb.Departure_DEPARTURE_BEGUN
}

func isInService(node *pb.NodeStatus) bool {
	return node.Health == pb.NodeHealth_NODE_HEALTH_ALIVE && !node.Record.Draining && node.Impairment.GetKind() != pb.ImpairmentKind_IMPAIRMENT_KIND_DISK
}

// ListToleratedFailures returns the indexes of the nodes of each group that docs/guarantees.md lets fail at once. It
// follows that page instead of the product's rule. Each node must have a zone.
func ListToleratedFailures(nodes []*pb.NodeStatus) (groups [][]int) {
	selectNodes := func(isSelected func(*pb.NodeStatus) bool) (indexes []int) {
		for index, node := range nodes {
			if isSelected(node) {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	inService := selectNodes(isInService)
	for first := range nodes {
		if len(inService) >= 3 {
			groups = append(groups, []int{first})
		}
		for second := range first {
			if len(inService) >= 4 {
				groups = append(groups, []int{second, first})
			}
		}
	}
	for _, label := range [][2]string{{membership.ZoneLabel, "a"}, {membership.ZoneLabel, "b"}, {membership.ZoneLabel, "c"}, {membership.SpotLabel, "true"}} {
		group := selectNodes(func(node *pb.NodeStatus) bool { return node.Record.Labels[label[0]] == label[1] })
		if outside := slices.DeleteFunc(slices.Clone(inService), func(index int) bool { return slices.Contains(group, index) }); len(outside) >= 2 && len(group) > 0 {
			groups = append(groups, group)
		}
	}
	return groups
}
