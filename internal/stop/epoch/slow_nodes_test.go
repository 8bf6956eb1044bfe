package epoch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/stop/snapshot"
)

// stopWithLateNodes pauses the build. The nodes from firstLateIndex on report after delay, of which they spend gateTime behind the gate.
func (f *fixture) stopWithLateNodes(firstLateIndex int, delay, gateTime time.Duration) {
	f.pauseBuild()
	for node := range f.nodes {
		report, arrivalTime := f.newReport(node), f.now
		if node >= firstLateIndex {
			report.TotalNs, arrivalTime = int64(gateTime), f.now.Add(delay)
		}
		f.HandleReport(getNodeName(node), snapshot.PrepareReport(report), arrivalTime)
	}
	f.collectEffects()
	f.resumeBuild()
}

func TestSlowNodeIsDirectedFirst(t *testing.T) {
	f := newFixture(t, 100)
	f.stopWithLateNodes(99, 20*time.Millisecond, 0)
	f.pauseBuild()
	require.EqualValues(t, "node-99", f.directedNodes[0])
}

func TestTimeBehindTheGateDoesNotChangeTheOrderOfDirectives(t *testing.T) {
	f := newFixture(t, 100)
	f.stopWithLateNodes(99, 50*time.Millisecond, 50*time.Millisecond)
	f.pauseBuild()
	require.EqualValues(t, "node-99", f.directedNodes[len(f.directedNodes)-1])
}
