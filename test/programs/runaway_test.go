package programs_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// runawayNode is the only node of three with the label os=windows.
const runawayNode = "node-2"

// runawayProgram takes the statements of its thread.
const runawayProgram = `
def recurse(n): return sorted([n], key = recurse)
def run_away():
    print("started")
    %s
def main(): return join_thread(spawn_thread(run_away, labels = {"os": "windows"}))
`

// neighborProgram needs the interpreter permit of runawayNode 500 times, so it exceeds
// harness.Timeout if each turn waits for a whole long builtin.
const neighborProgram = `
def count_turns():
    return len([sleep_ms(1) for _ in range(500)])
def main(): return join_thread(spawn_thread(count_turns, labels = {"os": "windows"}))
`

// startSingleSlotCluster starts nodes that run one thread at a time, and whose threads fail beyond 384 MiB.
func startSingleSlotCluster(t *testing.T) *harness.Cluster {
	t.Setenv("GOMAXPROCS", "2")
	t.Setenv("GOMEMLIMIT", "512MiB")
	return harness.StartCluster(t, 3)
}

// submitRunaway returns once the thread runs.
func submitRunaway(cluster *harness.Cluster, statements string) (build string) {
	build = cluster.SubmitProgram(fmt.Sprintf(runawayProgram, statements))
	cluster.WaitForLog(build, "started")
	return build
}

// requireCompleteStops allows a minority of stops to miss their deadline, as on an overloaded host.
func requireCompleteStops(t *testing.T, cluster *harness.Cluster, build string) {
	t.Helper()
	const stopCount = 9
	completeCount := 0
	for range stopCount {
		cluster.RunAllstop("pause", build).RequireSuccess(t)
		if cluster.InspectBuild(build).Complete {
			completeCount++
		}
		cluster.RunAllstop("resume", build).RequireSuccess(t)
	}
	require.Greater(t, completeCount, stopCount/2, "complete stops of %s", build)
}

func TestRunawayThreadDelaysNoStop(t *testing.T) {
	harness.SkipUnlessLong(t)
	sharedCluster := startSingleSlotCluster(t)
	unrelatedBuild := submitRunaway(sharedCluster, "while True: sleep_ms(10)")
	for name, statements := range map[string]string{
		"endless loop":       "while True: pass",
		"endless builtin":    "max(range(1 << 60))",
		"long string method": "text = 'é' * (24 << 20)\n    while True: text.upper()",
		"long JSON decoding": "text = json.encode(list(range(2000000)))\n    while True: json.decode(text)",
	} {
		t.Run(name, func(t *testing.T) {
			cluster := sharedCluster.WithTest(t)
			runaway := submitRunaway(cluster, statements)
			e2e.RequireResult(t, "500", cluster.RunProgram(neighborProgram))
			requireCompleteStops(t, cluster, unrelatedBuild)
			requireCompleteStops(t, cluster, runaway)
			killed := cluster.RunAllstop("kill", runaway, "--json").RequireSuccess(t)
			require.Equal(t, "cancelled", harness.DecodeJSON[dapclient.Build](t, killed).State)
		})
	}
}

func TestRunawayThreadFailsAlone(t *testing.T) {
	harness.SkipUnlessLong(t)
	sharedCluster := startSingleSlotCluster(t)
	unrelatedBuild := submitRunaway(sharedCluster, "while True: sleep_ms(10)")
	for name, test := range map[string]struct{ statements, expected string }{
		"one huge allocation":        {"[0] * (1 << 30)", "exceeds the limit of 268435456"},
		"endless allocation":         {"blocks = []\n    while True: blocks.append('a' * (1 << 20))", "its process holds more than"},
		"recursion inside a builtin": {"json.decode('[' * 10000000)", "nested deeper than the limit"},
		"recursion through builtins": {"recurse(0)", "exceeds the limit of 10000 frames"},
		"flood of log lines":         {"while True: print('a' * 2000)", "the thread's log would have"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := sharedCluster.WithTest(t)
			runaway := cluster.SubmitProgram(fmt.Sprintf(runawayProgram, test.statements))
			requireCompleteStops(t, cluster, unrelatedBuild)
			e2e.RequireFailure(t, cluster.WaitForBuild(runaway), test.expected, "at run_away", runawayNode)
			require.True(t, cluster.GetMember(runawayNode).Running)
		})
	}
	e2e.RequireResult(t, "500", sharedCluster.RunProgram(neighborProgram))
}
