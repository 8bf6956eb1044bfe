package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// orderProgram's result is right only if main, which numbers requests in their order of arrival,
// stays consistent with the replies that it has sent. Its traffic lasts until the file of the parameter release exists,
// and then for another 150 requests of each thread.
const orderProgram = e2e.WaitForFileFunction + `
def request_tickets(parent, index):
    tickets = []
    remaining_count = 150
    while remaining_count:
        send_message(parent, (get_current_thread(), index))
        ticket, is_released = receive_message()
        tickets.append(ticket)
        if is_released:
            remaining_count -= 1
        sleep_ms(10)
    return tickets
def report_release(parent):
    wait_for_file(get_param("release"))
    send_message(parent, None)
def main():
    threads = [spawn_thread(request_tickets, get_current_thread(), index) for index in range(12)]
    spawn_thread(report_release, get_current_thread())
    issued = [[] for _ in threads]
    ticket, remaining_count, is_released = 0, 150 * 12, False
    while remaining_count:
        request = receive_message()
        if not request:
            is_released = True
            continue
        thread, index = request
        issued[index].append(ticket)
        send_message(thread, (ticket, is_released))
        print("ticket", ticket)
        ticket += 1
        if is_released:
            remaining_count -= 1
    if issued != [join_thread(thread) for thread in threads]:
        fail("the threads have received other tickets than main has issued")
    return ticket
`

// submitOrderProgram returns the build, and a function that ends its traffic and checks that each ticket was issued and printed once.
func submitOrderProgram(t *testing.T, cluster *harness.Cluster) (build string, requireTicketsOnce func()) {
	releasePath := filepath.Join(t.TempDir(), "release")
	build = cluster.SubmitProgram(orderProgram, "release="+releasePath)
	return build, func() {
		t.Helper()
		e2e.CreateFile(t, releasePath)
		ended := cluster.WaitForBuild(build)
		lines := strings.Split(strings.TrimSpace(cluster.RunAllstop("logs", build).RequireSuccess(t)), "\n")
		e2e.RequireResult(t, strconv.Itoa(len(lines)), ended)
		require.Greater(t, len(lines), 150*12)
		for ticket, line := range lines {
			require.True(t, strings.HasSuffix(line, "ticket "+strconv.Itoa(ticket)), "line %d is %q", ticket, line)
		}
	}
}

func pauseAndFindMain(t *testing.T, cluster *harness.Cluster, build string) (node string) {
	t.Helper()
	cluster.WaitForLog(build, "ticket 20\n")
	return e2e.FindThread(t, cluster.PauseBuild(build), "main").Node
}

func waitForState(t *testing.T, cluster *harness.Cluster, build, name string, states ...string) (snapshot dapclient.Snapshot) {
	t.Helper()
	harness.WaitUntil(t, name+" is "+strings.Join(states, " or "), func() bool {
		snapshot = cluster.InspectBuild(build)
		return slices.Contains(states, e2e.FindThread(t, snapshot, name).State)
	})
	return snapshot
}

func TestMainRecoversAfterACrashWhileRunning(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 5)
	build, requireTicketsOnce := submitOrderProgram(t, cluster)
	member := cluster.GetMember(pauseAndFindMain(t, cluster, build))
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	require.NoError(t, syscall.Kill(member.PID, syscall.SIGKILL))
	requireTicketsOnce()
}

func TestNodeDiesDuringAPause(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	build, requireTicketsOnce := submitOrderProgram(t, cluster)
	node := pauseAndFindMain(t, cluster, build)
	before := cluster.InspectBuild(build)
	cluster.KillMember(node)
	after := waitForState(t, cluster, build, "main", "lost")
	require.Equal(t, before.Epoch, after.Epoch)
	require.Greater(t, after.Revision, before.Revision)
	require.False(t, after.Complete)
	require.Len(t, after.Threads, len(before.Threads))
	for index, thread := range before.Threads {
		if thread.Node != node {
			require.Equal(t, thread.State, after.Threads[index].State)
			require.Equal(t, thread.Frames, after.Threads[index].Frames)
		}
	}
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	requireTicketsOnce()
}

func TestSilentNodeIsNeverShownAsStoppedAndIsFenced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 5)
	build, requireTicketsOnce := submitOrderProgram(t, cluster)
	member := cluster.GetMember(pauseAndFindMain(t, cluster, build))
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	require.NoError(t, syscall.Kill(member.PID, syscall.SIGSTOP))
	cluster.RunAllstop("pause", build).RequireSuccess(t)
	snapshot := cluster.InspectBuild(build)
	require.Len(t, snapshot.Threads, 14)
	for _, thread := range snapshot.Threads {
		require.False(t, thread.Node == member.Name && thread.State == "stopped", "%+v", thread)
	}
	waitForState(t, cluster, build, "main", "lost")
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	require.NoError(t, syscall.Kill(member.PID, syscall.SIGCONT))
	requireTicketsOnce()
}

func TestStopSurvivesTheCoordinator(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4, "--controllers", "3")
	build, requireTicketsOnce := submitOrderProgram(t, cluster)
	pauseAndFindMain(t, cluster, build)
	before, log := cluster.InspectBuild(build), cluster.RunAllstop("logs", build).RequireSuccess(t)
	listing := harness.DecodeJSON[struct {
		Builds []struct{ Coordinator string }
	}](t, cluster.RunAllstop("ps", "--json").RequireSuccess(t))
	cluster.KillMember(listing.Builds[0].Coordinator)
	after := cluster.InspectBuild(build)
	require.Equal(t, before.Threads, after.Threads)
	require.Equal(t, before.Messages, after.Messages)
	require.Equal(t, log, cluster.RunAllstop("logs", build).RequireSuccess(t))
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	requireTicketsOnce()
}

func TestWholeClusterRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4, "--controllers", "3")
	finished := cluster.RunProgram("def main():\n    print(\"kept\")\n    return write_artifact(\"content\")\n")
	interrupted := cluster.SubmitProgram("def main():\n    print(\"started\")\n    sleep_ms(1000000)\n")
	cluster.WaitForLog(interrupted, "started")
	cluster.StopMembers()
	cluster.StartMembers()
	require.Equal(t, finished, cluster.WaitForBuild(finished.Build))
	require.Contains(t, cluster.RunAllstop("logs", finished.Build).RequireSuccess(t), "kept\n")
	path := filepath.Join(t.TempDir(), "artifact")
	cluster.RunAllstop("artifact", "get", harness.DecodeJSON[struct{ Digest string }](t, finished.Result).Digest, "--output", path).RequireSuccess(t)
	require.Equal(t, "content", e2e.ReadFile(path))
	e2e.RequireFailure(t, cluster.WaitForBuild(interrupted), "cannot be proved complete")
}

func TestOutputsSurviveTheLossOfTheirNode(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 8), t.TempDir()
	build := cluster.SubmitProgram(e2e.WaitForFileFunction+`
DIRECTORY = get_param("directory")
def produce(script, inputs = {}):
    return run_command(["sh", "-c", script], inputs = inputs, outputs = ["out"]).outputs["out"]
def publish(parent):
    node = get_node().name
    source = write_artifact("source")
    send_message(parent, {
        "derived": produce("cat in in > out", {"in": produce("cat in in > out", {"in": source})}),
        "random": produce("head -c 20 /dev/urandom > out"),
        "synced": sync_artifact(produce("head -c 20 /dev/urandom > out")),
    })
    run_command(["sh", "-c", "echo ran >> %s/recorded" % DIRECTORY])
    private = produce("echo ran >> %s/private; head -c 20 /dev/urandom > out" % DIRECTORY)
    print("produced on", node)
    wait_for_file(DIRECTORY + "/go")
    return len(read_artifact(private))
def consume():
    producer = spawn_thread(publish, get_current_thread(), labels = {"os": "macos"})
    artifacts = receive_message()
    private_size = join_thread(producer)
    return [read_artifact(artifacts["derived"]), read_artifact(artifacts["random"], check = False) != None, len(read_artifact(artifacts["synced"])), private_size]
def main():
    return join_thread(spawn_thread(consume, labels = {"os": "windows"}))
`, "directory="+directory)
	log := strings.Fields(cluster.WaitForLog(build, "produced on"))
	member := cluster.GetMember(log[len(log)-1])
	cluster.KillMember(member.Name)
	require.NoError(t, os.RemoveAll(member.DataDirectory))
	e2e.CreateFile(t, filepath.Join(directory, "go"))
	e2e.RequireResult(t, `["sourcesourcesourcesource", true, 20, 20]`, cluster.WaitForBuild(build))
	require.Equal(t, "ran\n", e2e.ReadFile(filepath.Join(directory, "recorded")))
	require.Equal(t, "ran\n", e2e.ReadFile(filepath.Join(directory, "private")))
	require.Equal(t, 1, strings.Count(cluster.RunAllstop("logs", build).RequireSuccess(t), "produced on"))
}

func TestBuildWaitsForANodeWithItsLabels(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	cluster.KillMember("node-3")
	build := cluster.SubmitProgram(`
def get_name():
    return get_node().name
def main():
    return join_thread(spawn_thread(get_name, labels = {"os": "macos"}))
`)
	harness.WaitUntil(t, "ps says why the build waits", func() bool {
		return strings.Contains(cluster.RunAllstop("ps").RequireSuccess(t), `waiting for a live node with the labels {"os": "macos"}`)
	})
	cluster.StartMembers()
	e2e.RequireResult(t, `"node-3"`, cluster.WaitForBuild(build))
}

func TestThreadThatKillsItsNodesFails(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 8, "--slots", "2"), t.TempDir()
	build := cluster.SubmitProgram(`
def crash():
    run_command(["sh", "-c", "echo >> %s/runs; sleep 1000" % get_param("directory")])
def main():
    return join_thread(spawn_thread(crash, labels = {"os": "macos"}), check = False).error
`, "directory="+directory)
	for count := 1; count <= 5; count++ {
		harness.WaitUntil(t, "the command runs again", func() bool { return len(e2e.ReadFile(filepath.Join(directory, "runs"))) == count })
		cluster.RunAllstop("pause", build).RequireSuccess(t)
		node := e2e.FindThread(t, cluster.InspectBuild(build), "crash").Node
		cluster.RunAllstop("resume", build).RequireSuccess(t)
		cluster.KillMember(node)
		cluster.StartMembers()
		// The next crash must not be the second half of a double failure.
		time.Sleep(500 * time.Millisecond)
	}
	require.Contains(t, string(cluster.WaitForBuild(build).Result), "5 nodes in a row failed")
}
