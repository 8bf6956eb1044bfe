package memory_test

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// maxPeakSize is the resident memory that no node may reach. Each program passes more through one thread.
const maxPeakSize = 300 << 20

// startSmallCluster starts nodes whose heaps are limited to 144 MiB. Only node-2 has the label os=windows.
func startSmallCluster(t *testing.T, nodeCount int) *harness.Cluster {
	t.Setenv("GOMAXPROCS", "2")
	t.Setenv("GOMEMLIMIT", "192MiB")
	return harness.StartCluster(t, nodeCount)
}

func requireSmallNodes(t *testing.T, cluster *harness.Cluster, killed string) {
	t.Helper()
	for _, member := range cluster.ListMembers() {
		if member.Role != "node" || member.Name == killed {
			continue
		}
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", member.PID))
		require.NoError(t, err, "%s is down", member.Name)
		kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
		require.NoError(t, err)
		require.Less(t, kibibytes<<10, maxPeakSize, "peak resident memory of %s", member.Name)
	}
}

// longHistoryProgram passes 320 MB through consume, which checks the order. That fails once it has been
// recovered on another node, so its second attempt receives all messages again: half of them before its send.
const longHistoryProgram = `
COUNT = 5000

def produce(consumer):
    for number in range(COUNT):
        send_message(consumer, (number, "a" * 64000))

def consume(parent):
    first_node, total = get_node().name, 0
    for expected in range(COUNT):
        number, text = receive_message()
        if number != expected:
            fail("received", number, "expected", expected)
        total += len(text)
        if expected == COUNT // 2:
            send_message(parent, "half")
    # A restart repeats the first call of get_node, which precedes a send, but not the later ones.
    if get_node().name == first_node:
        print("consumed on", first_node)
        while get_node().name == first_node:
            sleep_ms(20)
        print("recovered")
        fail("the first attempt ends")
    return total

def main():
    consumer = spawn_thread(consume, get_current_thread(), retries = 1, labels = {"os": "linux"})
    spawn_thread(produce, consumer)
    return [join_thread(consumer), receive_message(), receive_message(timeout_ms = 0)]
`

func TestLongHistoryIsRecoveredAndRestartedInFlatMemory(t *testing.T) {
	cluster := startSmallCluster(t, 4)
	build := cluster.SubmitProgram(longHistoryProgram)
	log := cluster.WaitForLog(build, "consumed on")
	owner := regexp.MustCompile(`consumed on (\S+)`).FindStringSubmatch(log)[1]
	requireSmallNodes(t, cluster, "")

	cluster.KillMember(owner)
	cluster.WaitForLog(build, "recovered")
	e2e.RequireResult(t, `[320000000, "half", null]`, cluster.WaitForBuild(build))
	requireSmallNodes(t, cluster, owner)
}

func TestJoinedResultsLeaveMemory(t *testing.T) {
	cluster := startSmallCluster(t, 3)
	e2e.RequireResult(t, `[320000000, 100000]`, cluster.RunProgram(`
def produce(index): return index, "a" * 100000
def join_late(thread): return len(join_thread(thread)[1])
def main():
    threads = [spawn_thread(produce, index) for index in range(3200)]
    total = 0
    for expected, thread in enumerate(threads):
        index, text = join_thread(thread)
        total += len(text) if index == expected else 0
    # These ask the shards of the first threads for results that were spilled long ago.
    sizes = [join_thread(spawn_thread(join_late, thread)) for thread in threads[:3] for _ in range(3)]
    return [total, min(sizes)]
`))
	requireSmallNodes(t, cluster, "")
}

// Each program has threads on one node whose values would together exceed its heap several times.
func TestThreadsTakeTurnsWithLargeValues(t *testing.T) {
	const prelude = `
def spawn(function, *args): return spawn_thread(function, labels = {"os": "windows"}, *args)
def run(count, function, *args): return set([join_thread(thread) for thread in [spawn(function, *args) for _ in range(count)]])
def produce(): return "a" * 4000000
def read(artifact): return len(read_artifact(artifact))
def join(thread): return len(join_thread(thread))
def compute(): return len(produce().upper())
def main(): return `
	sharedCluster := startSmallCluster(t, 3)
	for name, expression := range map[string]string{
		"artifacts":  "run(100, read, write_artifact(produce()))",
		"results":    "run(60, join, spawn(produce))",
		"operations": "run(100, compute)",
	} {
		t.Run(name, func(t *testing.T) {
			cluster := sharedCluster.WithTest(t)
			e2e.RequireResult(t, "[4000000]", cluster.RunProgram(prelude+expression))
			requireSmallNodes(t, cluster, "")
		})
	}
}

// The buffers of each build alone fit a node, but those of all builds do not.
func TestManyBuildsShareTheMemoryOfANode(t *testing.T) {
	const buildCount = 12
	cluster, directory := startSmallCluster(t, 3), t.TempDir()
	var builds []string
	for range buildCount {
		builds = append(builds, cluster.SubmitProgram(e2e.WaitForFileFunction+`
def work():
    artifact = run_command(["truncate", "--size=24M", "zeros"], outputs = ["zeros"]).outputs["zeros"]
    print("ready")
    wait_for_file(get_param("path"))
    size = len(read_artifact(artifact))
    for _ in range(100):
        send_message(get_current_thread(), "a" * 100000)
        receive_message()
    return size

def main(): return join_thread(spawn_thread(work, labels = {"os": "windows"}))
`, "path="+directory+"/released"))
	}
	for _, build := range builds {
		cluster.WaitForLog(build, "ready")
	}
	e2e.CreateFile(t, directory+"/released")
	for _, build := range builds {
		e2e.RequireResult(t, fmt.Sprint(24<<20), cluster.WaitForBuild(build))
	}
	requireSmallNodes(t, cluster, "")
}

func TestCollectedFailuresLeaveMemory(t *testing.T) {
	cluster := startSmallCluster(t, 3)
	e2e.RequireResult(t, `[60000]`, cluster.RunProgram(`
def check(): fail("#" * 60000)
def main():
    threads = [spawn_thread(check, labels = {"os": "windows"}) for _ in range(1600)]
    return set([join_thread(thread, check = False).error.count("#") for thread in threads])
`))
	requireSmallNodes(t, cluster, "")
}

// neighborProgram holds 10 MB on node-2, and allocates all the time.
const neighborProgram = `
def churn():
    print("started")
    while True:
        blocks = ["a" * (1 << 20) for _ in range(10)]
        sleep_ms(20)
def main(): join_thread(spawn_thread(churn, labels = {"os": "windows"}))
`

func TestEachBuildIsChargedForItsOwnMemory(t *testing.T) {
	const prelude = `
def spawn(function, *args): return spawn_thread(function, labels = {"os": "windows"}, *args)
def block(*args): receive_message()
def sleep(): sleep_ms(1 << 30)
def send(receiver): [send_message(receiver, "a" * (1 << 20)) for _ in range(3)]
def hold():
    blocks = ["a" * (1 << 20) for _ in range(120)]
    join_thread(spawn(grow, 1, 50))
def grow(size, count):
    blocks = ["a" * (size << 20) for _ in range(count)]
    sleep()
def iterate():
    for _ in ["a" * (1 << 20) for _ in range(20)]:
        [1, 2, 3, 4, 5, 6, 7, 8, sleep()]
def spawn_slowly():
    sleep_ms(50)
    return spawn(iterate)
def recurse(): return ["a" * (4 << 20), recurse()]
def main(): `
	sharedCluster := startSmallCluster(t, 3)
	neighbor := sharedCluster.SubmitProgram(neighborProgram)
	sharedCluster.WaitForLog(neighbor, "started")
	for name, test := range map[string]struct{ statement, expected string }{
		"a growing thread":            {"join_thread(spawn(grow, 1, 800))", "at grow"},
		"huge allocations":            {"join_thread(wait_any_thread([spawn(grow, 100, 8) for _ in range(4)]))", "its process holds more than"},
		"a blocked thread":            {"join_thread(spawn(hold))", "at hold"},
		"unfinished operations":       {"join_thread(spawn(recurse))", "at recurse"},
		"loops over temporary values": {"join_thread(wait_any_thread([spawn_slowly() for _ in range(20)]))", "at iterate"},
		"many threads":                {"[spawn(block) for _ in range(100000)]", "the most of any build"},
		"a full mailbox":              {"[spawn_thread(send, receiver) for receiver in [spawn(sleep)] * 60]", "the most of any build"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := sharedCluster.WithTest(t)
			e2e.RequireFailure(t, cluster.RunProgram(prelude+test.statement), test.expected)
			requireSmallNodes(t, cluster, "")
		})
	}
	killed := sharedCluster.RunAllstop("kill", neighbor, "--json").RequireSuccess(t)
	require.Equal(t, "cancelled", harness.DecodeJSON[struct{ State string }](t, killed).State, killed)
}

func TestWaitAnyLoopIsAboutLinear(t *testing.T) {
	cluster := harness.StartCluster(t, 3)
	// The quadratic loop took 40 times as long as spawning and joining the same number of threads.
	e2e.RequireResult(t, `[true, true, [2, 0, 1]]`, cluster.RunProgram(`
COUNT = 15000
def work(index): return index
def echo(): return receive_message()
def main():
    start = get_time_ms()
    [join_thread(thread) for thread in [spawn_thread(work, index) for index in range(COUNT)]]
    middle = get_time_ms()
    pending, total = {spawn_thread(work, index): index for index in range(COUNT)}, 0
    while pending:
        total += pending.pop(wait_any_thread(pending))
    is_linear = get_time_ms() - middle < 8 * (middle - start)

    # Threads that have ended are returned in the order of their ends, whenever they were added.
    threads = [spawn_thread(echo) for _ in range(3)]
    for index in [2, 0, 1]:
        send_message(threads[index], index)
        join_thread(threads[index])
    pending, order = set([threads[1]]), []
    wait_any_thread(pending)
    pending.add(threads[0])
    pending.add(threads[2])
    while pending:
        thread = wait_any_thread(pending)
        pending.remove(thread)
        order.append(join_thread(thread))
    return [total == COUNT * (COUNT - 1) // 2, is_linear, order]
`))
}
