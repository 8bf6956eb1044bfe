package programs_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestPrograms(t *testing.T) {
	cluster := harness.StartCluster(t, 4, "--slots", "1")
	cases := []struct {
		name, source, expectedResult string
		expectedErrors               []string
	}{
		{name: "labels place threads", expectedResult: `["linux", "windows", "macos"]`, source: `
def get_os():
    return get_node().labels["os"]
def main():
    return [join_thread(spawn_thread(get_os, labels = {"os": name})) for name in ["linux", "windows", "macos"]]`},
		{name: "a sleep counts from the time that was read last, unless the thread has computed or waited", expectedResult: `[true, true, true]`, source: `
def measure(between):
    start = get_time_ms()
    between()
    sleep_ms(200)
    return get_time_ms() - start
def compute():
    for _ in range(3000000):
        pass
def main():
    return [measure(lambda: None) >= 200, measure(lambda: sleep_ms(100)) >= 300, measure(compute) >= 210]`},
		{name: "unknown labels fail the child", expectedErrors: []string{`"plan9"`, "os=linux, os=macos, os=windows"}, source: `
def work():
    pass
def main():
    join_thread(spawn_thread(work, labels = {"os": "plan9"}))`},
		{name: "the build outlasts main", expectedErrors: []string{"late", "(child)"}, source: `
def child():
    sleep_ms(300)
    fail("late")
def parent():
    spawn_thread(child)
def main():
    spawn_thread(parent)`},
		{name: "a collected failure is no error", expectedResult: `[true, null]`, source: `
def child():
    fail("expected")
def collect(thread):
    outcome = join_thread(thread, check = False)
    return ["expected" in outcome.error, outcome.value]
def main():
    thread = spawn_thread(child)
    sleep_ms(400)
    return join_thread(spawn_thread(collect, thread))`},
		{name: "a failure ends a build that waits for its message", expectedErrors: []string{"build.star:3", "(unit)", "node-", "no such header", "exit"}, source: `
def compile_unit(parent):
    run_command(["sh", "-c", "echo no such header >&2; exit 3"])
    send_message(parent, 1)
def main():
    spawn_thread(compile_unit, get_current_thread(), name = "unit")
    receive_message()`},
		{name: "any thread joins repeatedly", expectedResult: `[14, 14, 14, 14, 14, 14]`, source: `
def produce():
    sleep_ms(50)
    return 7
def consume(thread):
    return join_thread(thread) + join_thread(thread)
def main():
    thread = spawn_thread(produce)
    return [join_thread(consumer) for consumer in [spawn_thread(consume, thread) for _ in range(6)]]`},
		{name: "wait_any and cancel", expectedResult: `[true, true]`, source: `
def block():
    run_command(["sleep", "1000"])
def finish():
    sleep_ms(100)
def main():
    slow, fast = spawn_thread(block), spawn_thread(finish)
    first = wait_any_thread([slow, fast])
    cancel_thread(slow)
    return [first == fast, "cancelled" in join_thread(slow, check = False).error]`},
		{name: "timeouts", expectedResult: `["none", true, true]`, source: `
def main():
    start = get_time_ms()
    value = receive_message(timeout_ms = 50, default = "none")
    return [value, get_time_ms() - start >= 50, run_command(["sleep", "1000"], timeout_ms = 50, check = False).exit_code != 0]`},
		{name: "flow control blocks a sender until it is read", expectedResult: `[true, 40]`, source: `
def produce(consumer, observer):
    for index in range(40):
        send_message(consumer, "x" * 500000)
        send_message(observer, index)
def consume(observer):
    join_thread(observer)
    return len([receive_message() for _ in range(40)])
def observe():
    count = 0
    while receive_message(timeout_ms = 1000 if count else None) != None:
        count += 1
    return count
def main():
    observer = spawn_thread(observe)
    consumer = spawn_thread(consume, observer)
    spawn_thread(produce, consumer, observer)
    return [join_thread(observer) < 12, join_thread(consumer)]`},
		{name: "messages to an ended thread never block", expectedResult: `"done"`, source: `
def finish():
    sleep_ms(100)
def main():
    thread = spawn_thread(finish)
    for _ in range(40):
        send_message(thread, "x" * 500000)
    return "done"`},
		{name: "children are joined before their messages are read", expectedResult: `60000`, source: `
def produce(parent):
    for index in range(20000):
        send_message(parent, index)
def main():
    for thread in [spawn_thread(produce, get_current_thread()) for _ in range(3)]:
        join_thread(thread)
    return len([receive_message() for _ in range(60000)])`},
		{name: "a message may overtake the spawn of its receiver", expectedResult: `19900`, source: `
def receive():
    return receive_message()
def relay():
    for index in range(200):
        send_message(receive_message(), index)
def main():
    sender, total, threads = spawn_thread(relay), 0, []
    for _ in range(200):
        threads.append(spawn_thread(receive))
        send_message(sender, threads[-1])
    for thread in threads:
        total += join_thread(thread)
    return total`},
		{name: "artifacts cross nodes and keep the executable bit", expectedResult: `["hello\n", 300000]`, source: `
def make_tool():
    script = "printf '#!/bin/sh\\necho hello\\n' > bin/tool; chmod +x bin/tool"
    return run_command(["sh", "-c", script], outputs = ["bin/tool"]).outputs["bin/tool"], write_artifact("x" * 300000)
def use_tool(tool, large):
    return [run_command(["./tool"], inputs = {"tool": tool}).stdout, len(read_artifact(large))]
def main():
    tool, large = join_thread(spawn_thread(make_tool, labels = {"os": "macos"}))
    return join_thread(spawn_thread(use_tool, tool, large, labels = {"os": "windows"}))`},
		{name: "continue_as keeps the handle and the mailbox", expectedResult: `4950`, source: `
def accumulate(total, remaining):
    if not remaining:
        return total
    continue_as(accumulate, total + receive_message(), remaining - 1)
def main():
    thread = spawn_thread(accumulate, 0, 100)
    for index in range(100):
        send_message(thread, index)
    return join_thread(thread)`},
		{name: "a tree of spawns", expectedResult: `2047`, source: `
def count_nodes(depth):
    children = [spawn_thread(count_nodes, depth - 1) for _ in range(2 if depth else 0)]
    return 1 + (join_thread(children[0]) + join_thread(children[1]) if children else 0)
def main():
    return count_nodes(10)`},
		{name: "a flood of log lines fails its thread alone", expectedResult: `true`, source: `
def flood():
    while True:
        print("x" * 60000)
def main():
    return "the limit is" in join_thread(spawn_thread(flood), check = False).error`},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			build := cluster.WithTest(t).RunProgram(c.source + "\n")
			if c.expectedErrors != nil {
				e2e.RequireFailure(t, build, c.expectedErrors...)
			} else {
				e2e.RequireResult(t, c.expectedResult, build)
			}
		})
	}
}

func TestWaitingThreadsMoveToIdleNodes(t *testing.T) {
	cluster := harness.StartCluster(t, 4, "--slots", "1")
	directory := t.TempDir()
	// One command holds a slot until all others have run, also those placed behind it.
	build := cluster.RunProgram(`
DIRECTORY = get_param("directory")
def hold():
    run_command(["sh", "-c", "cd %s; until [ $(ls | wc -l) = 12 ]; do sleep 0.02; done" % DIRECTORY])
def work(index):
    if index >= 4:
        print("before", index)
    run_command(["sh", "-c", "sleep 0.05; touch %s/%d" % (DIRECTORY, index)])
    print("after", index)
    return index + receive_message()
def main():
    spawn_thread(hold)
    sleep_ms(500)
    threads = [spawn_thread(work, index) for index in range(12)]
    for thread in threads:
        send_message(thread, 100)
    return [join_thread(thread) for thread in threads]
`, "directory="+directory)
	e2e.RequireResult(t, "[100,101,102,103,104,105,106,107,108,109,110,111]", build)
	log := cluster.RunAllstop("logs", build.Build).RequireSuccess(t)
	for index := 4; index < 12; index++ {
		before, after := fmt.Sprintf("before %d\n", index), fmt.Sprintf("after %d\n", index)
		require.Equal(t, 1, strings.Count(log, before), log)
		require.Less(t, strings.Index(log, before), strings.Index(log, after), log)
	}
}

func TestEndedBuildLeavesNoProcess(t *testing.T) {
	cluster := harness.StartCluster(t, 3, "--slots", "2")
	const source = e2e.WaitForFileFunction + `
def work():
    run_command(["sh", "-c", "touch %s/file; setsid tail -f %s/file & sleep 1000" % (get_param("directory"), get_param("directory"))])
def main():
    spawn_thread(work)
    wait_for_file(get_param("directory") + "/fail")
    fail("planned")
`
	for _, ending := range []string{"failed", "cancelled"} {
		directory := t.TempDir()
		build := cluster.SubmitProgram(source, "directory="+directory)
		pid := fmt.Sprint(e2e.WaitForProcess(t, "tail", "-f", filepath.Join(directory, "file")))
		require.True(t, e2e.IsProcessAlive(pid))
		if ending == "failed" {
			e2e.CreateFile(t, filepath.Join(directory, "fail"))
		} else {
			cluster.RunAllstop("pause", build).RequireSuccess(t)
			cluster.RunAllstop("kill", build).RequireSuccess(t)
		}
		require.Equal(t, ending, cluster.WaitForBuild(build).State)
		require.False(t, e2e.IsProcessAlive(pid))
	}
}

func TestExamples(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	harness.RunAllstop(t, "run", harness.GetRepositoryPath("examples", "synthetic", "build.star"), "--param", "cpu_ms=5", "--output-directory", directory).RequireSuccess(t)
	for _, platform := range []string{"linux", "windows", "macos"} {
		require.Equal(t, 8, strings.Count(e2e.ReadFile(filepath.Join(directory, "app-"+platform)), platform+" unit_"))
	}
	if _, err := exec.LookPath("cc"); err != nil {
		t.Skip("the C example needs cc")
	}
	harness.RunAllstop(t, "run", harness.GetRepositoryPath("examples", "c", "build.star"), "--output-directory", directory).RequireSuccess(t)
	output, err := exec.Command(filepath.Join(directory, "app")).Output()
	require.NoError(t, err)
	require.Equal(t, "168 primes below 1000\n", string(output))
}
