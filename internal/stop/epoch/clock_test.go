package epoch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestNodeThatStartsLateGetsANewClockReading(t *testing.T) {
	f := newFixture(t, 1)
	f.pauseBuild()
	f.confirmNodes(0)
	participant := epoch.NewParticipant(0)
	deliverDirective := func(delay time.Duration) {
		directive := f.getDirective(0)
		directive.Breakpoints = nil
		f.advanceTime(delay)
		status := participant.ApplyDirective(1, directive, false, directive.ClockNs).GateStatus
		require.NotNil(t, status)
		f.HandleGateStatus(getNodeName(0), status, f.now)
		f.collectEffects()
	}
	f.resumeBuild()
	deliverDirective(time.Second)
	require.Len(t, f.directedNodes, 1)
	require.Equal(t, pb.Mode_MODE_RUN, f.getDirective(0).Mode)
	require.EqualValues(t, time.Second, f.getDirective(0).ClockNs)
	deliverDirective(time.Millisecond)
	require.Empty(t, f.directedNodes)
}
