package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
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
	require.False(t, f.AreBreakpointsApplied())
}
