package epoch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/stop/epoch"
	"allstop/internal/stop/snapshot"
)

// stopWithLateNodes pauses the build. The nodes from firstLateIndex on report after delay, of which they spend gateTime behind the gate.
func (f *fixture) stopWithLateNodes(firstLateIndex int, delay, gateTime time.Duration) (outliers []ids.Node) {
	f.pauseBuild()
	for node := range f.nodes {
		report, arrivalTime := f.newReport(node), f.now
		if node >= firstLateIndex {
			report.TotalNs, arrivalTime = int64(gateTime), f.now.Add(delay)
		}
		f.HandleReport(getNodeName(node), snapshot.PrepareReport(report), arrivalTime)
	}
	outliers = f.TakeEffects().Outliers
	f.resumeBuild()
	return outliers
}

func TestSlowNodeIsAnOutlierAndIsDirectedFirst(t *testing.T) {
	f := newFixture(t, 100)
	require.Equal(t, []ids.Node{"node-99"}, f.stopWithLateNodes(99, 20*time.Millisecond, 0))
	f.pauseBuild()
	require.EqualValues(t, "node-99", f.directedNodes[0])
}

func TestOutliersAreFewAndWellBehindTheMedian(t *testing.T) {
	f := newFixture(t, 100)
	require.Len(t, f.stopWithLateNodes(60, 20*time.Millisecond, 0), 3)
	require.Empty(t, f.stopWithLateNodes(10, 100*time.Millisecond, 0), "most nodes are slow")
	require.Empty(t, f.stopWithLateNodes(99, 9*time.Millisecond, 0))
	require.Empty(t, f.stopWithLateNodes(99, 50*time.Millisecond, 45*time.Millisecond), "its threads take long turns")
	require.Empty(t, newFixture(t, epoch.MinRankedCount-1).stopWithLateNodes(epoch.MinRankedCount-2, 50*time.Millisecond, 0))
}
