package stops_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestFailoverKeepsAStopOnADrainingNode(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	pool := harness.StartPool(t, nil, make([][]string, 5))
	cluster := pool.Client
	build := cluster.SubmitProgram("def main():\n    print('started')\n    sleep_ms(600000)\n")
	cluster.WaitForLog(build, "started")
	before := cluster.PauseBuildWithoutRefresh(build)
	cluster.RunAllstop("drain", e2e.FindThread(t, before, "main").Node, "--detach").RequireSuccess(t)
	pool.GetCoordinator(build).KillProcess()
	cluster.RunAllstop("drain", before.Threads[0].Node).RequireSuccess(t)
	after := cluster.WaitForCompleteStop(build)
	require.NotEqual(t, before.Threads[0].Node, after.Threads[0].Node)
	after.Threads[0].Node = before.Threads[0].Node
	require.Equal(t, before.Threads, after.Threads)
}

func TestRefreshShowsTheSameVariablesAfterARecovery(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 6)
	s := e2e.LaunchProgram(t, cluster, `
def run_counter(parent):
    count = 0
    send_message(parent, None)
    while True: count += 1
def main():
    spawn_thread(run_counter, get_current_thread(), labels = {"os": "linux"})
    receive_message()
    breakpoint()
`, nil)
	s.RequireStop()
	before := s.RequireCompleteSnapshot(cluster)
	counter := e2e.FindThread(t, before, "run_counter")
	readCount := func() (string, error) {
		frames, err := s.GetStack(s.Context, counter.ID)
		if err != nil || len(frames) == 0 {
			return "", errors.Join(err, errors.New("the thread has no stack"))
		}
		return s.EvaluateExpression(s.Context, frames[0].Id, "count")
	}
	expected, err := readCount()
	require.NoError(t, err)
	cluster.KillMember(counter.Node)
	harness.WaitUntil(t, "the stop has a new revision", func() bool { return cluster.InspectBuild(before.Build).Revision > before.Revision })
	after := cluster.WaitForCompleteStop(before.Build)
	harness.WaitUntil(t, "the session has that revision", func() bool { return s.RequireSnapshot().Revision == after.Revision })
	actual, err := readCount()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestPauseEndsWhileMainHasNoNode(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	pool := harness.StartPool(t, []string{"--max-running-builds", "1"}, make([][]string, 2))
	cluster := pool.Client
	running := cluster.SubmitProgram("def main(): sleep_ms(600000)\n")
	build := cluster.SubmitProgram("def main(): return 1\n")
	for _, node := range pool.Nodes {
		node.KillProcess()
	}
	harness.WaitUntil(t, "both nodes are dead", func() bool { return strings.Count(cluster.RunAllstop("nodes").RequireSuccess(t), "dead") >= 2 })
	cluster.RunAllstop("kill", running).RequireSuccess(t)
	harness.WaitUntil(t, "the second build has left the queue", func() bool { return !strings.Contains(cluster.RunAllstop("ps").RequireSuccess(t), "queued") })
	cluster.RunAllstop("pause", build).RequireSuccess(t)
	require.Equal(t, "unconfirmed", e2e.FindThread(t, cluster.InspectBuild(build), "main").State)
	for _, node := range pool.Nodes {
		node.StartProcess()
	}
	harness.WaitUntil(t, "refresh completes the stop", func() bool {
		return harness.DecodeJSON[dapclient.Snapshot](t, cluster.RunAllstop("refresh", build, "--json").RequireSuccess(t)).Complete
	})
	require.Equal(t, "queued", e2e.FindThread(t, cluster.InspectBuild(build), "main").Activity)
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	e2e.RequireResult(t, "1", cluster.WaitForBuild(build))
}
