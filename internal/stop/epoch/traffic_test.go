package epoch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/stop/epoch"
)

func TestOnlyOutstandingNodesArePingedAndAtMostFourTimes(t *testing.T) {
	f := newFixture(t, 3)
	f.pauseBuild()
	f.confirmNodes(0, 2)
	var pings []ids.Node
	for end := f.now.Add(epoch.StopTimeout); !f.now.After(end); f.now = f.now.Add(time.Millisecond) {
		f.HandleTimeout(f.now)
		effects := f.TakeEffects()
		require.Empty(t, effects.Directives)
		pings = append(pings, effects.Pings...)
	}
	require.Equal(t, []ids.Node{"node-1", "node-1", "node-1", "node-1"}, pings)
	f.requireStop(1, 1, "s?s")
}

func TestAllNodesShareTheDirectiveToStop(t *testing.T) {
	f := newFixture(t, 2)
	f.requestStop(0)
	f.sendReport(0, f.newReport(0, newHit(5, 1)))
	f.sendReport(1, f.newReport(1, newHit(9, 2)))
	f.resumeBuild()
	f.PauseBuild("ada", f.now)
	broadcasts := f.TakeEffects().Directives
	require.Len(t, broadcasts, 1)
	require.Equal(t, []ids.Node{"node-0", "node-1"}, broadcasts[0].Nodes)
}
