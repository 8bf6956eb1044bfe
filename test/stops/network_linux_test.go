package stops_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/testnet"
)

// attachSession attaches an adapter on the client's host.
func attachSession(t *testing.T, pool *harness.Pool, build string) *dapclient.Client {
	client := pool.Client.StartAdapter()
	arguments := dapclient.Object{"build": build, "config": pool.Client.ConfigPath}
	require.NoError(t, client.BeginSession(harness.NewContext(t), "attach", arguments, func() error { return nil }))
	return client
}

func pauseBuild(t *testing.T, cluster *harness.Cluster, build string) dapclient.Snapshot {
	cluster.RunAllstop("pause", build).RequireSuccess(t)
	return cluster.InspectBuild(build)
}

// The commands have no effect outside the node, so nothing but the debugger needs their results to be replicated.
func TestShownVariableSurvivesTheLossOfAnIsolatedNode(t *testing.T) {
	// The cut stays, or the kernel would still deliver the records in the sockets of the killed node.
	checkShownVariable(t, func(*harness.Pool, string) {})
}

func TestShownVariableSurvivesTheRestartOfAnIsolatedNode(t *testing.T) {
	checkShownVariable(t, func(pool *harness.Pool, node string) {
		pool.GetDaemon(node).StartProcess()
		pool.Network.HealFaults()
	})
}

// checkShownVariable kills the isolated node of main during a stop, and calls afterKill before the resume.
func checkShownVariable(t *testing.T, afterKill func(pool *harness.Pool, node string)) {
	t.Parallel()
	pool, ctx := harness.StartNetworkPool(t, nil, make([][]string, 4)), harness.NewContext(t)
	directory := t.TempDir()
	build := pool.Client.SubmitProgram(`
def run_after_file(name, script):
    return run_command(["sh", "-c", 'cd "$0"; until test -e %s; do sleep 0.02; done; %s' % (name, script), get_param("directory")]).stdout.strip()
def main():
    print("node:", get_node().name)
    values = [run_after_file("cut", "cat /proc/sys/kernel/random/uuid")]
    run_after_file("cut", "echo >read")
    run_after_file("killed", "true")
    return values
`, "directory="+directory)
	_, node, _ := strings.Cut(strings.TrimSpace(pool.Client.WaitForLog(build, "node:")), "node: ")
	client := attachSession(t, pool, build)
	pool.Network.CutTraffic(node, "node-*")
	e2e.CreateFile(t, filepath.Join(directory, "cut"))
	e2e.WaitForFile(t, filepath.Join(directory, "read"))
	pool.Client.RunAllstop("pause", build).RequireSuccess(t)
	_, err := client.WaitForStop(ctx)
	require.NoError(t, err)
	harness.WaitForCompleteSnapshot(t, client)
	frames, err := client.GetStack(ctx, 1)
	require.NoError(t, err)
	frameID := frames[len(frames)-1].Id

	isolatedContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	shown, err := client.EvaluateExpression(isolatedContext, frameID, "values[-1]")
	if err != nil {
		require.ErrorIs(t, err, context.DeadlineExceeded)
		pool.Network.HealFaults()
		shown, err = client.EvaluateExpression(ctx, frameID, "values[-1]")
		require.NoError(t, err)
	}
	require.Len(t, shown, 38, "a UUID in quotes")
	pool.GetDaemon(node).KillProcess()
	afterKill(pool, node)
	e2e.CreateFile(t, filepath.Join(directory, "killed"))
	pool.Client.RunAllstop("resume", build).RequireSuccess(t)
	require.Contains(t, string(pool.Client.WaitForBuild(build).Result), shown)
}

// Each thread has as many unread messages as it has printed lines, or one fewer.
func TestCompleteStopHasAllEarlierLinesOnASlowNetwork(t *testing.T) {
	t.Parallel()
	pool := harness.StartNetworkPool(t, nil, make([][]string, 3))
	build := pool.Client.SubmitProgram(`
def work():
    while True:
        print("line of", get_current_thread().id, "ends")
        send_message(get_current_thread(), None)
        sleep_ms(15)
def main():
    join_thread([spawn_thread(work) for _ in range(3)][0])
`)
	pool.Client.WaitForLog(build, "line of 4 ends")
	pool.Network.SetConditions("node-*", "*", testnet.Conditions{RoundTrip: 70 * time.Millisecond})
	completeCount := 0
	harness.WaitUntil(t, "three stops were complete", func() bool {
		time.Sleep(100 * time.Millisecond)
		if snapshot := pauseBuild(t, pool.Client, build); snapshot.Complete {
			completeCount++
			log := pool.Client.RunAllstop("logs", build).RequireSuccess(t)
			for _, thread := range snapshot.Threads[1:] {
				require.Positive(t, thread.PendingCount)
				require.Contains(t, []int{0, 1}, strings.Count(log, fmt.Sprint("line of ", thread.ID, " ends"))-thread.PendingCount)
			}
		}
		pool.Client.RunAllstop("resume", build).RequireSuccess(t)
		return completeCount == 3
	})
}

func TestStopListsThreadsOfANodeThatSplitsOffWithTheCoordinator(t *testing.T) {
	t.Parallel()
	const threadCount = 41
	pool := harness.StartNetworkPool(t, nil, make([][]string, 4))
	build := pool.Client.SubmitProgram(`
def work(parent):
    send_message(parent, None)
    receive_message()
def main():
    threads = [spawn_thread(work, get_current_thread()) for _ in range(40)]
    [receive_message() for _ in threads]
    print("node:", get_node().name)
    receive_message()
`)
	_, node, _ := strings.Cut(strings.TrimSpace(pool.Client.WaitForLog(build, "node:")), "node: ")
	coordinator := pool.GetCoordinator(build).Name
	pool.Network.CutTraffic(coordinator, "*")
	pool.Network.CutTraffic(node, "*")
	snapshot := pauseBuild(t, pool.Client, build)
	require.False(t, snapshot.Complete)
	require.Len(t, snapshot.Threads, threadCount)
	require.Contains(t, []string{"unreachable", "lost"}, e2e.FindThread(t, snapshot, "main").State)
}

// The last line is printed 100 ms before main fails, and takes 300 ms to the coordinator.
func TestFailedBuildKeepsLinesThatWereOnTheirWay(t *testing.T) {
	t.Parallel()
	pool := harness.StartNetworkPool(t, nil, [][]string{{"--label", "name=node-0"}, {"--label", "name=node-1"}, nil})
	build := pool.Client.SubmitProgram(`
def work(deadline):
    print("node:", get_node().name)
    sleep_until_ms(deadline)
    print("last line")
def main():
    deadline = get_time_ms() + 1500
    spawn_thread(work, deadline, labels = {"name": "node-1" if get_node().name == "node-0" else "node-0"})
    sleep_until_ms(deadline + 100)
    fail("expected")
`)
	_, node, _ := strings.Cut(strings.Split(pool.Client.WaitForLog(build, "node:"), "\n")[0], "node: ")
	pool.Network.SetConditions(node, "controller-*", testnet.Conditions{RoundTrip: 600 * time.Millisecond})
	e2e.RequireFailure(t, pool.Client.WaitForBuild(build), "expected")
	pool.Network.HealFaults()
	require.Contains(t, pool.Client.RunAllstop("logs", build).RequireSuccess(t), "last line")
}
