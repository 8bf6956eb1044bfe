package membership

import (
	"fmt"
	"maps"
	"slices"

	"allstop/internal/base/pb"
)

// ComputeTolerance returns the failures that the pool would survive now, each by itself.
func ComputeTolerance(nodes []*pb.NodeStatus, controllers []*pb.ControllerStatus) *pb.Tolerance {
	census := NewCensus(nodes)
	voters := slices.DeleteFunc(slices.Clone(controllers), (*pb.ControllerStatus).GetLearner)
	routers := slices.DeleteFunc(slices.Clone(nodes), func(node *pb.NodeStatus) bool {
		return !node.GetRecord().GetRouter() || node.GetHealth() == pb.NodeHealth_NODE_HEALTH_DEAD
	})
	tolerance := &pb.Tolerance{
		NodeCount:       uint32(census.GetFailedNodeCount()),
		ControllerCount: uint32(max(countSpareVoters(voters, ""), 0)),
		ZoneProblem:     findZoneProblem(census, voters, routers),
		SpotProblem:     findSpotProblem(census, routers),
	}
	for _, node := range nodes {
		applyCopyProtection(tolerance, node)
	}
	return tolerance
}

// applyCopyProtection removes from tolerance the failures for which the artifacts of node still lack copies, as after the pool has grown.
func applyCopyProtection(tolerance *pb.Tolerance, node *pb.NodeStatus) {
	protection := node.GetLoad().GetCopyProtection()
	if protection == nil || node.Health == pb.NodeHealth_NODE_HEALTH_DEAD {
		return
	}
	name := node.Record.GetPeer().GetName()
	tolerance.NodeCount = min(tolerance.NodeCount, protection.NodeCount)
	if tolerance.ZoneProblem == "" && !protection.CoversZone {
		tolerance.ZoneProblem = fmt.Sprintf("node %s has not finished copying its artifacts to other zones", name)
	}
	if tolerance.SpotProblem == "" && !protection.CoversSpotNodes && GetFailureDomains(node.Record).IsSpot {
		tolerance.SpotProblem = fmt.Sprintf("node %s has not finished copying its artifacts to nodes without --spot", name)
	}
}

// countSpareVoters returns by how many the ready voters outside lostZone exceed the smallest majority. lostZone may be "".
func countSpareVoters(voters []*pb.ControllerStatus, lostZone string) int {
	count := -(len(voters)/2 + 1)
	for _, voter := range voters {
		count += countTrue(voter.Ready && (lostZone == "" || voter.Zone != lostZone))
	}
	return count
}

// haveAllLabel reports whether there are routers, and all have the label. The controllers would then get all messages at once.
func haveAllLabel(routers []*pb.NodeStatus, key, value string) bool {
	return len(routers) > 0 && !slices.ContainsFunc(routers, func(router *pb.NodeStatus) bool { return router.Record.Labels[key] != value })
}

func findZoneProblem(census Census, voters []*pb.ControllerStatus, routers []*pb.NodeStatus) string {
	if len(census.zoneCounts) == 0 {
		return "no node in service has the label " + ZoneLabel
	}
	nodeCounts := map[string]int{}
	for _, router := range routers {
		nodeCounts[router.Record.Labels[ZoneLabel]] = 0
	}
	for _, voter := range voters {
		if voter.Ready && voter.Zone == "" {
			return fmt.Sprintf("controller %s has no --zone", voter.Name)
		}
		nodeCounts[voter.Zone] = 0
	}
	for zone, count := range census.zoneCounts {
		nodeCounts[zone.Value()] = count
	}
	delete(nodeCounts, "")
	for _, zone := range slices.Sorted(maps.Keys(nodeCounts)) {
		switch {
		case census.nodeCount-nodeCounts[zone] < minNodeCount:
			return fmt.Sprintf("fewer than %d nodes in service are outside zone %s", minNodeCount, zone)
		case countSpareVoters(voters, zone) < 0:
			return fmt.Sprintf("the ready controllers outside zone %s are no majority", zone)
		case haveAllLabel(routers, ZoneLabel, zone):
			return fmt.Sprintf("all dedicated routers are in zone %s", zone)
		}
	}
	return ""
}

func findSpotProblem(census Census, routers []*pb.NodeStatus) string {
	if census.spotCount > 0 && census.nodeCount-census.spotCount < minNodeCount {
		return fmt.Sprintf("fewer than %d nodes in service run without --spot", minNodeCount)
	}
	if haveAllLabel(routers, SpotLabel, "true") {
		return "all dedicated routers run with --spot"
	}
	return ""
}
