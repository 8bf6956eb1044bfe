//go:build linux

package native_test

import (
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// A convenience variable lasts as long as its GDB, and so does a query in progress.
func TestRevisionOfAStopKeepsItsGDB(t *testing.T) {
	t.Parallel()
	directory, cluster, ctx := writeParserProject(t), harness.StartCluster(t, 4, "--controllers", "1"), harness.NewContext(t)
	e := launchParser(t, cluster, directory, dapclient.Object{"program": directory + "/build.star"}, dap.SourceBreakpoint{Line: 9, Condition: "depth == 2"})
	stop, frame := e.waitForHit(9, 2)
	_, err := e.EvaluateExpression(ctx, frame.Id, "$marker = 42")
	require.NoError(t, err)
	snapshot := harness.WaitForCompleteSnapshot(t, e.Client)
	e.TakeEvents("allstop/revision")
	victim := e2e.FindThread(t, snapshot, "main").Node
	if victim == e2e.FindThread(t, snapshot, "run_parser").Node {
		t.Skip("both threads are on one node")
	}
	cluster.KillMember(victim)
	_, err = e.WaitForEvent(ctx, "allstop/revision")
	require.NoError(t, err)
	value, err := e.EvaluateExpression(ctx, findFrame(t, e.Client, stop.ThreadId, "parse").Id, "$marker + depth")
	require.NoError(t, err)
	require.Equal(t, "44", value)
}
