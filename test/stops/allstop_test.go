package stops_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestStormOpensOneEpoch(t *testing.T) {
	cluster := harness.StartCluster(t, 8)
	s := e2e.LaunchProgram(t, cluster, `
def work(parent):
    send_message(parent, None)
    deadline = receive_message()
    send_message(parent, None)
    sleep_until_ms(deadline)
    return 1  # break
def main():
    threads = [spawn_thread(work, get_current_thread()) for _ in range(200)]
    for _ in threads:
        receive_message()
    deadline = get_time_ms() + 2000
    for thread in threads:
        send_message(thread, deadline)
    return len([join_thread(thread) for thread in threads])
`, nil)
	stopped := s.RequireStop()
	require.Equal(t, 200, stopped.HitCount)
	require.True(t, stopped.AllThreadsStopped)
	nodes := map[string]bool{}
	for _, thread := range s.RequireSnapshot().Threads[1:] {
		require.True(t, thread.Hit)
		nodes[thread.Node] = true
	}
	require.Len(t, nodes, 8)
	s.ResumeBuild(stopped.ThreadId)
	e2e.RequireResult(t, "200", s.RequireEnd())
}

// trafficProgram keeps its counters in the statements that send and receive, so they are exact at every safe point.
const trafficProgram = `
COUNT = 8
def exchange(index, directory, parent):
    peers = join_thread(directory)
    sent, received = [[] for _ in peers], []
    send_message(parent, None)
    next_sequences, finished_count, finishing = [0] * COUNT, 0, False
    while finished_count < COUNT:
        if len(received) % 3 == 0:
            sleep_ms(1)
        if not finishing:
            peer = (index + len(received)) % COUNT
            sent[peer].append(send_message(peers[peer], (index, len(sent[peer]))))
        received.append(receive_message(timeout_ms = None if finishing else 1))
        message = received[-1]
        if message == "finish":
            finishing = True
            for peer in range(COUNT):
                send_message(peers[peer], (index, len(sent[peer]), "last"))
        elif message:
            if message[1] != next_sequences[message[0]]:
                fail("expected message %d from %d, got %s" % (next_sequences[message[0]], message[0], message))
            next_sequences[message[0]] += 1
            finished_count += len(message) - 2
    return finished_count
def main():
    directory = spawn_thread(publish_peers)
    threads = [spawn_thread(exchange, index, directory, get_current_thread()) for index in range(COUNT)]
    send_message(directory, threads)
    for _ in threads:
        receive_message()
    for _ in range(get_param("stops", 0)):
        sleep_ms(5)
        breakpoint()
    for thread in threads:
        send_message(thread, "finish")
    return [join_thread(thread) for thread in threads]
def publish_peers():
    return receive_message()
`

func TestEveryStopIsAConsistentCut(t *testing.T) {
	harness.SkipUnlessLong(t)
	const stopCount, threadCount = 200, 8
	cluster := harness.StartCluster(t, 5)
	s := e2e.LaunchProgram(t, cluster, trafficProgram, map[string]string{"stops": strconv.Itoa(stopCount)})
	locations := map[string]int{}
	for range stopCount {
		stopped := s.RequireStop()
		snapshot := s.RequireCompleteSnapshot(cluster)
		threads := snapshot.Threads[1:]
		require.Len(t, threads, threadCount)
		var sent, received [threadCount][]int
		for index, thread := range threads {
			frames, err := s.GetStack(s.Context, thread.ID)
			require.NoError(t, err)
			counters, err := s.EvaluateExpression(s.Context, frames[0].Id,
				"[[len(s) for s in sent], [len([1 for m in received if m and m[0] == i]) for i in range(COUNT)]]")
			require.NoError(t, err)
			pair := harness.DecodeJSON[[2][]int](t, counters)
			sent[index], received[index] = pair[0], pair[1]
		}
		for from, sender := range threads {
			for to, receiver := range threads {
				next := received[to][from]
				for _, message := range snapshot.Messages {
					if message.From == sender.ID && message.To == receiver.ID {
						require.Equal(t, fmt.Sprintf("(%d, %d)", from, next), message.Value, "epoch %d", snapshot.Epoch)
						next++
						require.Equal(t, next, message.Sequence)
						locations[message.Location]++
					}
				}
				require.Equal(t, sent[from][to], next, "epoch %d, channel from %d to %d: sent != received + pending", snapshot.Epoch, from, to)
			}
		}
		s.ResumeBuild(stopped.ThreadId)
	}
	e2e.RequireResult(t, "[8,8,8,8,8,8,8,8]", s.RequireEnd())
	require.NotZero(t, locations["in_flight"], "the test saw no message in flight")
}

func TestLongCommandFreezesWithItsDescendants(t *testing.T) {
	harness.SkipUnlessLong(t) // The command runs for 40 s.
	t.Parallel()
	for _, freezer := range []string{"signal", "cgroup"} {
		t.Run(freezer, func(t *testing.T) {
			t.Parallel()
			if freezer == "cgroup" && os.Geteuid() != 0 {
				t.Skip("creating cgroups needs root or a delegated cgroup")
			}
			cluster, directory := harness.StartCluster(t, 3, "--freezer", freezer), t.TempDir()
			// Each of the two processes takes 40 s to write 400 lines.
			build := cluster.SubmitProgram(`
LOOP = "i=0; while [ $i -lt 400 ]; do i=$((i+1)); echo $i >> $1; sleep 0.1; done"
def main():
    script = 'setsid -w sh -c "$0" child $1/child & sh -c "$0" parent $1/parent; wait'
    return run_command(["sh", "-c", script, LOOP, get_param("directory")]).exit_code
`, "directory="+directory)
			countLines := func() [2]int {
				return [2]int{strings.Count(e2e.ReadFile(filepath.Join(directory, "parent")), "\n"), strings.Count(e2e.ReadFile(filepath.Join(directory, "child")), "\n")}
			}
			var counts [2]int
			for range 3 {
				harness.WaitUntil(t, "both processes advance", func() bool { now := countLines(); return now[0] > counts[0] && now[1] > counts[1] })
				cluster.PauseBuild(build)
				counts = countLines()
				require.Equal(t, "command", cluster.InspectBuild(build).Threads[0].Activity)
				time.Sleep(time.Second)
				require.Equal(t, counts, countLines())
				cluster.RunAllstop("resume", build).RequireSuccess(t)
			}
			e2e.RequireResult(t, "0", cluster.WaitForBuild(build))
			require.Equal(t, [2]int{400, 400}, countLines())
		})
	}
}

func TestStoppedBuildLendsItsSlots(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 3, "--slots", "1"), t.TempDir()
	holder := cluster.SubmitProgram(`
def hold(index):
    run_command(["sh", "-c", "echo > %s/%d; sleep 1000" % (get_param("directory"), index)])
def main():
    for index in range(3):
        spawn_thread(hold, index)
`, "directory="+directory)
	for index := range 3 {
		e2e.WaitForFile(t, filepath.Join(directory, strconv.Itoa(index)))
	}
	cluster.RunAllstop("pause", holder).RequireSuccess(t)
	e2e.RequireResult(t, `"ran\n"`, cluster.RunProgram("def main():\n    return run_command([\"echo\", \"ran\"]).stdout\n"))
}
