package recovery_test

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestLeavingALaggingNodeEndsAndDelaysNoCommand(t *testing.T) {
	harness.SkipUnlessLong(t)
	p := startHandoverPool(t, 3, "--slots", "2")
	build := p.submitProgram(`
def repeat_command(node_name):
    while get_node().name == node_name:
        run_command(["sh", "-c", 'echo tick >> "$0.ticks"', get_param("release")])
        sleep_ms(100)
def main():
    node_name = get_node().name
    threads = [spawn_thread(repeat_command, node_name) for _ in range(6)]
    run_command(["sh", "-c", 'echo run >> "$0.runs"; until [ -e "$0" ]; do sleep 0.05; done', get_param("release")])
    return [join_thread(thread) for thread in threads] and "moved"
`)
	countTicks := func() int { return strings.Count(e2e.ReadFile(p.releasePath+".ticks"), "tick") }
	e2e.WaitForFile(t, p.releasePath+".runs")
	e2e.WaitForFile(t, p.releasePath+".ticks")
	node := p.findNode(p.Client.PauseBuild(build), "main")
	p.Client.RunAllstop("resume", build).RequireSuccess(t)
	defer startStalls(t, node.GetPID(), lagScenario{stallDuration: 270 * time.Millisecond, runDuration: 60 * time.Millisecond})()
	p.waitForHandoverPlan()

	p.Client.RunAllstop("pause", build).RequireSuccess(t)
	time.Sleep(3 * time.Second) // A drain gives up commands that a stop has frozen for 2 s.
	p.Client.RunAllstop("resume", build).RequireSuccess(t)
	tickCount := countTicks()
	harness.WaitUntil(t, "further commands run beside that of main", func() bool { return countTicks() >= tickCount+5 })
	p.requireResult(build, `"moved"`)
	require.Equal(t, 1, p.countRuns())
}

// startStalls suspends the process pid periodically, until stop is called.
func startStalls(t *testing.T, pid int, scenario lagScenario) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			_ = syscall.Kill(pid, syscall.SIGSTOP)
			time.Sleep(scenario.stallDuration)
			_ = syscall.Kill(pid, syscall.SIGCONT)
			time.Sleep(scenario.runDuration)
		}
	})
	return func() { cancel(); group.Wait() }
}

func TestThreadsLeaveALaggingNodeWhileItIsAlive(t *testing.T) {
	// The agent runs for a tenth of the time, as under a CPU quota. Missed stops would be a second reason to leave.
	requireThreadsLeave(t, lagScenario{stallDuration: 270 * time.Millisecond, runDuration: 30 * time.Millisecond, expectedReason: "the agent often waits"})
}

func TestThreadsLeaveANodeThatRepeatedlyMissesStops(t *testing.T) {
	// Most of the agent's own timers are on time.
	requireThreadsLeave(t, lagScenario{stallDuration: 700 * time.Millisecond, runDuration: 1500 * time.Millisecond, hasStops: true, expectedReason: "the node repeatedly misses"})
}

type lagScenario struct {
	stallDuration, runDuration time.Duration
	// hasStops is set if the build is stopped repeatedly before its threads move.
	hasStops       bool
	expectedReason string
}

// connectToCoordinator returns cluster with a client that asks only the coordinator of its one build, and the path of that controller's log.
// Each controller receives a node's heartbeats separately, so only this one must know of an impairment before the threads move.
func connectToCoordinator(t *testing.T, cluster *harness.Cluster) (connected *harness.Cluster, logPath string) {
	listing := harness.DecodeJSON[struct {
		Builds []struct{ Coordinator string }
	}](t, cluster.RunAllstop("ps", "--json").RequireSuccess(t))
	coordinator := cluster.GetMember(listing.Builds[0].Coordinator)
	content, err := os.ReadFile(cluster.ConfigPath)
	require.NoError(t, err)
	config := harness.DecodeJSON[map[string]any](t, content)
	config["controllers"] = []string{coordinator.Address}
	content, err = json.Marshal(config)
	require.NoError(t, err)
	connected = cluster.WithTest(t)
	connected.ConfigPath = filepath.Join(t.TempDir(), "client.json")
	require.NoError(t, os.WriteFile(connected.ConfigPath, content, 0o600))
	return connected, filepath.Join(cluster.Directory, "logs", coordinator.Name+".log")
}

func requireThreadsLeave(t *testing.T, scenario lagScenario) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster := harness.StartCluster(t, 5)
	build := cluster.SubmitProgram(`
def poll():
    while True:
        sleep_ms(100)
def main():
    threads = [spawn_thread(poll) for _ in range(10)]
    print("started")
    join_thread(threads[0])
`)
	cluster.WaitForLog(build, "started")
	member := cluster.GetMember("node-1")
	hasLeft := func() bool {
		snapshot := harness.DecodeJSON[dapclient.Snapshot](t, cluster.RunAllstop("pause", build, "--json").RequireSuccess(t))
		cluster.RunAllstop("resume", build).RequireSuccess(t)
		return snapshot.Complete && !slices.ContainsFunc(snapshot.Threads, func(thread dapclient.Thread) bool { return thread.Node == member.Name })
	}
	require.False(t, hasLeft())
	coordinator, logPath := connectToCoordinator(t, cluster)

	defer startStalls(t, member.PID, scenario)()
	if !scenario.hasStops {
		movePattern := regexp.MustCompile(`"shard handover planned".*"from":"node-1","to":"node-[^1]`)
		harness.WaitUntil(t, "a shard leaves "+member.Name, func() bool {
			log, err := os.ReadFile(logPath)
			require.NoError(t, err)
			return movePattern.Match(log)
		})
	}
	harness.WaitUntil(t, "no thread is on "+member.Name, hasLeft)
	require.Contains(t, coordinator.RunAllstop("nodes").RequireSuccess(t), "alive, impaired: "+scenario.expectedReason)
}
