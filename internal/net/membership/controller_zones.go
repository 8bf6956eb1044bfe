package membership

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"allstop/internal/base/pb"
)

// minSpreadCount is the least number of zones, and of voters, with which no zone needs to have a majority of the voters.
const minSpreadCount = 3

// HasZonesForControllers reports whether the nodes in service are in enough zones for the controllers to survive the loss of each.
func HasZonesForControllers(nodes []*pb.NodeStatus) bool {
	return len(NewCensus(nodes).zoneCounts) >= minSpreadCount
}

// CheckControllerZones refuses a change of the voters, given by their zones, that creates or enlarges a majority in one zone.
// A pool that has such a majority can therefore still get out of it, one change at a time.
func CheckControllerZones(before, after map[string]string) error {
	if problem := describeNewMajority(before, after); problem != "" {
		return fmt.Errorf("%s; add a controller in another zone first", problem)
	}
	return nil
}

// CheckFirstControllerZones refuses a new pool whose voters, given by their zones, have a majority in one zone.
func CheckFirstControllerZones(zones map[string]string) error {
	if problem := describeNewMajority(nil, zones); problem != "" {
		return fmt.Errorf("%s; use three zones, or create the pool without --zone", problem)
	}
	return nil
}

// AreControllersSpread reports whether each voter has a zone, and those outside any one zone are a majority.
func AreControllersSpread(zones map[string]string) bool {
	for _, zone := range zones {
		if _, lead := countLead(zones, zone); zone == "" || lead >= 0 {
			return false
		}
	}
	return len(zones) > 0
}

// describeNewMajority returns "" unless a zone has a majority in after, and a larger one than in before.
func describeNewMajority(before, after map[string]string) string {
	if len(after) < minSpreadCount {
		return ""
	}
	for _, zone := range after {
		if _, leadBefore := countLead(before, zone); zone != "" {
			if names, lead := countLead(after, zone); lead > max(leadBefore, 0) {
				return fmt.Sprintf("%d of the %d controllers (%s) would be in zone %s, whose loss would stop the pool",
					len(names), len(after), strings.Join(names, ", "), zone)
			}
		}
	}
	return ""
}

// countLead returns the voters in zone, and by how many they outnumber the others.
func countLead(voterZones map[string]string, zone string) (names []string, lead int) {
	names = slices.DeleteFunc(slices.Sorted(maps.Keys(voterZones)), func(name string) bool { return voterZones[name] != zone })
	return names, 2*len(names) - len(voterZones)
}
