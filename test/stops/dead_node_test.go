package stops_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
)

func TestThreadOfANodeThatDiesDuringAStopIsNoLongerShownAsStopped(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	build := cluster.SubmitProgram(`
def main():
    print("started")
    sleep_ms(3600000)
`)
	cluster.WaitForLog(build, "started")
	cluster.RunAllstop("pause", build).RequireSuccess(t)
	thread := e2e.FindThread(t, cluster.WaitForCompleteStop(build), "main")
	require.Equal(t, "stopped", thread.State)
	cluster.KillMember(thread.Node)
	knownbug.AllowFailure(t, "K37", false, e2e.FindThread(t, cluster.InspectBuild(build), "main").State == "stopped")
}
