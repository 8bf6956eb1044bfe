package membership

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// Each letter is the zone of a router, or "_" for none. A capital is the zone of a node that is no router.
func TestNoRouterJoinsTheOnlyZoneOfTheOthers(t *testing.T) {
	createRecord := func(index int, letter string) *pb.NodeRecord {
		zone := strings.ToLower(letter)
		return &pb.NodeRecord{Peer: &pb.Peer{Name: ids.Node(fmt.Sprint("n", index))}, Router: zone == letter, Labels: map[string]string{ZoneLabel: strings.Trim(zone, "_")}}
	}
	for _, test := range []struct {
		registered, added string
		isRefused         bool
	}{
		{"", "a", false}, {"A", "a", false}, {"a", "a", true}, {"aaB", "a", true}, {"a", "A", false},
		{"a", "b", false}, {"ab", "a", false}, {"a_", "a", false}, {"__", "_", false},
	} {
		var registered []*pb.NodeRecord
		for index, letter := range test.registered {
			registered = append(registered, createRecord(index, string(letter)))
		}
		err := CheckRouterZone(registered, createRecord(len(registered), test.added))
		require.Equal(t, test.isRefused, err != nil, "%s joins %s: %v", test.added, test.registered, err)
		for _, record := range registered {
			require.NoError(t, CheckRouterZone(registered, record), "a restart among %s", test.registered)
		}
	}
}

func TestControllersAreSpreadOnlyIfAMajorityIsOutsideEachZone(t *testing.T) {
	for zones, expected := range map[string]bool{"abc": true, "aabbc": true, "": false, "a": false, "ab": false, "aab": false, "aabc": false, "ab_": false} {
		voters := map[string]string{}
		for index, zone := range zones {
			voters[fmt.Sprint("c", index)] = strings.Trim(string(zone), "_")
		}
		require.Equal(t, expected, AreControllersSpread(voters), zones)
	}
}
