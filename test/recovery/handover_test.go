//go:build linux

package recovery_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// handoverPool is a pool with a file whose creation lets its builds end.
type handoverPool struct {
	*harness.Pool
	t           *testing.T
	releasePath string
}

func startHandoverPool(t *testing.T, nodeCount int, nodeFlags ...string) handoverPool {
	t.Parallel()
	pool := harness.StartPool(t, nil, slices.Repeat([][]string{nodeFlags}, nodeCount))
	return handoverPool{pool, t, filepath.Join(harness.CreateSearchableDirectory(t), "release")}
}

func (p handoverPool) submitProgram(source string) string {
	return p.Client.SubmitProgram(source, "release="+p.releasePath)
}

func (p handoverPool) requireResult(build, expected string) {
	e2e.CreateFile(p.t, p.releasePath)
	e2e.RequireResult(p.t, expected, p.Client.WaitForBuild(build))
}

func (p handoverPool) findNode(snapshot dapclient.Snapshot, threadName string) *harness.Daemon {
	return p.GetDaemon(e2e.FindThread(p.t, snapshot, threadName).Node)
}

func (p handoverPool) isListed(node *harness.Daemon) bool {
	return strings.Contains(p.Client.RunAllstop("nodes", "--json").RequireSuccess(p.t), `"`+node.Name+`"`)
}

// requireOnlyNodesChanged also requires that no thread of actual is on departed, and that each moved command waits to start again.
func requireOnlyNodesChanged(t *testing.T, expected, actual dapclient.Snapshot, departed *harness.Daemon) {
	t.Helper()
	require.Greater(t, actual.Revision, expected.Revision)
	require.Len(t, actual.Threads, len(expected.Threads))
	expected.Revision, expected.Threads = actual.Revision, slices.Clone(expected.Threads)
	for index, thread := range actual.Threads {
		if require.NotEqual(t, departed.Name, thread.Node); expected.Threads[index].Node == departed.Name {
			expected.Threads[index].Node, expected.Threads[index].WaitsForSlot = thread.Node, expected.Threads[index].Activity == "command"
		}
	}
	require.Equal(t, expected, actual)
}

func TestHandoverDuringAPauseChangesOnlyTheNodes(t *testing.T) {
	for name, leave := range map[string]func(handoverPool, *harness.Daemon){
		"SIGTERM": func(_ handoverPool, node *harness.Daemon) { harness.LeavePool(node) },
		"drain": func(p handoverPool, node *harness.Daemon) {
			p.Client.RunAllstop("drain", node.Name).RequireSuccess(p.t)
			node.KillProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := startHandoverPool(t, 5)
			build := p.submitProgram(ringProgram)
			p.Client.WaitForLog(build, "value 60")
			snapshot, log := p.Client.PauseBuild(build), p.Client.RunAllstop("logs", build).Stdout
			// The second departure moves main again.
			for range 2 {
				node := p.findNode(snapshot, "main")
				leave(p, node)
				next := p.Client.InspectBuild(build)
				requireOnlyNodesChanged(t, snapshot, next, node)
				snapshot = next
			}
			require.Equal(t, log, p.Client.RunAllstop("logs", build).Stdout)
			p.Client.RunAllstop("resume", build).RequireSuccess(t)
			p.requireResult(build, "20")
		})
	}
}

func TestDrainedNodeStaysListedAndDrainedAfterItsDeparture(t *testing.T) {
	harness.SkipUnlessLong(t)
	p := startHandoverPool(t, 4)
	p.Client.RunAllstop("drain", p.Nodes[0].Name).RequireSuccess(t)
	harness.LeavePool(p.Nodes[0])
	harness.LeavePool(p.Nodes[1])
	harness.WaitUntil(t, "the other node is no longer listed", func() bool { return !p.isListed(p.Nodes[1]) })
	p.Nodes[0].StartProcess()
	p.WaitUntilHealthy()
	require.Contains(t, p.Client.RunAllstop("nodes").RequireSuccess(t), "draining")
}

func TestStopKeepsItsEpochAcrossAHandoverAndAFailover(t *testing.T) {
	harness.SkipUnlessLong(t)
	p := startHandoverPool(t, 4)
	build := p.submitProgram(`
def wait():
    return receive_message()
def main():
    threads = [spawn_thread(wait) for _ in range(6)]
    print("spawned")
    sleep_ms(3600 * 1000)
`)
	p.Client.WaitForLog(build, "spawned")
	harness.LeavePool(p.findNode(p.Client.PauseBuild(build), "main"))
	expected := p.Client.InspectBuild(build)
	p.GetCoordinator(build).KillProcess()
	require.Equal(t, expected, p.Client.WaitForCompleteStop(build))
}

func TestNoStopShowsALostThreadWhileNodesLeave(t *testing.T) {
	p := startHandoverPool(t, 7)
	build := p.submitProgram(ringProgram)
	p.Client.WaitForLog(build, "value 60")
	for _, group := range [][]*harness.Daemon{p.Nodes[:1], p.Nodes[1:4]} {
		hasLeft := make(chan struct{})
		go func() {
			defer close(hasLeft)
			harness.LeavePool(group...)
		}()
		for isLast := false; !isLast; {
			select {
			case <-hasLeft:
				isLast = true
			default:
			}
			snapshot := harness.DecodeJSON[dapclient.Snapshot](t, p.Client.RunAllstop("pause", build, "--json").RequireSuccess(t))
			require.Len(t, snapshot.Threads, 21)
			for _, thread := range snapshot.Threads {
				// On a busy host any node can be late.
				require.Contains(t, []string{"stopped", "unconfirmed"}, thread.State)
			}
			p.Client.RunAllstop("resume", build).RequireSuccess(t)
		}
	}
	p.requireResult(build, "20")
	harness.WaitUntil(t, "the departed nodes are no longer listed", func() bool { return !slices.ContainsFunc(p.Nodes[:4], p.isListed) })
	p.Nodes[0].StartProcess()
	p.WaitUntilHealthy()
	require.NotContains(t, p.Client.RunAllstop("nodes").RequireSuccess(t), "draining")
}

// waitingCommandProgram appends a line to the file `release`.runs for each run of its command, which ends once `release` exists.
const waitingCommandProgram = `
def main():
    script = 'echo run >> "$0.runs"; echo waiting; until [ -e "$0" ]; do sleep 0.05; done'
    return run_command(["sh", "-c", script, get_param("release")]).exit_code
`

func (p handoverPool) countRuns() int {
	return strings.Count(e2e.ReadFile(p.releasePath+".runs"), "run")
}

// submitWaitingCommand returns the node on which the command runs.
func (p handoverPool) submitWaitingCommand() (build string, node *harness.Daemon) {
	build = p.submitProgram(waitingCommandProgram)
	e2e.WaitForFile(p.t, p.releasePath+".runs")
	node = p.findNode(p.Client.PauseBuild(build), "main")
	p.Client.RunAllstop("resume", build).RequireSuccess(p.t)
	return build, node
}

// waitForHandoverPlan returns the first successor for the shard of main.
func (p handoverPool) waitForHandoverPlan() *harness.Daemon {
	pattern := regexp.MustCompile(`"shard handover planned".*"shard":0,.*"to":"(.*)"`)
	var match []string
	harness.WaitUntil(p.t, "a handover is planned", func() bool {
		return slices.ContainsFunc(p.Controllers, func(controller *harness.Daemon) bool {
			match = pattern.FindStringSubmatch(controller.ReadLog())
			return match != nil
		})
	})
	return p.GetDaemon(match[1])
}

func TestLeavingNodeLetsARunningCommandFinish(t *testing.T) {
	p := startHandoverPool(t, 3, "--leave-timeout", "10m")
	build, node := p.submitWaitingCommand()
	node.BeginDeparture()
	p.waitForHandoverPlan()
	p.requireResult(build, "0")
	harness.LeavePool(node)
	require.Equal(t, 1, p.countRuns())
}

func TestCommandThatOutlastsTheLeaveTimeoutStartsAgain(t *testing.T) {
	harness.SkipUnlessLong(t)
	p := startHandoverPool(t, 3)
	build, node := p.submitWaitingCommand()
	harness.LeavePool(node)
	harness.WaitUntil(t, "the command runs again", func() bool { return p.countRuns() == 2 })
	e2e.CreateFile(t, p.releasePath)
	require.Equal(t, "succeeded", p.Client.WaitForBuild(build).State)
}

func TestUndoneDrainKeepsTheThreadsAndTheirCommands(t *testing.T) {
	p := startHandoverPool(t, 3)
	build := p.submitProgram(strings.Replace(waitingCommandProgram, ".exit_code", ".exit_code or sleep_ms(1000) or get_node().name", 1))
	e2e.WaitForFile(t, p.releasePath+".runs")
	node := p.findNode(p.Client.PauseBuild(build), "main")
	p.Client.RunAllstop("resume", build).RequireSuccess(t)
	p.Client.RunAllstop("drain", node.Name, "--detach").RequireSuccess(t)
	p.waitForHandoverPlan()
	p.Client.RunAllstop("drain", node.Name, "--undo").RequireSuccess(t)
	p.requireResult(build, `"`+node.Name+`"`)
	require.Equal(t, 1, p.countRuns())
}

func TestFrozenCommandKeepsItsStacksAndStartsAgainAfterTheResume(t *testing.T) {
	p := startHandoverPool(t, 3)
	session := e2e.LaunchProgram(t, p.Client, waitingCommandProgram, map[string]string{"release": p.releasePath})
	e2e.WaitForFile(t, p.releasePath+".runs")
	require.NoError(t, session.CallAdapter(session.Context, "pause", dapclient.Object{"threadId": 1}, nil))
	session.RequireStop()
	snapshot := session.RequireCompleteSnapshot(p.Client)
	node := p.findNode(snapshot, "main")
	harness.LeavePool(node)

	requireOnlyNodesChanged(t, snapshot, p.Client.InspectBuild(snapshot.Build), node)
	native := p.Client.RunAllstop("inspect", snapshot.Build, "native", "1").RequireSuccess(t)
	require.Contains(t, native, "it starts again after the resume")
	require.Contains(t, native, "until [ -e")
	harness.WaitUntil(t, "the debugger says that the command starts again", func() bool {
		return slices.ContainsFunc(session.TakeEvents("output"), func(event *dapclient.Message) bool {
			return strings.Contains(string(event.Body), "Its frozen command starts again after the resume")
		})
	})
	frames, err := session.GetStack(session.Context, 1)
	require.NoError(t, err)
	variables, err := session.GetScope(session.Context, frames[len(frames)-1].Id, "Command")
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(variables), "waiting")
	require.Equal(t, 1, p.countRuns())

	e2e.CreateFile(t, p.releasePath)
	session.ResumeBuild(1)
	require.Equal(t, "succeeded", session.RequireEnd().State)
	require.Equal(t, 2, p.countRuns())
}

func TestStepsAndHitsContinueAcrossHandovers(t *testing.T) {
	p := startHandoverPool(t, 6)
	const stepCount = 300
	source := "def main():\n    count = 0\n    count += 1  # break\n" + strings.Repeat("    count += 1\n", stepCount) + "    fail(count)\n"
	session := e2e.LaunchProgram(t, p.Client, source, nil)
	session.RequireStop()
	snapshot := session.RequireCompleteSnapshot(p.Client)
	leaveAndCompare := func() {
		node := p.findNode(snapshot, "main")
		harness.LeavePool(node)
		requireOnlyNodesChanged(t, snapshot, p.Client.InspectBuild(snapshot.Build), node)
	}
	waitForNextStop := func() {
		harness.WaitUntil(t, "the next epoch is announced", func() bool { return session.RequireStop().Epoch > snapshot.Epoch })
		snapshot = session.RequireCompleteSnapshot(p.Client)
	}
	leaveAndCompare()

	// The handover falls among the steps, each of which advances by one line.
	node := p.findNode(p.Client.InspectBuild(snapshot.Build), "main")
	node.BeginDeparture()
	for count := 1; count <= stepCount && snapshot.Threads[0].Node == node.Name || count == 1; count++ {
		session.TakeEvents("stopped")
		require.NoError(t, session.CallAdapter(session.Context, "next", dapclient.Object{"threadId": 1}, nil))
		waitForNextStop()
		require.Equal(t, 3+count, snapshot.Threads[0].Frames[0].Line)
		frames, err := session.GetStack(session.Context, 1)
		require.NoError(t, err)
		value, err := session.EvaluateExpression(session.Context, frames[0].Id, "count")
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(count), value)
	}
	harness.LeavePool(node)

	session.TakeEvents("stopped")
	session.ResumeBuild(1)
	waitForNextStop()
	require.Equal(t, "failed", snapshot.Threads[0].Activity)
	leaveAndCompare()
	// The failure does not stop the build a second time.
	session.ResumeBuild(1)
	e2e.RequireFailure(t, session.RequireEnd(), fmt.Sprint(stepCount+1))
}

// The command of main keeps the handover open. The simulation and the fault suite also crash nodes in its shorter steps.
// ringBesideCommandProgram passes numbers round a ring while main runs a command, which keeps the handover of its shard open.
const ringBesideCommandProgram = `
def relay(index, successor):
    expected = index
    while True:
        value = receive_message()
        if value == None:
            send_message(successor, None)
            return 1
        if value != expected:
            fail("got", value, "expected", expected)
        expected += 20
        send_message(successor, value + 1)
def drive_ring():
    threads = []
    for index in reversed(range(20)):
        threads.insert(0, spawn_thread(relay, index, threads[0] if threads else get_current_thread()))
    value, is_released = 0, False
    while not is_released:
        send_message(threads[0], value)
        value = receive_message()
        if value == "released":
            value, is_released = receive_message(), True
        print("value", value)
        sleep_ms(10)
    send_message(threads[0], None)
    return len([join_thread(thread) for thread in threads])
def main():
    driver = spawn_thread(drive_ring)
    run_command(["sh", "-c", 'echo run >> "$0.runs"; until [ -e "$0" ]; do sleep 0.05; done', get_param("release")])
    send_message(driver, "released")
    return join_thread(driver)
`

// crashInHandover checks the result of the build, and reports whether the handover was still open when victim was killed.
func crashInHandover(t *testing.T, victim string, isPaused bool) (wasOpen bool) {
	pool := harness.StartPool(t, nil, slices.Repeat([][]string{{"--leave-timeout", "10m"}}, 5))
	p := handoverPool{pool, t, filepath.Join(harness.CreateSearchableDirectory(t), "release")}
	build := p.submitProgram(ringBesideCommandProgram)
	e2e.WaitForFile(t, p.releasePath+".runs")
	p.Client.WaitForLog(build, "value 60")
	owner, coordinator := p.findNode(p.Client.PauseBuild(build), "main"), p.GetCoordinator(build)
	if !isPaused {
		p.Client.RunAllstop("resume", build).RequireSuccess(t)
	}
	owner.BeginDeparture()
	successor := p.waitForHandoverPlan()
	map[string]*harness.Daemon{"owner": owner, "successor": successor, "coordinator": coordinator}[victim].KillProcess()
	wasOpen = !regexp.MustCompile(`"received a shard".*"shard":0,`).MatchString(successor.ReadLog())
	if e2e.CreateFile(t, p.releasePath); victim != "owner" {
		harness.LeavePool(owner)
	}
	if isPaused {
		p.Client.RunAllstop("resume", build).RequireSuccess(t)
	}
	p.requireResult(build, "20")
	return wasOpen
}

func TestCrashInTheMiddleOfAHandover(t *testing.T) {
	for _, victim := range []string{"owner", "successor", "coordinator"} {
		for _, isPaused := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, paused %v", victim, isPaused), func(t *testing.T) {
				harness.SkipUnlessLong(t)
				t.Parallel()
				// A stop keeps the handover open for only 2 s, which a slow host can miss. Each attempt must give the right result.
				for attempt := 1; !crashInHandover(t, victim, isPaused); attempt++ {
					require.Less(t, attempt, 5, "each handover had ended before the crash")
				}
			})
		}
	}
}

func TestLeavingNodesGiveAwayTheirArtifacts(t *testing.T) {
	p := startHandoverPool(t, 3)
	build := p.submitProgram(`
def produce(index):
    return run_command(["sh", "-c", "head -c 64 /dev/urandom > output"], outputs = ["output"]).outputs["output"]
def main():
    artifacts = [join_thread(spawn_thread(produce, index)) for index in range(6)] + [sync_artifact(write_artifact("synced"))]
    print("produced")
    while run_command(["test", "-e", get_param("release")], check = False).exit_code:
        sleep_ms(50)
    return [compute_sha256(read_artifact(artifact)) == artifact.digest for artifact in artifacts]
`)
	p.Client.WaitForLog(build, "produced")
	original := slices.Clone(p.Nodes)
	for range original {
		p.AddNode()
	}
	p.WaitUntilHealthy()
	harness.LeavePool(original...)
	p.requireResult(build, "[true, true, true, true, true, true, true]")
}

func TestWholePoolExitsOnSIGTERMWithoutWaitingForTheTimeout(t *testing.T) {
	p := startHandoverPool(t, 4, "--leave-timeout", "1h")
	p.submitWaitingCommand()
	for _, node := range p.Nodes {
		node.BeginDeparture()
	}
	for _, node := range p.Nodes {
		node.WaitForExit()
	}
}
