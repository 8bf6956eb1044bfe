//go:build linux

package operations_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// timeline is a file in the Chrome JSON trace format.
type timeline struct {
	Events []traceEvent `json:"traceEvents"`
}

type traceEvent struct {
	Category  string `json:"cat"`
	Name      string
	ProcessID int   `json:"pid"`
	ThreadID  int   `json:"tid"`
	Time      int64 `json:"ts"`
	Duration  int64 `json:"dur"`
	Args      struct{ Name, Detail string }
}

func (p *pool) readTrace(build string) timeline {
	return harness.DecodeJSON[timeline](p.t, p.runClient("trace", build))
}

func (l timeline) selectSpans(category string) []traceEvent {
	return slices.DeleteFunc(slices.Clone(l.Events), func(event traceEvent) bool { return event.Category != category })
}

// describeSpans returns "NAME: DETAIL" for each span of category, in order of start.
func (l timeline) describeSpans(category string) (descriptions []string) {
	for _, span := range l.selectSpans(category) {
		descriptions = append(descriptions, span.Name+": "+span.Args.Detail)
	}
	return descriptions
}

func (l timeline) getProcessName(span traceEvent) string {
	index := slices.IndexFunc(l.Events, func(event traceEvent) bool { return event.Name == "process_name" && event.ProcessID == span.ProcessID })
	return l.Events[index].Args.Name
}

const tracedProgram = `
def work(exit_code):
    run_command(["sh", "-c", "sleep 0.1; exit %d" % exit_code])

def main():
    join_thread(spawn_thread(work, 0, name = "first \"é\"", labels = {"name": "n1"}))
    join_thread(spawn_thread(work, 3, name = "second", labels = {"name": "n2"}), check = False)
    print("joined")
    run_command(["sh", "-c", "until [ -e $DIRECTORY/released ]; do sleep 0.05; done"], env = {"DIRECTORY": get_param("directory")})
`

func TestTraceSurvivesAFailoverAndTheEnd(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 3})
	build := p.submitProgram(tracedProgram)
	waitForCommands := func() {
		harness.WaitUntil(t, "the trace has three commands", func() bool { return len(p.readTrace(build).selectSpans("command")) == 3 })
	}
	waitForCommands()
	require.Equal(t, []string{"main: unfinished", `first "é": succeeded`, "second: failed"}, p.readTrace(build).describeSpans("thread"))

	p.getCoordinator(build).killProcess()
	waitForCommands()
	p.runClient("pause", build)
	require.Equal(t, "paused by operator", p.readTrace(build).selectSpans("epoch")[0].Args.Detail)
	p.runClient("resume", build)
	p.releaseThreads()
	p.requireResult(build, "null")

	require.Empty(t, p.runClient("trace", build, "--output", p.getPath("trace.json")))
	content, err := os.ReadFile(p.getPath("trace.json"))
	require.NoError(t, err)
	trace := harness.DecodeJSON[timeline](t, content)
	require.Equal(t, []string{"main: succeeded", `first "é": succeeded`, "second: failed"}, trace.describeSpans("thread"))
	require.Equal(t, []string{
		"sh -c sleep 0.1; exit 0: exit code 0", "sh -c sleep 0.1; exit 3: exit code 3",
		"sh -c until [ -e $DIRECTORY/released ]; do sleep 0.05; done: exit code 0",
	}, trace.describeSpans("command"))
	thread, command := trace.selectSpans("thread")[1], trace.selectSpans("command")[0]
	require.Equal(t, "n1", trace.getProcessName(command))
	require.Equal(t, thread.ThreadID, command.ThreadID)
	require.GreaterOrEqual(t, command.Duration, int64(50_000))
	require.True(t, thread.Time <= command.Time && command.Time+command.Duration <= thread.Time+thread.Duration)
	require.Len(t, trace.selectSpans("epoch"), 1)
	require.Len(t, trace.selectSpans("stopping"), 1)
}

func TestTraceFollowsAThreadToAnotherNode(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 4})
	build := p.submitProgram("def main(): wait_for_release()")
	var trace timeline
	waitForThreadSpans := func(expectedCount int) {
		harness.WaitUntil(t, "main has started", func() bool {
			trace = p.readTrace(build)
			return len(trace.selectSpans("thread")) == expectedCount
		})
	}
	waitForThreadSpans(1)
	name := trace.getProcessName(trace.selectSpans("thread")[0])
	node := p.nodes[slices.IndexFunc(p.nodes, func(node *daemon) bool { return node.name == name })]
	node.killProcess()
	waitForThreadSpans(2)
	p.runClient("kill", build)
	spans := p.readTrace(build).selectSpans("thread")
	require.Equal(t, spans[1].Time, spans[0].Time+spans[0].Duration)
	require.NotEqual(t, spans[0].ProcessID, spans[1].ProcessID)
}

func TestTraceShowsANodeLossAndItsRegeneration(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3})
	build, producer := p.submitProgram(regenerationProgram), p.nodes[1]
	p.waitForLog(build, "produced")
	p.loseOutput(t, producer)
	producer.startProcess()
	p.releaseThreads()
	p.requireResult(build, `"content\n"`)
	trace := p.readTrace(build)
	require.Contains(t, trace.describeSpans("node_loss"), "n1 has failed: its last spans may be missing: ")
	require.Equal(t, []string{"sh -c echo content > out: exit code 0"}, trace.describeSpans("regeneration"))
	require.Positive(t, trace.selectSpans("regeneration")[0].Duration)
}

func TestTraceIsAuthorizedLikeTheLog(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	p.issueCredentials("user", "bob", "--controllers", p.listControllerAddresses())
	build := p.submitProgram("def main(): pass")
	p.requireResult(build, "null")
	requireRefusal(t, p.runAs("bob", "trace", build), 3, "has not shared it with bob")
	requireRefusal(t, p.runAs("bob", "trace", "b-999"), 2, "b-999")
	p.runClient("share", build, "bob")
	require.Contains(t, p.runAs("bob", "trace", build).RequireSuccess(t), `"main"`)
}
