package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
)

func TestOnlyACommandThatAHandoverHasMovedBeginsToWaitForASlot(t *testing.T) {
	createSnapshot := func(node, activity string, waitsForSlot bool) *dapclient.Snapshot {
		return &dapclient.Snapshot{Threads: []dapclient.Thread{{ID: 1, Node: node, Activity: activity, WaitsForSlot: waitsForSlot}}}
	}
	for _, test := range []struct {
		previous, next *dapclient.Snapshot
		isAllowed      bool
	}{
		{createSnapshot("a", "command", false), createSnapshot("b", "command", true), true},
		{createSnapshot("a", "command", true), createSnapshot("b", "command", true), true},
		{createSnapshot("a", "sleep", false), createSnapshot("b", "sleep", false), true},
		{createSnapshot("a", "command", false), createSnapshot("a", "command", false), true},
		{createSnapshot("a", "command", false), createSnapshot("a", "command", true), false},
		{createSnapshot("a", "command", false), createSnapshot("b", "command", false), false},
		{createSnapshot("a", "command", true), createSnapshot("b", "command", false), false},
		{createSnapshot("a", "sleep", false), createSnapshot("b", "sleep", true), false},
	} {
		require.Equal(t, test.isAllowed, isResultOfHandover(test.previous, test.next), "%+v became %+v", test.previous.Threads, test.next.Threads)
	}
}
