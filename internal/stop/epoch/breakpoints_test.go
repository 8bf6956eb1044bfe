package epoch_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestReportConfirmsOnlyTheBreakpointsOfItsDirective(t *testing.T) {
	f := newFixture(t, 2)
	f.pauseBuild()
	require.NotNil(t, f.getDirective(0).Breakpoints)
	f.confirmNodes(0, 1)
	f.resumeBuild()
	require.Nil(t, f.getDirective(0).Breakpoints)
	require.True(t, f.AreBreakpointsApplied())

	f.pauseBuild()
	changed := &pb.BreakpointSet{Attached: true, Breakpoints: []*pb.Breakpoint{{Id: 2}}}
	f.ReplaceBreakpoints(changed, f.now)
	f.confirmNodes(0, 1)
	f.resumeBuild()
	require.Same(t, changed, f.getDirective(0).Breakpoints)
	f.pauseBuild()
	require.Same(t, changed, f.getDirective(0).Breakpoints)
}

func TestOnlyANodeThatHasConfirmedTheStopNeedNotAcknowledgeTheBreakpointsOfItsResume(t *testing.T) {
	f := newFixture(t, 2)
	replaceBreakpoints := func(id uint32) {
		f.ReplaceBreakpoints(&pb.BreakpointSet{Attached: true, Breakpoints: []*pb.Breakpoint{{Id: id}}}, f.now)
		f.collectEffects()
	}
	acknowledgeDirective := func(node int) {
		require.False(t, f.getDirective(node).DefersAcknowledgement)
		require.False(t, f.AreBreakpointsApplied())
		f.HandleGateStatus(getNodeName(node), &pb.GateStatus{Sequence: f.getDirective(node).Sequence}, f.now)
	}
	f.pauseBuild()
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	replaceBreakpoints(2)
	f.resumeBuild()
	require.True(t, f.getDirective(0).DefersAcknowledgement)
	acknowledgeDirective(1)
	require.True(t, f.AreBreakpointsApplied())

	f.HandleSessionStart(getNodeName(0), f.now)
	f.collectEffects()
	acknowledgeDirective(0)
	require.True(t, f.AreBreakpointsApplied())

	replaceBreakpoints(3)
	acknowledgeDirective(1)
	acknowledgeDirective(0)
	require.True(t, f.AreBreakpointsApplied())
}

func TestNodeGetsALargeSetOfBreakpointsOnlyAfterItHasConfirmedThePreviousOne(t *testing.T) {
	f := newFixture(t, 1)
	var sentCount int
	for id := range uint32(10) {
		f.ReplaceBreakpoints(&pb.BreakpointSet{Attached: true, Breakpoints: []*pb.Breakpoint{{Id: id + 2, Condition: strings.Repeat("x", 1<<20)}}}, f.now)
		f.collectEffects()
		sentCount += len(f.directedNodes)
	}
	require.Equal(t, 1, sentCount)
	for range 2 {
		require.False(t, f.AreBreakpointsApplied())
		f.HandleGateStatus(getNodeName(0), &pb.GateStatus{Sequence: f.getDirective(0).Sequence}, f.now)
		f.collectEffects()
	}
	require.EqualValues(t, 11, f.getDirective(0).Breakpoints.Breakpoints[0].Id)
	require.True(t, f.AreBreakpointsApplied())
}

func TestBreakpointsOfAPartialStopAreUnconfirmedOnANodeThatMayStillRun(t *testing.T) {
	f := newFixture(t, 2)
	f.pauseBuild()
	f.confirmNodes(0)
	f.advanceTime(epoch.StopTimeout)
	f.ReplaceBreakpoints(&pb.BreakpointSet{Attached: true, Breakpoints: []*pb.Breakpoint{{Id: 2}}}, f.now)
	require.False(t, f.AreBreakpointsApplied())
	f.AnnounceMissingBreakpoints()
	require.Equal(t, "The breakpoints are not confirmed on node-1. Threads there can pass them until they are.", f.DescribeMissingBreakpoints())

	f.resumeBuild()
	f.HandleGateStatus(getNodeName(1), &pb.GateStatus{Sequence: f.getDirective(1).Sequence}, f.now)
	require.Empty(t, f.DescribeMissingBreakpoints())
}
