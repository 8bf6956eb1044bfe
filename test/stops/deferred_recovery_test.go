package stops_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestRefreshCompletesAStopAfterTheRecoveryOfAPendingRestart(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	build := cluster.SubmitProgram("def main():\n    print('waiting')\n    receive_message()\n")
	cluster.WaitForLog(build, "waiting")
	before := e2e.FindThread(t, cluster.PauseBuild(build), "main")
	cluster.RunAllstop("restart", build, fmt.Sprint(before.ID)).RequireSuccess(t)
	cluster.KillMember(before.Node)
	harness.WaitUntil(t, "the stop is partial", func() bool { return !cluster.InspectBuild(build).Complete })
	require.Equal(t, before.Frames[0].Function, e2e.FindThread(t, cluster.WaitForCompleteStop(build), "main").Frames[0].Function)
	harness.WaitUntil(t, "the thread has restarted", func() bool {
		cluster.RunAllstop("resume", build).RequireSuccess(t)
		return e2e.FindThread(t, cluster.PauseBuild(build), "main").Attempt == 2
	})
}
