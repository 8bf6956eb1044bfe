package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each letter is the zone of a voter, or "_" for none.
func TestNoChangeOfControllersGivesAZoneALargerMajority(t *testing.T) {
	parseVoters := func(zones string) map[string]string {
		voters := map[string]string{}
		for index, zone := range zones {
			if name := fmt.Sprint("c", index); zone == '_' {
				voters[name] = ""
			} else {
				voters[name] = string(zone)
			}
		}
		return voters
	}
	for _, test := range []struct {
		before, after string
		isRefused     bool
	}{
		{"abc", "abca", false}, {"abca", "bca", false}, {"abca", "aca", true}, {"abca", "abcaa", true},
		{"aab", "aabc", false}, {"aab", "aaba", true}, {"aaa", "aaab", false}, {"aaab", "aab", false}, {"aaab", "aaa", true},
		{"a", "aa", false}, {"aa", "aaa", true}, {"aab", "aa", false}, {"___", "____", false}, {"aab", "aab", false},
	} {
		err := CheckControllerZones(parseVoters(test.before), parseVoters(test.after))
		require.Equal(t, test.isRefused, err != nil, "%s to %s: %v", test.before, test.after, err)
	}
}
