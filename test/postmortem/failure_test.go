//go:build linux

package postmortem_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// followScript follows the wrong number of relayProgram from the checker to its origin.
const followScript = `
	print size, sizes
	> (2001, [1, 11])
	break 22
	reverse-continue
	> Breakpoint 1: Paused in the past
	> check at build.star:22 [past]
	print size
	> referenced before assignment
	received
	> 1  message #3 from thread
	> (relay): {"size": 2001}
	> 4  result of thread
	> "produced"
	sender
	> sends message #3
	> forward at build.star:14 [past]
	print seen
	> [0, 10, 2000]
	sender
	> (producer)
	> produce at build.star:7 [past]
	step
	> scale at build.star:2
	next
	info locals
	> number = 2
	> factor = 1000
	reverse-finish
	> produce at build.star:7
	reverse-step 2
	> scale at build.star:3
	print number
	> = 1
	reverse-next 100
	> Reached the start of the thread.
	sender 2
	> spawns thread
	> main at build.star:34 [past]
	present
	thread apply name=checker print size
	> = 2001
`

func TestFailedBuilds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	runSubtest := func(name string, test func(*testing.T, *harness.Cluster)) {
		t.Run(name, func(t *testing.T) { test(t, cluster.WithTest(t)) })
	}
	failed := cluster.RunProgram(relayProgram)
	e2e.RequireFailure(t, failed, "size 2001")

	runSubtest("the cut lists live and failed threads, and their messages", func(t *testing.T, cluster *harness.Cluster) {
		snapshot := cluster.InspectBuild(failed.Build)
		require.True(t, snapshot.Complete)
		require.Len(t, snapshot.Threads, 3)
		checker := e2e.FindThread(t, snapshot, "checker")
		require.Equal(t, []dapclient.Frame{{Function: "check", File: "build.star", Line: 29}}, checker.Frames)
		require.Equal(t, []string{"failed", "failed", "receive"}, []string{checker.Activity, snapshot.Threads[0].Activity, e2e.FindThread(t, snapshot, "relay").Activity})
		require.Equal(t, []dapclient.PendingMessage{{From: checker.ID, To: checker.ID, Sequence: 1, Location: "mailbox", Value: `"unread"`}}, snapshot.Messages)
	})

	runSubtest("a wrong value is followed back through two messages", func(t *testing.T, cluster *harness.Cluster) {
		requireSessions(t, cluster, failed.Build, `
			> The build has failed; 2 threads failed.
			> (checker) on node-3
			info command
			> stderr
			> size 2001`+followScript+`
			continue
			> cannot run or change
			thread 4000000
			> no recording of thread 4000000`)
	})

	runSubtest("the same works in a live stop, which then resumes", func(t *testing.T, cluster *harness.Cluster) {
		build := cluster.SubmitProgram(relayProgram, "hold=true")
		cluster.WaitForLog(build, "checking")
		before := cluster.PauseBuild(build)
		requireSessions(t, cluster, build, fmt.Sprint("thread ", e2e.FindThread(t, before, "checker").ID)+followScript)
		require.Equal(t, before, cluster.InspectBuild(build))
		cluster.RunAllstop("kill", build).RequireSuccess(t)

		requireSession(t, cluster.NewCommand("debug", harness.WriteProgram(t, "def main():\n    items = [1]\n    print('once')\n    items.append(2)\n    items.append(3)\n    return items\n")), `
			tbreak 5
			run
			> once
			reverse-next 2
			print items
			> [1]
			next 9
			> Reached the present.
			next
			> 6	    return items
			reverse-next
			print items
			> [1, 2]
			continue
			> Reached the present.
			continue
			> Result: [1, 2, 3]`)
	})

	runSubtest("spilled histories, large reads and the workspace are replayed", func(t *testing.T, cluster *harness.Cluster) {
		build := cluster.RunProgram(`SOURCES = glob_sources("*.star")

def produce(main, first):
    text = read_artifact(write_artifact("%d" % first * 100000))
    for index in range(first, first + 40):
        send_message(main, [str(10000000 + index) * 20000, len(text)])

def main():
    for first in [0, 40, 80]:
        join_thread(spawn_thread(consume, first))

def consume(first):
    spawn_thread(produce, get_current_thread(), first)
    heads = [receive_message()[0][:8] for _ in range(40)]
    if first == 80:
        fail("stop")
`)
		requireSessions(t, cluster, build.Build, `
			print heads[-1], SOURCES
			> ("10000119", ["build.star"])
			sender 39
			print index, len(text), text[:4]
			> (81, 200000, "8080")
			thread 1
			sender 3
			> The thread returned here.
			sender
			print index, len(text)
			> (39, 100000)`)
	})

	runSubtest("retries and continue_as keep the numbering of messages", func(t *testing.T, cluster *harness.Cluster) {
		build := cluster.RunProgram(`def count(main, first):
    for number in range(first, first + 2):
        send_message(main, number)
    if first == 0:
        continue_as(count, main, 2)
    fail("always")

def main():
    counter = spawn_thread(count, get_current_thread(), 0, retries = 1)
    numbers = [receive_message() for _ in range(4)]
    join_thread(counter, check = False)
    fail("stop")
`)
		requireSessions(t, cluster, build.Build, `
			> Thread 1 (main)
			sender 4
			> before its last continue_as
			sender 3
			print number
			> = 2
			reverse-continue
			> last continue_as`)
	})

	runSubtest("a damaged dump gets an error", func(t *testing.T, cluster *harness.Cluster) {
		path := writeDump(t, cluster, failed.Build)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
		require.NoError(t, os.Truncate(path, info.Size()/2))
		result := harness.RunCommand(t, newCoreCommand(t, path))
		require.Equal(t, 2, result.ExitCode)
		require.Contains(t, result.Stderr, "is truncated or damaged")
		result = cluster.RunAllstop("dump", failed.Build, "--output", filepath.Join(path, "missing", "dump"))
		require.Equal(t, 2, result.ExitCode, result.Stderr)
	})

	runSubtest("the cut survives the loss of the failed thread's node", func(t *testing.T, cluster *harness.Cluster) {
		cluster.KillMember("node-3")
		requireSessions(t, cluster, failed.Build, followScript)
	})
}

// ringProgram fails while tokens circulate among its threads. A consistent cut has each token exactly once.
const ringProgram = `def pass_tokens():
    successor = receive_message()
    send_message(receive_message(), "ready")
    while True:
        token = None
        token = receive_message()
        token = send_message(successor, token)

def main():
    threads = [spawn_thread(pass_tokens) for _ in range(12)]
    for index, thread in enumerate(threads):
        send_message(thread, threads[index - 1])
        send_message(thread, get_current_thread())
        receive_message()
    for token in range(100):
        send_message(threads[token % 12], 1000 + token)
    sleep_ms(100)
    fail("stop")
`

func TestCutOfABusyBuildIsConsistent(t *testing.T) {
	cluster := harness.StartCluster(t, 4)
	for range 3 {
		build := cluster.RunProgram(ringProgram).Build
		command := cluster.NewCommand("debug", "--attach", build)
		command.Stdin = strings.NewReader("thread apply function=pass_tokens info locals")
		output := harness.RunCommand(t, command).RequireSuccess(t)
		require.NotContains(t, output, "INCONSISTENT")
		require.Equal(t, 12, strings.Count(output, "successor = "), output)
		for _, message := range cluster.InspectBuild(build).Messages {
			output += "token = " + message.Value + "\n"
		}
		for token := 1000; token < 1100; token++ {
			require.Equal(t, 1, strings.Count(output, fmt.Sprintf("token = %d\n", token)), "token %d in:\n%s", token, output)
		}
	}
}

func TestCutWithoutASilentNode(t *testing.T) {
	t.Parallel()
	cluster, marker := harness.StartCluster(t, 8), filepath.Join(t.TempDir(), "marker")
	build := cluster.SubmitProgram(`def wait(main):
    send_message(main, get_node().name)
    receive_message()

def main():
    threads = [spawn_thread(wait, get_current_thread()) for _ in range(8)]
    nodes = set([receive_message() for _ in threads])
    print("another node is", max(nodes - set([get_node().name])))
    run_command(["sh", "-c", "until [ -e $0 ]; do sleep 0.01; done; exit 1", get_param("marker")])
`, "marker="+marker)
	fields := strings.Fields(cluster.WaitForLog(build, "another node is"))
	silentNode := fields[len(fields)-1]
	cluster.SendSignal(silentNode, syscall.SIGSTOP)
	defer cluster.SendSignal(silentNode, syscall.SIGCONT)
	e2e.CreateFile(t, marker)
	e2e.RequireFailure(t, cluster.WaitForBuild(build), "exit code 1")
	snapshot := cluster.InspectBuild(build)
	require.Len(t, snapshot.Threads, 9)
	for _, thread := range snapshot.Threads {
		require.False(t, thread.Node == silentNode && (thread.State == "stopped" || snapshot.Complete), "%+v", thread)
	}
	requireSessions(t, cluster, build, "print len(threads)\n> = 8")
}

func TestCutListsAFailedThreadWhoseNodeDied(t *testing.T) {
	t.Parallel()
	cluster, marker := harness.StartCluster(t, 8), filepath.Join(t.TempDir(), "marker")
	build := cluster.SubmitProgram(`def fail_early(main):
    send_message(main, get_node().name)
    fail("the cause")

def main():
    thread = spawn_thread(fail_early, get_current_thread(), labels = {"os": "linux" if get_node().labels["os"] == "macos" else "macos"})
    host = receive_message()
    join_thread(thread, check = False)
    print("it failed on", host)
    run_command(["sh", "-c", "until [ -e $0 ]; do sleep 0.01; done", get_param("marker")])
    join_thread(thread)
`, "marker="+marker)
	fields := strings.Fields(cluster.WaitForLog(build, "it failed on"))
	deadNode := fields[len(fields)-1]
	cluster.KillMember(deadNode)
	e2e.CreateFile(t, marker)
	e2e.RequireFailure(t, cluster.WaitForBuild(build), "the cause")
	threads := cluster.InspectBuild(build).Threads
	require.Len(t, threads, 2)
	require.Equal(t, deadNode, threads[1].Node)
	require.Equal(t, "unreachable", threads[1].State)
	requireSessions(t, cluster, build, "thread 1\nprint len(host)\n> = 6")
}

func TestRecordingsSurviveARecovery(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 8)
	build := cluster.SubmitProgram(`def report(main, number):
    send_message(main, [number, get_node().name])

def main():
    join_thread(spawn_thread(report, get_current_thread(), 42, labels = {"os": "macos"}))
    number, node = receive_message()
    print("reported by", node)
    while node in [join_thread(spawn_thread(name_node, labels = {"os": "macos"})) for _ in range(4)]:
        sleep_ms(50)
    fail("stop")

def name_node():
    return get_node().name
`)
	fields := strings.Fields(cluster.WaitForLog(build, "reported by"))
	cluster.KillMember(fields[len(fields)-1])
	e2e.RequireFailure(t, cluster.WaitForBuild(build), "stop")
	requireSessions(t, cluster, build, `
		break 6
		reverse-continue
		sender
		print number
		> = 42`)
}

func TestDumpOutlivesATemporaryCluster(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "dump")
	result := harness.RunAllstop(t, "run", harness.WriteProgram(t, relayProgram), "--nodes", "4", "--dump-on-failure", path)
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	requireSession(t, newCoreCommand(t, path), followScript)
}
