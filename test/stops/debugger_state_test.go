package stops_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// debuggedBuild is a build that a debugger has attached to before its threads pass wait_for_file(START).
type debuggedBuild struct {
	*dapclient.Client
	t                *testing.T
	cluster          *harness.Cluster
	build, directory string
	output           string
	programPath      string
	breakpointLine   int
}

// attachToProgram sets breakpoints on the line of source that ends in "# break", and lets the program start.
func attachToProgram(t *testing.T, source string, breakpoints ...dap.SourceBreakpoint) *debuggedBuild {
	harness.SkipUnlessLong(t)
	t.Parallel()
	b := &debuggedBuild{t: t, cluster: harness.StartCluster(t, 6), directory: t.TempDir()}
	source = e2e.WaitForFileFunction + fmt.Sprintf("START, NEXT = %q, %q\n", b.directory+"/start", b.directory+"/next") + source
	path := harness.WriteProgram(t, source)
	b.build = harness.DecodeJSON[dapclient.Build](t, b.cluster.RunAllstop("run", path, "--detach", "--json").RequireSuccess(t)).Build
	for index := range breakpoints {
		b.programPath, b.breakpointLine = path, dapclient.FindLine(source, "# break")
		breakpoints[index].Line = b.breakpointLine
	}
	b.Client = b.cluster.StartAdapter()
	arguments := dapclient.Object{"build": b.build, "config": b.cluster.ConfigPath, "workspace": strings.TrimSuffix(path, "/build.star")}
	require.NoError(t, b.BeginSession(harness.NewContext(t), "attach", arguments, func() error {
		return b.SetBreakpoints(harness.NewContext(t), path, breakpoints...)
	}))
	e2e.CreateFile(t, b.directory+"/start")
	return b
}

func (b *debuggedBuild) findCoordinator() string {
	return harness.DecodeJSON[struct {
		Builds []struct{ Coordinator string }
	}](b.t, b.cluster.RunAllstop("ps", "--json").RequireSuccess(b.t)).Builds[0].Coordinator
}

// findPrintingNode returns the name that a thread has printed after marker.
func (b *debuggedBuild) findPrintingNode(marker string) string {
	_, rest, _ := strings.Cut(b.cluster.WaitForLog(b.build, marker), marker)
	return strings.Fields(rest)[0]
}

// waitForOutput returns all output of the session, once that has text.
func (b *debuggedBuild) waitForOutput(text string) string {
	harness.WaitUntil(b.t, "the session shows "+text, func() bool {
		for _, event := range b.TakeEvents("output") {
			b.output += harness.DecodeJSON[struct{ Output string }](b.t, event.Body).Output
		}
		return strings.Contains(b.output, text)
	})
	return b.output
}

func (b *debuggedBuild) waitForHit() dapclient.Stopped {
	stopped, err := b.WaitForStop(harness.NewContext(b.t))
	require.NoError(b.t, err)
	require.Equal(b.t, "breakpoint", stopped.Reason)
	return stopped
}

func (b *debuggedBuild) evaluateInThread(threadID int, expression string) string {
	ctx := harness.NewContext(b.t)
	frames, err := b.GetStack(ctx, threadID)
	require.NoError(b.t, err)
	value, err := b.EvaluateExpression(ctx, frames[0].Id, expression)
	require.NoError(b.t, err)
	return value
}

// countingProgram passes its breakpoint 60 times, waits without a further call, and passes it 60 more times.
const countingProgram = `
def count():
    wait_for_file(START)
    print("counting on", get_node().name)
    for number in range(1, 121):
        last_number = number  # break
        if number == 60:
            run_command(["sh", "-c", "touch %s.waiting; until [ -e %s ]; do sleep 0.05; done" % (NEXT, NEXT)])
def main(): join_thread(spawn_thread(count, labels = {"os": "linux"}))
`

func TestHitCountSurvivesAFailure(t *testing.T) {
	for _, role := range []string{"coordinator", "node"} {
		t.Run(role, func(t *testing.T) {
			b := attachToProgram(t, countingProgram, dap.SourceBreakpoint{HitCondition: "100"})
			member := b.findPrintingNode("counting on")
			if role == "coordinator" {
				member = b.findCoordinator()
			}
			harness.WaitUntil(t, "the thread has made 60 passes", func() bool { _, err := os.Stat(b.directory + "/next.waiting"); return err == nil })
			b.cluster.KillMember(member)
			e2e.CreateFile(t, b.directory+"/next")
			require.Equal(t, "100", b.evaluateInThread(b.waitForHit().ThreadId, "number"))
		})
	}
}

func TestEachLogpointMessageIsShownOnce(t *testing.T) {
	const messageCount = 60000
	for _, event := range []string{"pause", "coordinator", "node"} {
		t.Run(event, func(t *testing.T) {
			b := attachToProgram(t, `
def count():
    wait_for_file(START)
    print("counting on", get_node().name)
    for number in range(`+strconv.Itoa(messageCount)+`):
        last_number = number  # break
    wait_for_file(NEXT)
    print("counted")
def main(): join_thread(spawn_thread(count, labels = {"os": "linux"}))
`, dap.SourceBreakpoint{LogMessage: "message {number};"})
			b.waitForOutput("message 0;")
			switch event {
			case "pause":
				// The messages of a late node arrive during the stop.
				node := b.findPrintingNode("counting on")
				b.cluster.SendSignal(node, syscall.SIGSTOP)
				b.cluster.RunAllstop("pause", b.build).RequireSuccess(t)
				b.cluster.SendSignal(node, syscall.SIGCONT)
				b.cluster.WaitForCompleteStop(b.build)
				b.cluster.RunAllstop("resume", b.build).RequireSuccess(t)
			case "coordinator":
				b.cluster.KillMember(b.findCoordinator())
			case "node":
				b.cluster.KillMember(b.findPrintingNode("counting on"))
			}
			e2e.CreateFile(t, b.directory+"/next")
			messages := strings.Split(b.waitForOutput("counted"), "message ")[1:]
			require.Equal(t, messageCount, len(messages))
			for number, message := range messages {
				require.True(t, strings.HasPrefix(message, strconv.Itoa(number)+";"), "message %d is %q", number, message)
			}
			require.NotContains(t, b.cluster.RunAllstop("logs", b.build).RequireSuccess(t), "message")
		})
	}
}

func TestEditedLogpointShowsAPassOnceAfterACrash(t *testing.T) {
	b := attachToProgram(t, `
def count():
    wait_for_file(START)
    print("counting on", get_node().name)
    for number in range(2):
        last_number = number  # break
        run_command(["sh", "-c", "until [ -e %s ]; do sleep 0.05; done" % NEXT])
    print("counted")
def main(): join_thread(spawn_thread(count, labels = {"os": "linux"}))
`, dap.SourceBreakpoint{LogMessage: "old message {number};"})
	b.waitForOutput("old message 0;")
	require.NoError(t, b.SetBreakpoints(harness.NewContext(t), b.programPath, dap.SourceBreakpoint{Line: b.breakpointLine, LogMessage: "new message {number};"}))
	b.cluster.KillMember(b.findPrintingNode("counting on"))
	e2e.CreateFile(t, b.directory+"/next")
	output := b.waitForOutput("counted")
	require.Equal(t, 1, strings.Count(output, "message 0;"), output)
	require.Equal(t, 1, strings.Count(output, "message 1;"), output)
}

func TestEditedBreakpointSkipsEarlierPassesAfterACrash(t *testing.T) {
	for name, test := range map[string]struct {
		before, after dap.SourceBreakpoint
		expected      string
	}{
		"hit count": {dap.SourceBreakpoint{HitCondition: "100"}, dap.SourceBreakpoint{HitCondition: "2"}, "5"},
		"logpoint":  {dap.SourceBreakpoint{LogMessage: "pass {number}"}, dap.SourceBreakpoint{}, "4"},
	} {
		t.Run(name, func(t *testing.T) {
			// The message of the second breakpoint proves that the event log has the third pass.
			marker := dap.SourceBreakpoint{LogMessage: "marker {number};"}
			b := attachToProgram(t, `
def count():
    wait_for_file(START)
    print("counting on", get_node().name)
    for number in range(1, 7):
        last_number = number  # break
        if number == 3:
            run_command(["sh", "-c", "until [ -e %s ]; do sleep 0.05; done" % NEXT])
def main(): join_thread(spawn_thread(count, labels = {"os": "linux"}))
`, test.before, marker)
			b.waitForOutput("marker 3;")
			b.cluster.KillMember(b.findPrintingNode("counting on"))
			test.after.Line, marker.Line = b.breakpointLine, b.breakpointLine
			require.NoError(t, b.SetBreakpoints(harness.NewContext(t), b.programPath, test.after, marker))
			e2e.CreateFile(t, b.directory+"/next")
			require.Equal(t, test.expected, b.evaluateInThread(b.waitForHit().ThreadId, "number"))
		})
	}
}

func TestHitOnSilentNodesIsNotShownAgainAfterAFailover(t *testing.T) {
	b := attachToProgram(t, `
def count():
    wait_for_file(START)
    for number in range(2):
        last_number = number  # break
def main(): join_thread(spawn_thread(count, labels = {"os": "linux"}))
`, dap.SourceBreakpoint{})
	first, coordinator := b.waitForHit(), b.findCoordinator()
	require.Equal(t, "0", b.evaluateInThread(first.ThreadId, "number"))
	signalNodes := func(signal syscall.Signal) {
		for index := range 6 {
			b.cluster.SendSignal(fmt.Sprint("node-", index), signal)
		}
	}
	signalNodes(syscall.SIGSTOP)
	b.cluster.KillMember(coordinator)
	inherited := first
	for inherited.Epoch == first.Epoch {
		var err error
		inherited, err = b.WaitForStop(harness.NewContext(t))
		require.NoError(t, err)
	}
	require.Zero(t, inherited.HitCount)
	require.NoError(t, b.ContinueBuild(harness.NewContext(t), first.ThreadId))
	signalNodes(syscall.SIGCONT)
	require.Equal(t, "1", b.evaluateInThread(b.waitForHit().ThreadId, "number"))
}

func TestSessionIsToldWhyASuccessorHasStoppedTheBuild(t *testing.T) {
	b := attachToProgram(t, `
def main():
    wait_for_file(START)
    print("waiting on", get_node().name)
    sleep_ms(3600000)
`)
	node, coordinator := b.findPrintingNode("waiting on"), b.findCoordinator()
	b.cluster.SendSignal(node, syscall.SIGSTOP)
	defer b.cluster.SendSignal(node, syscall.SIGCONT)
	b.cluster.KillMember(coordinator)
	b.waitForOutput("no node of the build could tell its successor whether the build was stopped")
}

func TestAttachedSessionGetsTheLinesOfAFailover(t *testing.T) {
	b := attachToProgram(t, `
def main():
    wait_for_file(NEXT)
    print("printed during the failover")
    run_command(["touch", NEXT + ".printed"])
    wait_for_file(NEXT + ".end")
`)
	coordinator := b.findCoordinator()
	require.NoError(t, b.GetProcess().Signal(syscall.SIGSTOP))
	b.cluster.KillMember(coordinator)
	e2e.CreateFile(t, b.directory+"/next")
	b.cluster.WaitForLog(b.build, "printed during the failover")
	require.NoError(t, b.GetProcess().Signal(syscall.SIGCONT))
	b.waitForOutput("printed during the failover")
}

func TestConfirmedRestartSurvivesItsNode(t *testing.T) {
	b := attachToProgram(t, `
def read_state():
    wait_for_file(START)
    state = run_command(["sh", "-c", "[ -e %s ] && printf repaired || printf broken" % NEXT]).stdout
    print("reading on", get_node().name)
    wait_for_file(NEXT)
    return state
def main(): return join_thread(spawn_thread(read_state, labels = {"os": "linux"}))
`)
	node := b.findPrintingNode("reading on")
	b.cluster.PauseBuild(b.build)
	e2e.CreateFile(t, b.directory+"/next")
	b.cluster.RunAllstop("restart", b.build, "2").RequireSuccess(t)
	b.cluster.KillMember(node)
	b.cluster.RunAllstop("resume", b.build).RequireSuccess(t)
	e2e.RequireResult(t, `"repaired"`, b.cluster.WaitForBuild(b.build))
}

func TestShownHitIsNotRepeatedAfterARecovery(t *testing.T) {
	b := attachToProgram(t, countingProgram, dap.SourceBreakpoint{Condition: "number in (61, 62)"})
	e2e.CreateFile(t, b.directory+"/next")
	stopped := b.waitForHit()
	require.Equal(t, "61", b.evaluateInThread(stopped.ThreadId, "number"))
	b.cluster.KillMember(b.findPrintingNode("counting on"))
	b.cluster.RunAllstop("resume", b.build).RequireSuccess(t)
	for first := stopped.Epoch; stopped.Epoch == first || stopped.HitCount == 0; {
		var err error
		stopped, err = b.WaitForStop(harness.NewContext(t))
		require.NoError(t, err)
	}
	require.Equal(t, "62", b.evaluateInThread(stopped.ThreadId, "number"))
}

// listSlowConditions returns conditions that keep a thread from its safe point for longer than a stop waits, and then hit.
func listSlowConditions() (breakpoints []dap.SourceBreakpoint) {
	for index := range 100 {
		breakpoints = append(breakpoints, dap.SourceBreakpoint{Condition: fmt.Sprintf("count_to(%d) > 0", 200000+index)})
	}
	return breakpoints
}

func TestLateHitSurvivesItsNode(t *testing.T) {
	b := attachToProgram(t, `
def count_to(limit):
    count = 0
    while count < limit:
        count += 1
    return count
def run_task():
    wait_for_file(START)
    print("running on", get_node().name)
    return 1  # break
def main(): return join_thread(spawn_thread(run_task, labels = {"os": "linux"}))
`, listSlowConditions()...)
	node := b.findPrintingNode("running on")
	b.cluster.RunAllstop("pause", b.build).RequireSuccess(t)
	if b.cluster.InspectBuild(b.build).Complete {
		t.Skip("the thread has evaluated its conditions before the pause")
	}
	b.waitForOutput("has confirmed the stop late")
	// The answer follows the commit of the hit.
	b.cluster.RunAllstop("inspect", b.build, "processes", "2")
	b.cluster.KillMember(node)
	b.cluster.RunAllstop("resume", b.build).RequireSuccess(t)
	for hitCount := 0; hitCount == 0; {
		stopped, err := b.WaitForStop(harness.NewContext(t))
		require.NoError(t, err)
		hitCount = stopped.HitCount
	}
}

func TestPassesOfAStormHitInOneEpoch(t *testing.T) {
	const threadCount, stormCount = 400, 12
	b := attachToProgram(t, fmt.Sprintf(`
def wait_for_storms(start_ms):
    for storm in range(%d):
        sleep_until_ms(start_ms + 300 * storm)
        last_storm = storm  # break
def main():
    wait_for_file(START)
    start_ms = get_time_ms() + 2000
    [join_thread(thread) for thread in [spawn_thread(wait_for_storms, start_ms) for _ in range(%d)]]
`, stormCount, threadCount), dap.SourceBreakpoint{HitCondition: ">= 1"})
	wholeCount := 0
	for hitCount, followsWholeStorm := 0, true; hitCount < threadCount*stormCount; {
		stopped := b.waitForHit()
		if stopped.HitCount == threadCount {
			wholeCount++
		} else if followsWholeStorm && hitCount%threadCount == 0 {
			harness.RequireSplitCause(harness.NewContext(t), t, b.Client, stopped, true)
		}
		hitCount, followsWholeStorm = hitCount+stopped.HitCount, stopped.HitCount == threadCount
		require.NoError(t, b.ContinueBuild(harness.NewContext(t), stopped.ThreadId))
	}
	// A node that gets no processor in time splits a storm, with or without a hit count.
	require.Greater(t, wholeCount, stormCount/2)
}
