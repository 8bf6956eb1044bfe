package memory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// No variable of these programs shows the memory that they use.
func TestHiddenMemoryHarmsNoOtherBuild(t *testing.T) {
	const prelude = `
LINES = ["x" * 100000] * 200
HEADERS = {"include/header_%d.h" % index: get_source("build.star") for index in range(20000)}
def spawn(function): return spawn_thread(function, labels = {"os": "windows"})
def run(count, function): return set([join_thread(thread) for thread in [spawn(function) for _ in range(count)]])
def keep_parts(take_part):
    library = write_artifact("a" * 3000000)
    return len([take_part(read_artifact(library)) for _ in range(200)])
def keep_slices(): return keep_parts(lambda text: text[:4])
def keep_bytes(): return keep_parts(lambda text: text[0])
def keep_long_slices(): return keep_parts(lambda text: text[:5000])
def join_lines(): return len("".join(LINES))
def wait_for_slot(): run_command(["sleep", "100"], inputs = HEADERS)
def keep_capacity():
    kept = []
    for _ in range(400):
        kept.append([0] * 100000)
        kept[-1].clear()
        sleep_ms(1)
def main(): return `
	sharedCluster := startSmallCluster(t, 3)
	neighbor := sharedCluster.SubmitProgram(neighborProgram)
	sharedCluster.WaitForLog(neighbor, "started")
	for name, test := range map[string]struct{ expression, result, failure string }{
		"short slices":     {expression: "run(1, keep_slices)", result: "[200]"},
		"single bytes":     {expression: "run(1, keep_bytes)", result: "[200]"},
		"long slices":      {expression: "run(1, keep_long_slices)", failure: "its process holds more than"},
		"unused capacity":  {expression: "run(1, keep_capacity)", failure: "its process holds more than"},
		"concurrent joins": {expression: "run(40, join_lines)", result: "[20000000]"},
		"waiting commands": {expression: "run(400, wait_for_slot)", failure: "the most of any build"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := sharedCluster.WithTest(t)
			if ended := cluster.RunProgram(prelude + test.expression); test.failure != "" {
				e2e.RequireFailure(t, ended, test.failure)
			} else {
				e2e.RequireResult(t, test.result, ended)
			}
			requireSmallNodes(t, cluster, "")
		})
	}
	killed := sharedCluster.RunAllstop("kill", neighbor, "--json").RequireSuccess(t)
	require.Equal(t, "cancelled", harness.DecodeJSON[struct{ State string }](t, killed).State, killed)
}

func TestLoopOperandsFailNoIdleBuildThatMadeGarbage(t *testing.T) {
	cluster := startSmallCluster(t, 3)
	idle := cluster.SubmitProgram(`
def sleep():
    for _ in range(500): len("a" * 1000000)
    print("started")
    sleep_ms(1 << 30)
def main(): join_thread(spawn_thread(sleep, labels = {"os": "windows"}))`)
	cluster.WaitForLog(idle, "started")
	e2e.RequireFailure(t, cluster.RunProgram(`
def create_list(): return [0] * 100000
def iterate(depth):
    for _ in create_list():
        sleep_ms(1)
        return depth == 400 or iterate(depth + 1)
def main(): join_thread(spawn_thread(iterate, 0, labels = {"os": "windows"}))`), "its process holds more than")
	killed := cluster.RunAllstop("kill", idle, "--json").RequireSuccess(t)
	require.Equal(t, "cancelled", harness.DecodeJSON[struct{ State string }](t, killed).State, killed)
	requireSmallNodes(t, cluster, "")
}
