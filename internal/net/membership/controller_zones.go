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
	if len(after) < minSpreadCount {
		return nil
	}
	for _, zone := range after {
		if _, leadBefore := countLead(before, zone); zone != "" {
			if names, lead := countLead(after, zone); lead > max(leadBefore, 0) {
				return fmt.Errorf("%d of the %d controllers (%s) would be in zone %s, whose loss would stop the pool; add a controller in another zone first",
					len(names), len(after), strings.Join(names, ", "), zone)
			}
		}
	}
	return nil
}

// countLead returns the voters in zone, and by how many they outnumber the others.
func countLead(voterZones map[string]string, zone string) (names []string, lead int) {
	names = slices.DeleteFunc(slices.Sorted(maps.Keys(voterZones)), func(name string) bool { return voterZones[name] != zone })
	return names, 2*len(names) - len(voterZones)
}
